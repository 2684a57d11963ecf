package io.bullpen.dataflow.source;

import io.bullpen.data.Column;
import io.bullpen.data.Position;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.runtime.MaskKernels;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.Step;
import java.util.BitSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/** Up to one batch of accepted rows, in arrival order. Steps release subsets of them, and no accepted row is moved. */
public final class RowChunk {
    /** A decoder finds shorter strings in a cache. That is as fast as copying them while it has fewer than the given number. */
    private static final int MIN_UNINDEXED_LENGTH = 16;

    private static final int MIN_UNINDEXED_COUNT = 512;

    /** The table's columns, then the sequence. */
    private final Vector[] columns;

    private final Vector times;
    private final Vector sequences;
    private int rowCount;
    private long byteCount;
    private long minTimeNanos = Long.MAX_VALUE;

    public RowChunk(StreamTable table) {
        columns = Stream.concat(table.columns().stream().map(Column::type), Stream.of(SqlType.BIGINT))
                .map(Vector::new)
                .toArray(Vector[]::new);
        times = columns[table.timeColumnIndex()];
        sequences = columns[columns.length - 1];
    }

    /** Empties the chunk, and continues the dictionaries of {@code predecessor} unless they are full. */
    public void reset(int capacity, RowChunk predecessor) {
        for (int index = 0; index < columns.length; index++) {
            columns[index].reset(capacity);
            if (columns[index].getType().kind() == TypeKind.VARCHAR) {
                StringDictionary dictionary = predecessor.columns[index].getDictionary();
                columns[index].setDictionary(dictionary.isFull() ? new StringDictionary() : dictionary);
            }
        }
        rowCount = 0;
        byteCount = 0;
        minTimeNanos = Long.MAX_VALUE;
    }

    void replaceDictionaries(Predicate<StringDictionary> isFull) {
        for (Vector column : columns) {
            if (column.getType().kind() == TypeKind.VARCHAR && isFull.test(column.getDictionary())) {
                column.setDictionary(new StringDictionary());
            }
        }
    }

    /**
     * Gives the empty chunk an unindexed dictionary for each column that has long or many strings in {@code predecessor} and is not in
     * {@code readColumns}, and an indexed one for every other.
     */
    void chooseIndexing(RowChunk predecessor, BitSet readColumns) {
        for (int index = 0; index < columns.length; index++) {
            if (columns[index].getType().kind() == TypeKind.VARCHAR) {
                StringDictionary previous = predecessor.columns[index].getDictionary();
                if (!readColumns.get(index)
                        && (previous.getMaxLength() >= MIN_UNINDEXED_LENGTH
                                || previous.size() >= MIN_UNINDEXED_COUNT)) {
                    int usedBytes = previous.isIndexed() ? 0 : previous.getOffset(previous.size());
                    columns[index].setDictionary(StringDictionary.createUnindexed(usedBytes + usedBytes / 16));
                } else if (!previous.isIndexed()) {
                    columns[index].setDictionary(new StringDictionary());
                }
            }
        }
    }

    /** Adds the dictionaries that no other chunk shares to {@link #getByteCount}. */
    void countUnindexedStrings() {
        for (Vector column : columns) {
            byteCount += isUnindexed(column) ? column.getDictionary().getRetainedBytes() : 0;
        }
    }

    /** Returns a bound on the bytes of the strings in any row of {@code columns}. */
    static long sumMaxLengths(Vector[] columns) {
        long byteCount = 0;
        for (Vector column : columns) {
            byteCount += column.getType().kind() == TypeKind.VARCHAR
                    ? column.getDictionary().getMaxLength()
                    : 0;
        }
        return byteCount;
    }

    static boolean isUnindexed(Vector column) {
        return column.getType().kind() == TypeKind.VARCHAR
                && !column.getDictionary().isIndexed();
    }

    public Vector[] getColumns() {
        return columns;
    }

    public int getRowCount() {
        return rowCount;
    }

    public long getByteCount() {
        return byteCount;
    }

    /** Returns the lowest time of an unreleased row, or {@code Long.MAX_VALUE} if there is none. */
    public long getMinTimeNanos() {
        return minTimeNanos;
    }

    long[] getTimes() {
        return times.getWords();
    }

    long[] getSequences() {
        return sequences.getWords();
    }

    public Position getPosition(int row) {
        return new Position(times.getWords()[row], sequences.getWords()[row]);
    }

    /** Copies a decoded row to index {@link #getRowCount}, because rows before it were not accepted. */
    public void moveRow(int row) {
        for (Vector column : columns) {
            column.setMark(rowCount, column.getMark(row));
            column.setWide(rowCount, column.getHighWord(row), column.getWords()[row]);
        }
    }

    /** Empties this chunk, and makes it the place to decode records whose rows are then copied to {@code target}. */
    public Vector[] beginStaging(RowChunk target) {
        reset(0, target);
        return columns;
    }

    /** Copies {@code row} of {@code staged} to index {@link #getRowCount}, and returns its event time. */
    public long copyRow(RowChunk staged, int row) {
        for (int index = 0; index < columns.length - 1; index++) {
            Vector source = staged.columns[index];
            Vector target = columns[index];
            long word = source.getWords()[row];
            target.setMark(rowCount, source.getMark(row));
            target.setWide(rowCount, source.getHighWord(row), word);
            if (source.getType().kind() == TypeKind.VARCHAR && source.getDictionary() != target.getDictionary()) {
                target.getWords()[rowCount] = source.getMark(row) == Vector.PRESENT
                        ? target.getDictionary().intern(source.getDictionary(), (int) word)
                        : 0;
            }
        }
        return times.getWords()[rowCount];
    }

    /** Keeps the row that has been decoded at index {@link #getRowCount}. */
    public void acceptRow(long timeNanos, long sequence, int rowBytes) {
        sequences.getWords()[rowCount++] = sequence;
        byteCount += rowBytes;
        minTimeNanos = Math.min(minTimeNanos, timeNanos);
    }

    /** Is {@link #acceptRow} for {@code count} rows with consecutive sequences. */
    public void acceptRows(int count, long firstSequence, int rowBytes) {
        long[] timeWords = times.getWords();
        long[] sequenceWords = sequences.getWords();
        long minNanos = minTimeNanos;
        for (int index = 0; index < count; index++) {
            sequenceWords[rowCount + index] = firstSequence + index;
            minNanos = Math.min(minNanos, timeWords[rowCount + index]);
        }
        rowCount += count;
        byteCount += (long) count * rowBytes;
        minTimeNanos = minNanos;
    }

    /** Keeps the next {@code count} rows, which have all of their columns and take {@code rowsBytes} together. */
    void addRows(int count, long rowsMinTimeNanos, long rowsBytes) {
        rowCount += count;
        byteCount += rowsBytes;
        minTimeNanos = Math.min(minTimeNanos, rowsMinTimeNanos);
    }

    /** Writes the indexes of the rows in {@code step} to {@code selection}, and returns their count. */
    public int releaseRows(Step step, int[] selection) {
        long[] timeWords = MaskKernels.padWords(times.getWords(), rowCount);
        int count = 0;
        minTimeNanos = Long.MAX_VALUE;
        for (int firstRow = 0; firstRow < rowCount; firstRow += Long.SIZE) {
            long rows = -1L >>> Math.max(0, firstRow + Long.SIZE - rowCount);
            long beforeEnd = rows & selectRowsBelow(step.end(), timeWords, firstRow, rows);
            long selected = beforeEnd == 0 ? 0 : beforeEnd & ~selectRowsBelow(step.start(), timeWords, firstRow, rows);
            count = listRows(selected, firstRow, selection, count);
            minTimeNanos = Math.min(minTimeNanos, findMinTime(timeWords, firstRow, rows & ~beforeEnd));
        }
        return count;
    }

    /** Returns a bit for each of the 64 rows from {@code firstRow} that is below {@code bound}. Only those of {@code rows} are valid. */
    private long selectRowsBelow(Position bound, long[] timeWords, int firstRow, long rows) {
        long earlier = 0;
        long simultaneous = 0;
        for (int lane = 0; lane < Long.SIZE; lane += MaskKernels.LONGS.length()) {
            LongVector vector = LongVector.fromArray(MaskKernels.LONGS, timeWords, firstRow + lane);
            earlier |= vector.lt(bound.timeNanos()).toLong() << lane;
            simultaneous |= vector.eq(bound.timeNanos()).toLong() << lane;
        }
        for (long bits = simultaneous & rows; bits != 0; bits &= bits - 1) {
            long sequence = sequences.getWords()[firstRow + Long.numberOfTrailingZeros(bits)];
            earlier |= bound.isAbove(bound.timeNanos(), sequence) ? Long.lowestOneBit(bits) : 0;
        }
        return earlier;
    }

    private static int listRows(long rows, int firstRow, int[] selection, int firstIndex) {
        if (rows == -1) {
            System.arraycopy(RowMask.listAllRows(), firstRow, selection, firstIndex, Long.SIZE);
            return firstIndex + Long.SIZE;
        }
        int index = firstIndex;
        for (long bits = rows; bits != 0; bits &= bits - 1) {
            selection[index++] = firstRow + Long.numberOfTrailingZeros(bits);
        }
        return index;
    }

    private static long findMinTime(long[] timeWords, int firstRow, long rows) {
        long minNanos = Long.MAX_VALUE;
        if (rows == -1) {
            LongVector minimums = LongVector.broadcast(MaskKernels.LONGS, minNanos);
            for (int lane = 0; lane < Long.SIZE; lane += MaskKernels.LONGS.length()) {
                minimums = minimums.min(LongVector.fromArray(MaskKernels.LONGS, timeWords, firstRow + lane));
            }
            return minimums.reduceLanes(VectorOperators.MIN);
        }
        for (long bits = rows; bits != 0; bits &= bits - 1) {
            minNanos = Math.min(minNanos, timeWords[firstRow + Long.numberOfTrailingZeros(bits)]);
        }
        return minNanos;
    }
}

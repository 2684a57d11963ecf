package io.bullpen.dataflow.source;

import io.bullpen.data.Column;
import io.bullpen.data.Position;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.runtime.Step;
import java.util.BitSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Up to one batch of accepted rows, in arrival order. Steps release subsets of them, and no accepted row is moved. */
public final class RowChunk {
    /** A decoder finds shorter strings in a cache, which is as fast as copying them. */
    private static final int MIN_UNINDEXED_LENGTH = 16;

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
     * Gives the empty chunk an unindexed dictionary for each column that has long strings in {@code predecessor} and is not in
     * {@code readColumns}, and an indexed one for every other.
     */
    void chooseIndexing(RowChunk predecessor, BitSet readColumns) {
        for (int index = 0; index < columns.length; index++) {
            if (columns[index].getType().kind() == TypeKind.VARCHAR) {
                StringDictionary previous = predecessor.columns[index].getDictionary();
                if (!readColumns.get(index) && previous.getMaxLength() >= MIN_UNINDEXED_LENGTH) {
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
    void moveRow(int row) {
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
    void acceptRows(int count, long firstSequence, int rowBytes) {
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
        long[] timeWords = times.getWords();
        long startNanos = step.start().timeNanos();
        long endNanos = step.end().timeNanos();
        long remainingMinNanos = Long.MAX_VALUE;
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            long timeNanos = timeWords[row];
            boolean afterStart = timeNanos > startNanos;
            boolean beforeEnd = timeNanos < endNanos;
            if (timeNanos == startNanos || timeNanos == endNanos) {
                afterStart = !step.start().isAbove(timeNanos, sequences.getWords()[row]);
                beforeEnd = step.end().isAbove(timeNanos, sequences.getWords()[row]);
            }
            selection[count] = row;
            count += (afterStart ? 1 : 0) & (beforeEnd ? 1 : 0);
            remainingMinNanos = Math.min(remainingMinNanos, beforeEnd ? Long.MAX_VALUE : timeNanos);
        }
        minTimeNanos = remainingMinNanos;
        return count;
    }
}

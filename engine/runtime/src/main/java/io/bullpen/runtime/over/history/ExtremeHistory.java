package io.bullpen.runtime.over.history;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Decimals;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.functions.aggregate.ArgumentDomain;
import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.key.KeyChanges;
import io.bullpen.runtime.over.key.OperatorKeys;
import io.bullpen.runtime.state.VectorCodec;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A monotonic deque per key, of the rows whose value <em>beats</em> all later ones: it is greater for MAX, and less for MIN.
 * The extreme of a frame is the first entry inside it, so one deque serves all frame lengths and start times. Of n values
 * in random order, about ln n remain.
 *
 * <pre>
 * deque: | index of the first entry | index after the last | entries |
 * entry: | number of the row within its key | time | low word | high word, if the type can be wide |
 * state: | for each key: entry count: varint | each entry's distance from the last row | times | values |
 * </pre>
 */
public final class ExtremeHistory {
    private static final int FRONT = 0;
    private static final int END = 1;
    private static final int HEADER_WORDS = 2;
    private static final int ROW_NUMBER = 0;
    private static final int TIME = 1;
    private static final int LOW_WORD = 2;
    private static final int HIGH_WORD = 3;
    private static final int ARRAY_HEADER_BYTES = 16;
    private static final long[] EMPTY_DEQUE = {HEADER_WORDS, HEADER_WORDS};

    private final ArgumentValues argument;
    private final OperatorKeys keys;
    private final ArgumentDomain domain;
    private final int direction;
    private final int entryWords;
    private final Supplier<Vector> valueBuffer;
    private final IntArrayList survivors = new IntArrayList();

    private long[] @Nullable [] deques = {};
    private long dequeBytes;
    private long precedingRows = -1;
    private long precedingNanos = -1;

    /** Keeps the JIT compiler from removing the loads of {@link #prefetchDeques}. */
    long prefetchedBits;

    /** Creates empty deques for MAX if {@code keepsLargest}, and otherwise for MIN. */
    public ExtremeHistory(ArgumentValues argument, boolean keepsLargest) {
        this.argument = argument;
        keys = argument.getKeys();
        domain = argument.createDomain();
        direction = keepsLargest ? 1 : -1;
        SqlType type = argument.getType();
        boolean canBeWide = type.kind() == TypeKind.DECIMAL && type.precision() > Decimals.MAX_WORD_DIGITS;
        entryWords = canBeWide ? HIGH_WORD + 1 : HIGH_WORD;
        valueBuffer = argument.bindVector(type);
    }

    /** Retains what a ROWS frame needs. */
    public void coverRows(long precedingCount) {
        precedingRows = Math.max(precedingRows, precedingCount);
    }

    /** Retains what a RANGE frame needs. */
    public void coverRange(long rangeNanos) {
        precedingNanos = Math.max(precedingNanos, rangeNanos);
    }

    public boolean beatsValue(long high, long low, long otherHigh, long otherLow) {
        return direction * domain.compareValues(high, low, otherHigh, otherLow) > 0;
    }

    /** Returns the deque of a key. Its entries are at the indexes from {@link #getFront} to {@link #getEnd}. */
    public long[] getDeque(int keyId) {
        long[] deque = keyId < deques.length ? deques[keyId] : null;
        return deque != null ? deque : EMPTY_DEQUE;
    }

    public static int getFront(long[] deque) {
        return (int) deque[FRONT];
    }

    public static int getEnd(long[] deque) {
        return (int) deque[END];
    }

    public static long getLowWord(long[] deque, int entry) {
        return deque[entry + LOW_WORD];
    }

    public long getHighWord(long[] deque, int entry) {
        return entryWords > HIGH_WORD ? deque[entry + HIGH_WORD] : deque[entry + LOW_WORD] >> 63;
    }

    /** Returns the first entry from {@code entry} with at least {@code rowNumber} and {@code timeNanos}, or the end. */
    public int findEntry(long[] deque, int entry, long rowNumber, long timeNanos) {
        int first = entry;
        int count = (getEnd(deque) - entry) / entryWords;
        while (count > 0) {
            int middle = first + count / 2 * entryWords;
            if (precedesFrame(deque, middle, rowNumber, timeNanos)) {
                first = middle + entryWords;
                count -= count / 2 + 1;
            } else {
                count /= 2;
            }
        }
        return first;
    }

    public static boolean precedesFrame(long[] deque, int entry, long rowNumber, long timeNanos) {
        return deque[entry + ROW_NUMBER] < rowNumber || deque[entry + TIME] < timeNanos;
    }

    /** Returns {@code timeNanos - rangeNanos}, or the least time if that underflows. */
    public static long subtractRange(long timeNanos, long rangeNanos) {
        return Math.max(timeNanos, Long.MIN_VALUE + rangeNanos) - rangeNanos;
    }

    /** Returns the number of rows that a key has had since its first entry, including that one. */
    public long countSpannedRows(int keyId) {
        long[] deque = getDeque(keyId);
        return deque[FRONT] == deque[END] ? 0 : keys.getRowCount(keyId) - deque[getFront(deque) + ROW_NUMBER];
    }

    /** Returns the time of a key's last entry, or {@code Long.MIN_VALUE} if it has none. */
    public long getLastTime(int keyId) {
        long[] deque = getDeque(keyId);
        return deque[FRONT] == deque[END] ? Long.MIN_VALUE : deque[getEnd(deque) - entryWords + TIME];
    }

    /** Replaces {@code target} by the rows in {@code [start, end)} that beat all later ones in that range, from the last. */
    public void listSurvivors(ValueArray values, int start, int end, IntArrayList target) {
        target.clear();
        long bestHigh = 0;
        long bestLow = 0;
        for (int row = end - 1; row >= start; row--) {
            long high = values.getHighWord(row);
            long low = values.getWords()[row];
            if (!values.isNull(row) && (target.isEmpty() || beatsValue(high, low, bestHigh, bestLow))) {
                target.add(row);
                bestHigh = high;
                bestLow = low;
            }
        }
    }

    /** Loads the deques of the block in a short loop, so that their cache misses overlap. */
    public void prefetchDeques() {
        KeyRuns runs = keys.getRuns();
        long bits = 0;
        for (int run = 0; run < runs.getCount(); run++) {
            long[] deque = getDeque(runs.getKeyId(run));
            bits |= deque[getEnd(deque) - 1] | deque[getFront(deque) - 1];
        }
        prefetchedBits = bits;
    }

    /** Appends the current block. {@code times} may be null if no RANGE frame is covered. */
    public void appendBlock(long @Nullable [] times) {
        KeyRuns runs = keys.getRuns();
        ValueArray values = argument.getBlock();
        for (int run = 0; run < runs.getCount(); run++) {
            int keyId = runs.getKeyId(run);
            long rowNumberOffset = keys.getRowCount(keyId) - runs.getStart(run);
            listSurvivors(values, runs.getStart(run), runs.getEnd(run), survivors);
            for (int i = survivors.size() - 1; i >= 0; i--) {
                int row = survivors.getInt(i);
                pushEntry(keyId, rowNumberOffset + row, times == null ? 0 : times[row], values, row);
            }
            expireEntries(keyId, rowNumberOffset + runs.getEnd(run), times == null ? 0 : times[runs.getEnd(run) - 1]);
        }
    }

    public void clearKey(int keyId) {
        if (keyId < deques.length) {
            dequeBytes -= measureDeque(deques[keyId]);
            deques[keyId] = null;
        }
    }

    /** A delta has as many of the last entries as there are new rows. Those that the reader has replace themselves. */
    public void writeState(ByteWriter target, KeyChanges changes) {
        LongArrayList distances = new LongArrayList();
        LongArrayList times = new LongArrayList();
        Vector values = valueBuffer.get();
        values.reset(0);
        for (int i = 0; i < changes.size(); i++) {
            int keyId = changes.keyIds()[i];
            long[] deque = getDeque(keyId);
            int count = changes.countNewRows(i, (getEnd(deque) - getFront(deque)) / entryWords);
            target.writeVarint(count);
            values.ensureCapacity(times.size() + count);
            for (int entry = getEnd(deque) - count * entryWords; entry < getEnd(deque); entry += entryWords) {
                values.setWide(times.size(), getHighWord(deque, entry), getLowWord(deque, entry));
                distances.add(keys.getRowCount(keyId) - deque[entry + ROW_NUMBER]);
                times.add(deque[entry + TIME]);
            }
        }
        writeWords(target, distances);
        writeWords(target, times);
        VectorCodec.writeRows(target, values, times.size());
    }

    /** Reads a snapshot, a delta, or the snapshot of a writer that saw only later rows. The row counts include those rows. */
    public void readState(ByteReader source, KeyChanges changes) {
        int[] starts = new int[changes.size() + 1];
        for (int i = 0; i < changes.size(); i++) {
            starts[i + 1] = starts[i] + source.readVarintAsInt();
        }
        int entryCount = starts[changes.size()];
        long[] distances = readWords(source, entryCount);
        long[] times = readWords(source, entryCount);
        VectorCodec.readRows(source, valueBuffer.get(), entryCount);
        ValueArray values = new ValueArray();
        values.encodeVector(valueBuffer.get(), entryCount);
        for (int i = 0; i < changes.size(); i++) {
            if (changes.isSelected(i)) {
                int keyId = changes.keyIds()[i];
                for (int entry = starts[i]; entry < starts[i + 1]; entry++) {
                    pushEntry(keyId, keys.getRowCount(keyId) - distances[entry], times[entry], values, entry);
                }
                expireEntries(keyId, keys.getRowCount(keyId), getLastTime(keyId));
            }
        }
    }

    /**
     * Is {@link #readState} for a writer without a deque, such as one of formats 1 to 3, which stored every row.
     *
     * @param times null if the writer retained none. Rows without a time are in no RANGE frame.
     */
    public void importRows(StoredRows values, @Nullable StoredRows times, KeyChanges changes) {
        for (int i = 0; i < changes.size(); i++) {
            int rowCount = values.advanceKey();
            int timeCount = times == null ? 0 : times.advanceKey();
            if (!changes.isSelected(i)) {
                continue;
            }
            int keyId = changes.keyIds()[i];
            listSurvivors(values.getValues(), values.getEnd() - rowCount, values.getEnd(), survivors);
            for (int survivor = survivors.size() - 1; survivor >= 0; survivor--) {
                int row = survivors.getInt(survivor);
                int distance = values.getEnd() - row;
                long timeNanos = times != null && distance <= timeCount
                        ? times.getValues().getWords()[times.getEnd() - distance]
                        : Long.MIN_VALUE;
                pushEntry(keyId, keys.getRowCount(keyId) - distance, timeNanos, values.getValues(), row);
            }
            expireEntries(keyId, keys.getRowCount(keyId), getLastTime(keyId));
        }
    }

    public long getRetainedBytes() {
        return dequeBytes + (long) deques.length * Integer.BYTES;
    }

    private void pushEntry(int keyId, long rowNumber, long timeNanos, ValueArray values, int index) {
        long high = values.getHighWord(index);
        long low = values.getWords()[index];
        long[] deque = getDeque(keyId);
        int end = getEnd(deque);
        while (end > getFront(deque)
                && !beatsValue(getHighWord(deque, end - entryWords), getLowWord(deque, end - entryWords), high, low)) {
            end -= entryWords;
        }
        if (end == deque.length) {
            deque = moveDeque(keyId, deque);
            end = getEnd(deque);
        }
        deque[end + ROW_NUMBER] = rowNumber;
        deque[end + TIME] = timeNanos;
        deque[end + LOW_WORD] = low;
        if (entryWords > HIGH_WORD) {
            deque[end + HIGH_WORD] = high;
        }
        deque[END] = (long) end + entryWords;
    }

    /** Moves the entries to the start of an array with room for more than half as many again. */
    private long[] moveDeque(int keyId, long[] deque) {
        int wordCount = getEnd(deque) - getFront(deque);
        int length = Math.addExact(HEADER_WORDS + wordCount, (wordCount / entryWords / 2 + 2) * entryWords);
        long[] moved = length <= deque.length && length > deque.length / 4 ? deque : new long[length];
        System.arraycopy(deque, getFront(deque), moved, HEADER_WORDS, wordCount);
        moved[FRONT] = HEADER_WORDS;
        moved[END] = (long) HEADER_WORDS + wordCount;
        deques = ObjectArrays.grow(deques, keyId + 1);
        dequeBytes += measureDeque(moved) - measureDeque(deques[keyId]);
        deques[keyId] = moved;
        return moved;
    }

    /** Removes the entries that are in no frame of a row with {@code rowNumber} and at least {@code timeNanos}. */
    private void expireEntries(int keyId, long rowNumber, long timeNanos) {
        long[] deque = getDeque(keyId);
        long firstNanos = precedingNanos < 0 ? Long.MAX_VALUE : subtractRange(timeNanos, precedingNanos);
        for (int front = getFront(deque);
                front < getEnd(deque)
                        && deque[front + ROW_NUMBER] < rowNumber - precedingRows
                        && deque[front + TIME] < firstNanos;
                front += entryWords) {
            deque[FRONT] = (long) front + entryWords;
        }
    }

    private static long measureDeque(long @Nullable [] deque) {
        return deque == null ? 0 : ARRAY_HEADER_BYTES + (long) deque.length * Long.BYTES;
    }

    private static void writeWords(ByteWriter target, LongArrayList words) {
        Vector vector = new Vector(SqlType.BIGINT);
        vector.reset(words.size());
        words.getElements(0, vector.getWords(), 0, words.size());
        VectorCodec.writeRows(target, vector, words.size());
    }

    private static long[] readWords(ByteReader source, int count) {
        Vector vector = new Vector(SqlType.BIGINT);
        VectorCodec.readRows(source, vector, count);
        return vector.getWords();
    }
}

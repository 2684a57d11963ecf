package io.bullpen.runtime.over.history;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.plan.expression.Frame;
import io.bullpen.state.Memory;
import io.bullpen.state.RecordTable;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.Consumer;

/**
 * A monotonic deque per key, of the rows whose {@linkplain Ranks rank} exceeds all later ones. The extreme of a frame is the first
 * entry inside it, so one deque serves all frame lengths and start times. Of n values in random order, about ln n remain.
 *
 * <pre>
 * record: | offset of the first entry | offset after the last | added capacity | unused | rows of the key: 64 bits | entries |
 * entry:  | high word of the rank | low word | time, if the frame is bounded | number of the row, in a ROWS frame |
 * </pre>
 */
public final class ExtremeDeques implements KeyedStructure {
    public static final int HIGH_WORD = 0;
    public static final int LOW_WORD = 8;
    public static final int TIME = 16;
    private static final int ROW_NUMBER = 24;

    private static final int FRONT = 0;
    private static final int END = 4;
    private static final int CAPACITY = 8;
    private static final int ROW_COUNT = 16;
    private static final int HEADER_BYTES = 24;
    private static final int MAX_PART_ENTRIES = 1 << 14;

    private final RecordTable records;
    private final long preceding;
    private final boolean unbounded;
    private final boolean countsRows;
    private final int entryBytes;
    private final int initialCapacity;
    private long[] addresses = {};
    private int[] survivors = {};
    private long latestNanos = Long.MIN_VALUE;

    /** {@code preceding} is that of the longest frame, which has {@code unit}. */
    public ExtremeDeques(RecordTable records, Frame.Unit unit, long preceding) {
        this.records = records;
        this.preceding = preceding;
        unbounded = preceding == Frame.UNBOUNDED;
        countsRows = unit == Frame.Unit.ROWS && !unbounded;
        entryBytes = unbounded ? TIME : countsRows ? ROW_NUMBER + Long.BYTES : ROW_NUMBER;
        initialCapacity = (unbounded ? 1 : 3) * entryBytes;
    }

    /** Returns the address of the first entry. */
    public static long getFront(long record) {
        return record + HEADER_BYTES + Memory.getInt(record + FRONT);
    }

    public static long getEnd(long record) {
        return record + HEADER_BYTES + Memory.getInt(record + END);
    }

    public static long getRowCount(long record) {
        return Memory.getLong(record + ROW_COUNT);
    }

    /** Returns the row number or the time of an entry of a bounded frame. */
    public long getOrdinal(long entry) {
        return Memory.getLong(entry + entryBytes - Long.BYTES);
    }

    /** Returns the first entry in {@code [start, end)} with at least {@code ordinal} and {@code timeNanos}, or the end. */
    public long findEntry(long start, long end, long ordinal, long timeNanos) {
        long first = start;
        // The step doubles, because most searches end at one of the first entries.
        for (long step = entryBytes; first < end; ) {
            long probe = Math.min(first + step, end) - entryBytes;
            if (getOrdinal(probe) < ordinal || Memory.getLong(probe + TIME) < timeNanos) {
                first = probe + entryBytes;
                step *= 2;
            } else if (probe == first) {
                break;
            } else {
                step = entryBytes;
            }
        }
        return first;
    }

    /** Returns the records of the first {@code count} of {@code keyIds} in the cache, in an array that the next call reuses. */
    public long[] readDeques(int[] keyIds, int count) {
        addresses = LongArrays.grow(addresses, count, 0);
        records.readRecords(keyIds, count, addresses);
        prefetchDeques(count);
        return addresses;
    }

    /** Appends a run of rows to each of {@code runCount} keys. An unbounded frame ignores {@code times}. */
    public void appendRuns(int[] keyIds, int[] starts, int runCount, Ranks ranks, long[] times) {
        addresses = LongArrays.grow(addresses, runCount, 0);
        survivors = IntArrays.grow(survivors, starts[runCount], 0);
        if (unbounded) {
            raiseExtremes(keyIds, starts, runCount, ranks);
            return;
        }
        records.writeRecords(keyIds, runCount, HEADER_BYTES + initialCapacity, addresses);
        prefetchDeques(runCount);
        for (int run = 0; run < runCount; run++) {
            long record = addresses[run];
            long numberOffset = getRowCount(record) - starts[run];
            int count = ranks.listSuffixMaxima(starts[run], starts[run + 1], survivors);
            for (int i = count - 1; i >= 0; i--) {
                int row = survivors[i];

                record = pushEntry(
                        keyIds[run], record, ranks.highWords[row], ranks.lowWords[row], times[row], numberOffset + row);
            }
            finishAppend(record, numberOffset + starts[run + 1], times[starts[run + 1] - 1]);
        }
    }

    @Override
    public RecordTable getRecords() {
        return records;
    }

    @Override
    public void removeKey(int keyId) {
        records.removeRecord(keyId);
    }

    @Override
    public boolean needsSweep() {
        return !unbounded && !countsRows;
    }

    @Override
    public void sweepKey(int keyId, long record) {
        if (getFront(record) == getEnd(record)
                || getOrdinal(getEnd(record) - entryBytes) < Retention.subtractRange(latestNanos, preceding)) {
            removeKey(keyId);
        }
    }

    /**
     * <pre>
     * part: | entry count | for each: high word, low word, time, rows since the previous entry | rows after the last entry |
     * </pre>
     */
    @Override
    public void exportKey(int keyId, Consumer<ByteSlice> consumer) {
        long exportedRowCount = 0;
        for (int offset = 0, remaining = 1; remaining > 0 && records.getRecordBytes(keyId) > 0; ) {
            long record = records.readRecord(keyId);
            long entry = getFront(record) + offset;
            int count = (int) Math.min(MAX_PART_ENTRIES, (getEnd(record) - entry) / entryBytes);
            ByteWriter part = new ByteWriter();
            part.writeVarint(count);
            for (int i = 0; i < count; i++, entry += entryBytes) {
                long rowCount = countsRows ? Memory.getLong(entry + ROW_NUMBER) + 1 : 0;
                part.writeVarint(Memory.getLong(entry + HIGH_WORD));
                part.writeLong(Memory.getLong(entry + LOW_WORD));
                part.writeLong(unbounded ? 0 : Memory.getLong(entry + TIME));
                part.writeVarint(rowCount - exportedRowCount);
                exportedRowCount = rowCount;
            }
            offset += count * entryBytes;
            remaining = (int) (getEnd(record) - entry);
            part.writeVarint(remaining > 0 ? 0 : getRowCount(record) - exportedRowCount);
            consumer.accept(part.toSlice());
        }
    }

    @Override
    public void importPart(int keyId, ByteReader part) {
        long record = records.writeRecord(keyId, HEADER_BYTES + initialCapacity);
        long rowCount = getRowCount(record);
        long timeNanos = Long.MIN_VALUE;
        for (int remaining = part.readVarintAsInt(); remaining > 0; remaining--) {
            long high = part.readVarint();
            long low = part.readLong();
            timeNanos = part.readLong();
            rowCount += part.readVarint();
            record = pushEntry(keyId, record, high, low, timeNanos, rowCount - 1);
        }
        finishAppend(record, rowCount + part.readVarint(), timeNanos);
    }

    /** Is {@link #appendRuns} for an unbounded frame. Few runs raise its extreme, so most records stay out of the next checkpoint. */
    private void raiseExtremes(int[] keyIds, int[] starts, int runCount, Ranks ranks) {
        records.readRecords(keyIds, runCount, addresses);
        for (int run = 0; run < runCount; run++) {
            long entry = addresses[run] + HEADER_BYTES;
            boolean empty = getEnd(addresses[run]) == entry;
            long high = empty ? Ranks.NONE : Memory.getLong(entry + HIGH_WORD);
            long low = empty ? Ranks.NONE : Memory.getLong(entry + LOW_WORD);
            boolean raised = false;
            for (int row = starts[run]; row < starts[run + 1]; row++) {
                if (Ranks.exceeds(ranks.highWords[row], ranks.lowWords[row], high, low)) {
                    high = ranks.highWords[row];
                    low = ranks.lowWords[row];
                    raised = true;
                }
            }
            if (raised) {
                pushEntry(
                        keyIds[run], records.writeRecord(keyIds[run], HEADER_BYTES + initialCapacity), high, low, 0, 0);
            }
        }
    }

    private void prefetchDeques(int count) {
        Memory.prefetch(addresses, count, 0);
        long bits = 0;
        for (int i = 0; i < count; i++) {
            bits += Memory.getLong(getFront(addresses[i])) + Memory.getLong(getEnd(addresses[i]) - Long.BYTES);
        }
        Memory.consumeBits(bits);
    }

    /** Returns the address of the record, which may have moved. */
    private long pushEntry(int keyId, long oldRecord, long high, long low, long timeNanos, long rowNumber) {
        long record = oldRecord;
        long front = getFront(record);
        long entry = getEnd(record);
        while (entry > front
                && !Ranks.exceeds(
                        Memory.getLong(entry - entryBytes + HIGH_WORD),
                        Memory.getLong(entry - entryBytes + LOW_WORD),
                        high,
                        low)) {
            entry -= entryBytes;
        }
        if (unbounded && entry > front) {
            return record;
        }
        if (entry == record + HEADER_BYTES + initialCapacity + Memory.getInt(record + CAPACITY)) {
            int usedBytes = (int) (entry - front);
            record = moveEntries(keyId, record, usedBytes);
            entry = record + HEADER_BYTES + usedBytes;
        }
        Memory.putLong(entry + HIGH_WORD, high);
        Memory.putLong(entry + LOW_WORD, low);
        if (!unbounded) {
            Memory.putLong(entry + TIME, timeNanos);
            Memory.putLong(entry + entryBytes - Long.BYTES, countsRows ? rowNumber : timeNanos);
        }
        Memory.putInt(record + END, (int) (entry + entryBytes - record - HEADER_BYTES));
        return record;
    }

    /** Moves the entries to the start of a record with room for more than half as many again. */
    private long moveEntries(int keyId, long record, int usedBytes) {
        Memory.copyBytes(getFront(record), record + HEADER_BYTES, usedBytes);
        Memory.putInt(record + FRONT, 0);
        int capacity = initialCapacity + Memory.getInt(record + CAPACITY);
        int neededCapacity = Math.max(initialCapacity, usedBytes + (usedBytes / entryBytes / 2 + 2) * entryBytes);
        if (neededCapacity <= capacity && neededCapacity > capacity / 4) {
            return record;
        }
        Memory.putInt(record + CAPACITY, neededCapacity - initialCapacity);
        return records.resizeRecord(keyId, HEADER_BYTES + neededCapacity);
    }

    /** Removes the entries that are in no frame of a later row. */
    private void finishAppend(long record, long rowCount, long timeNanos) {
        if (!unbounded) {
            latestNanos = Math.max(latestNanos, timeNanos);
            long ordinal = Retention.subtractRange(countsRows ? rowCount : timeNanos, preceding);
            long front = findEntry(getFront(record), getEnd(record), ordinal, Long.MIN_VALUE);
            Memory.putInt(record + FRONT, (int) (front - record - HEADER_BYTES));
            Memory.putLong(record + ROW_COUNT, rowCount);
        }
    }
}

package io.bullpen.runtime.over.history;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.plan.expression.Frame;
import io.bullpen.runtime.over.block.RowSelection;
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

    /**
     * Returns the records of the runs of {@code selection}, in an array that the next call reuses. Few runs raise the extreme of an
     * unbounded frame, so its records stay out of the next checkpoint even if the caller {@code appends}.
     */
    public long[] findDeques(RowSelection selection, boolean appends) {
        addresses = LongArrays.grow(addresses, selection.getRunCount(), 0);
        if (appends && !unbounded) {
            records.writeRecords(
                    selection.getKeyIds(), selection.getRunCount(), HEADER_BYTES + initialCapacity, addresses);
        } else {
            records.readRecords(selection.getKeyIds(), selection.getRunCount(), addresses);
        }
        return addresses;
    }

    /** Loads both ends of a block of the records of {@link #findDeques} into the cache. */
    public void prefetchDeques(int firstRun, int endRun) {
        Memory.prefetch(addresses, firstRun, endRun, 0);
        long bits = 0;
        for (int i = firstRun; i < endRun; i++) {
            bits += Memory.getLong(getFront(addresses[i])) + Memory.getLong(getEnd(addresses[i]) - Long.BYTES);
        }
        Memory.consumeBits(bits);
    }

    /** Appends all runs of {@code selection}. An unbounded frame ignores {@code times}. */
    public void appendRuns(RowSelection selection, Ranks ranks, long[] times) {
        findDeques(selection, /* appends= */ true);
        for (int start = 0; start < selection.getRunCount(); start += RowSelection.BLOCK_RUNS) {
            int end = Math.min(start + RowSelection.BLOCK_RUNS, selection.getRunCount());
            prefetchDeques(start, end);
            for (int run = start; run < end; run++) {
                appendRun(selection, run, ranks, times);
            }
        }
    }

    /** Appends one of the runs for which {@link #findDeques} has been called. */
    public void appendRun(RowSelection selection, int run, Ranks ranks, long[] times) {
        int[] starts = selection.getStarts();
        appendRows(selection.getKeyIds()[run], addresses[run], starts[run], starts[run + 1], ranks, times);
    }

    /** Appends the first {@code rowCount} of {@code ranks} to one key. */
    public void importRows(int keyId, int rowCount, Ranks ranks, long[] times) {
        appendRows(keyId, records.writeRecord(keyId, HEADER_BYTES + initialCapacity), 0, rowCount, ranks, times);
    }

    /**
     * Is {@link #appendRun} for a bounded frame, one row at a time. It also writes the extreme of the longest frame of each row to
     * {@code extremes}, without the rows before {@code startNanos}.
     */
    public void slideRun(RowSelection selection, int run, Ranks ranks, long[] times, long startNanos, Ranks extremes) {
        int start = selection.getStarts()[run];
        int end = selection.getStarts()[run + 1];
        long record = addresses[run];
        long numberOffset = getRowCount(record) - start;
        for (int row = start; row < end; row++) {
            long ordinal = Retention.subtractRange(countsRows ? numberOffset + row : times[row], preceding);
            removeEntriesBefore(record, ordinal);
            if (ranks.highWords[row] != Ranks.NONE) {
                record = pushEntry(
                        selection.getKeyIds()[run],
                        record,
                        ranks.highWords[row],
                        ranks.lowWords[row],
                        times[row],
                        numberOffset + row);
            }
            long entry = findEntry(getFront(record), getEnd(record), ordinal, startNanos);
            boolean empty = entry == getEnd(record);
            extremes.highWords[row] = empty ? Ranks.NONE : Memory.getLong(entry + HIGH_WORD);
            extremes.lowWords[row] = empty ? Ranks.NONE : Memory.getLong(entry + LOW_WORD);
        }
        finishAppend(record, numberOffset + end, times[end - 1]);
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

    private void appendRows(int keyId, long oldRecord, int start, int end, Ranks ranks, long[] times) {
        long record = oldRecord;
        if (unbounded) {
            raiseExtreme(keyId, record, ranks, start, end);
            return;
        }
        long numberOffset = getRowCount(record) - start;
        survivors = IntArrays.grow(survivors, end - start, 0);
        int count = ranks.listSuffixMaxima(countsRows ? (int) Math.max(start, end - preceding) : start, end, survivors);
        if (count > 0) {
            int first = survivors[count - 1];
            long entry = findInsertion(record, ranks.highWords[first], ranks.lowWords[first]);
            record = reserveEntries(keyId, record, entry, count);
            entry = getEnd(record) - (long) count * entryBytes;
            for (int i = count - 1; i >= 0; i--, entry += entryBytes) {
                int row = survivors[i];
                writeEntry(entry, ranks.highWords[row], ranks.lowWords[row], times[row], numberOffset + row);
            }
        }
        finishAppend(record, numberOffset + end, times[end - 1]);
    }

    private void raiseExtreme(int keyId, long record, Ranks ranks, int start, int end) {
        long entry = record + HEADER_BYTES;
        boolean empty = getEnd(record) == entry;
        long high = empty ? Ranks.NONE : Memory.getLong(entry + HIGH_WORD);
        long low = empty ? Ranks.NONE : Memory.getLong(entry + LOW_WORD);
        boolean raised = false;
        for (int row = start; row < end; row++) {
            if (Ranks.exceeds(ranks.highWords[row], ranks.lowWords[row], high, low)) {
                high = ranks.highWords[row];
                low = ranks.lowWords[row];
                raised = true;
            }
        }
        if (raised) {
            pushEntry(keyId, records.writeRecord(keyId, HEADER_BYTES + initialCapacity), high, low, 0, 0);
        }
    }

    /** Returns the address of the record, which may have moved. */
    private long pushEntry(int keyId, long oldRecord, long high, long low, long timeNanos, long rowNumber) {
        long entry = findInsertion(oldRecord, high, low);
        if (unbounded && entry > getFront(oldRecord)) {
            return oldRecord;
        }
        long record = reserveEntries(keyId, oldRecord, entry, 1);
        writeEntry(getEnd(record) - entryBytes, high, low, timeNanos, rowNumber);
        return record;
    }

    /** Returns the end of the entries that exceed a rank. */
    private long findInsertion(long record, long high, long low) {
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
        return entry;
    }

    /** Replaces the entries from {@code entry} on by {@code count} unwritten ones. Returns the address of the record, which may have moved. */
    private long reserveEntries(int keyId, long record, long entry, int count) {
        int addedBytes = count * entryBytes;
        int endOffset = Math.addExact((int) (entry - record - HEADER_BYTES), addedBytes);
        if (endOffset <= initialCapacity + Memory.getInt(record + CAPACITY)) {
            Memory.putInt(record + END, endOffset);
            return record;
        }
        int keptBytes = (int) (entry - getFront(record));
        Memory.copyBytes(getFront(record), record + HEADER_BYTES, keptBytes);
        Memory.putInt(record + FRONT, 0);
        Memory.putInt(record + END, keptBytes + addedBytes);
        return resizeDeque(keyId, record, keptBytes + addedBytes);
    }

    /** Gives a record room for more than half as many entries again as {@code usedBytes}, and returns its address. */
    private long resizeDeque(int keyId, long record, int usedBytes) {
        int capacity = initialCapacity + Memory.getInt(record + CAPACITY);
        int neededCapacity = Math.max(initialCapacity, usedBytes + (usedBytes / entryBytes / 2 + 1) * entryBytes);
        if (neededCapacity <= capacity && neededCapacity > capacity / 4) {
            return record;
        }
        int newCapacity = neededCapacity + neededCapacity / entryBytes / 4 * entryBytes;
        Memory.putInt(record + CAPACITY, newCapacity - initialCapacity);
        return records.resizeRecord(keyId, HEADER_BYTES + newCapacity);
    }

    private void writeEntry(long entry, long high, long low, long timeNanos, long rowNumber) {
        Memory.putLong(entry + HIGH_WORD, high);
        Memory.putLong(entry + LOW_WORD, low);
        if (!unbounded) {
            Memory.putLong(entry + TIME, timeNanos);
            Memory.putLong(entry + entryBytes - Long.BYTES, countsRows ? rowNumber : timeNanos);
        }
    }

    /** Removes the entries that are in no frame of a later row. */
    private void finishAppend(long record, long rowCount, long timeNanos) {
        if (!unbounded) {
            latestNanos = Math.max(latestNanos, timeNanos);
            removeEntriesBefore(record, Retention.subtractRange(countsRows ? rowCount : timeNanos, preceding));
            Memory.putLong(record + ROW_COUNT, rowCount);
        }
    }

    private void removeEntriesBefore(long record, long ordinal) {
        long front = findEntry(getFront(record), getEnd(record), ordinal, Long.MIN_VALUE);
        Memory.putInt(record + FRONT, (int) (front - record - HEADER_BYTES));
    }
}

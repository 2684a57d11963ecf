package io.bullpen.runtime.over.history;

import static io.bullpen.runtime.over.history.ChunkCodec.CHUNK_ROWS;

import io.bullpen.runtime.Runs;
import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.block.ValueBounds;
import io.bullpen.runtime.over.key.KeyRecords;
import io.bullpen.runtime.over.key.OperatorKeys;
import io.bullpen.state.StateLog;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The latest values of one column for each key: the newest in a {@link Ring}, and any others in {@link SealedRows}. A block
 * is admitted, then its frames are computed, and then it is appended. So a ring needs no room for the block, and results
 * can be lazy.
 *
 * <p>Rings are rarely in the cache, and short runs have unpredictable lengths. So their values are accessed by one loop over
 * an address per row, in which no branch is mispredicted and the cache misses overlap. Long runs are copied as ranges.
 */
public final class RowHistory {
    private static final int MIN_CAPACITY = 8;

    /** Unlike a ROWS frame, the RANGE frame of a rare key stays short. */
    private static final int MIN_RANGE_CAPACITY = 4;

    /** The hardware prefetches the rest of a longer range. */
    private static final int MAX_PREFETCHED_LINES = 8;

    private final KeyRecords records;
    private final Retention retention;
    private final boolean hasValues;

    /** Holds a {@link Ring}, or the row count if there are no values. */
    private final int field;

    private final int maxCapacity;
    private final RingStore store;
    private final @Nullable SealedRows sealedRows;
    private final Supplier<Buffers> buffers;
    private ValueBounds bounds = ValueBounds.EMPTY;

    private static final class Buffers {
        int[] addresses = {};
        int[] storedCounts = {};
        int[] keptCounts = {};
        int[] runIndexes = {};
        long[] codes = {};

        long[] reserveCodes(int count) {
            codes = LongArrays.grow(codes, count, 0);
            return codes;
        }

        int[] reserveAddresses(int count) {
            addresses = IntArrays.grow(addresses, count + KeyRuns.PADDING, 0);
            return addresses;
        }
    }

    RowHistory(OperatorKeys keys, Retention retention, boolean hasValues) {
        this.retention = retention;
        this.hasValues = hasValues;
        records = keys.getRecords();
        field = records.allocateField();
        int chunkRows = hasValues && retention.exceedsRing() ? CHUNK_ROWS : 0;
        maxCapacity = retention.ringRows() + chunkRows;
        store = new RingStore(chunkRows);
        sealedRows = chunkRows > 0 ? new SealedRows(keys, store) : null;
        buffers = keys.getBorrower().bindBuffer(Buffers.class, Buffers::new);
    }

    public int getSize(int keyId) {
        return countUnsealedRows(keyId) + (sealedRows == null ? 0 : sealedRows.getRowCount(keyId));
    }

    /** Is {@link #getSize} without the sealed rows. */
    int countUnsealedRows(int keyId) {
        long word = records.getField(keyId, field);
        return hasValues ? Ring.getSize(word) : (int) word;
    }

    public boolean isWide() {
        return store.getLanes().length > 1;
    }

    /** Returns the bounds of all values so far. */
    public ValueBounds getBounds() {
        return bounds;
    }

    /** Returns a b such that each integer so far is in {@code [-2^b, 2^b)}. */
    public int getMagnitudeBits() {
        return isWide() ? Long.SIZE + bounds.highWordBits() : bounds.getWordBits();
    }

    /** Returns true if values within {@code valueBounds} would change neither the lanes nor the format of a sum. */
    boolean covers(ValueBounds valueBounds) {
        return bounds.coversMagnitudes(valueBounds)
                && store.getLanes()[0].canStore(valueBounds.minWord(), valueBounds.maxWord());
    }

    /** Prepares to append {@code count} values. Afterwards they are wide exactly if this history is. */
    void admitValues(ValueArray values, int count, ValueBounds valueBounds) {
        admitBounds(valueBounds);
        if (isWide()) {
            values.widenValues(count);
        }
    }

    void admitBounds(ValueBounds valueBounds) {
        bounds = bounds.uniteWith(valueBounds);
        if (bounds.highWordBits() >= 0 && !isWide()) {
            store.addHighWords();
        }
        store.getLanes()[0].reserveRange(valueBounds.minWord(), valueBounds.maxWord());
        if (isWide()) {
            long maxHighWord = Long.MAX_VALUE >>> (Long.SIZE - 1 - Math.max(bounds.highWordBits(), 1));
            store.getLanes()[1].reserveRange(-maxHighWord, maxHighWord);
        }
    }

    /** Replaces the rings of {@code target} by those of the keys of {@code runs}. */
    public void loadRings(KeyRuns runs, RingList target) {
        target.loadRings(records, field, runs);
        if (!hasValues) {
            System.arraycopy(target.firstAddresses, 0, target.sizes, 0, runs.getCount());
        }
        for (int run = 0; sealedRows != null && run < runs.getCount(); run++) {
            target.sizes[run] += sealedRows.getRowCount(runs.getKeyId(run));
        }
    }

    /**
     * Appends the rows of {@code runs}, and discards those that no frame needs any longer.
     *
     * @param list the rings of {@code runs}, which are outdated afterwards
     * @param values the admitted values
     * @param rangeSizes the number of rows that RANGE frames need after each run, or null if that is not known
     */
    void appendRuns(KeyRuns runs, RingList list, ValueArray values, int @Nullable [] rangeSizes) {
        Buffers borrowed = buffers.get();
        countRetainedRows(runs, list, rangeSizes, borrowed);
        int[] storedCounts = borrowed.storedCounts;
        int[] keptCounts = borrowed.keptCounts;
        if (!hasValues) {
            for (int run = 0; run < runs.getCount(); run++) {
                records.setField(runs.getKeyId(run), field, (long) keptCounts[run] + storedCounts[run]);
            }
        } else if (maxCapacity > 0) {
            if (sealedRows != null) {
                sealRows(sealedRows, runs, list, values, borrowed);
            }
            growRings(runs.getCount(), list, borrowed);
            list.advanceHeads(runs.getCount(), keptCounts, storedCounts);
            records.scatterField(list.words, runs.getKeyIds(), runs.getCount(), field);
            storeValues(runs, list, values, storedCounts);
        }
    }

    /** Discards all but the last {@code retainedCount} rows of a key. */
    public void trimKey(int keyId, int retainedCount) {
        long ring = records.getField(keyId, field);
        if (!hasValues) {
            records.setField(keyId, field, Math.min(ring, retainedCount));
            return;
        }
        int size = Math.min(Ring.getSize(ring), retainedCount);
        records.setField(
                keyId, field, Ring.packRing(Ring.getAddress(ring), Ring.getCapacity(ring), Ring.getHead(ring), size));
        if (sealedRows != null) {
            sealedRows.trimKey(keyId, retainedCount - size);
        }
    }

    /** Returns the low word of a retained value. The key's newest has the {@code distance} 1. */
    public long getWord(int keyId, int distance) {
        long ring = records.getField(keyId, field);
        int address = distance <= Ring.getSize(ring)
                ? Ring.getAddress(ring) + Ring.wrapIndex(Ring.getHead(ring) - distance, Ring.getCapacity(ring))
                : Objects.requireNonNull(sealedRows)
                        .loadAddress(keyId, SealedRows.SHARED_READER, distance - Ring.getSize(ring));
        return store.getLanes()[0].getWord(address);
    }

    /**
     * Returns a cursor over {@code runs}, whose rings are {@code list} and whose admitted values are {@code values}.
     *
     * @param frame identifies the frame whose start the cursor follows, or is null if it reads each key's rows once
     */
    public RunCursor createCursor(KeyRuns runs, RingList list, ValueArray values, @Nullable Object frame) {
        return new RunCursor(runs, values, list, store.getLanes(), sealedRows, findReader(frame));
    }

    /**
     * Replaces {@code target} by the value that is {@code distance} before each row of {@code runs}. It is NULL if it
     * precedes the last {@code visibleCounts[run]} rows of the history.
     */
    public void loadPrecedingValues(
            KeyRuns runs,
            RingList list,
            ValueArray values,
            int distance,
            int[] visibleCounts,
            Object frame,
            ValueArray target) {
        target.reset(runs.getRowCount(), isWide());
        if (runs.areLong() || distance > retention.ringRows()) {
            prefetchValues(runs, list, visibleCounts, distance, frame);
            RunCursor cursor = createCursor(runs, list, values, frame);
            for (int run = 0; run < runs.getCount(); run++) {
                int start = runs.getStart(run);
                int missingCount = Math.clamp((long) distance - visibleCounts[run], 0, runs.getLength(run));
                cursor.seekRun(run);
                target.fillNulls(start, missingCount);
                cursor.copyValues(
                        start + missingCount - distance,
                        runs.getLength(run) - missingCount,
                        target,
                        start + missingCount);
            }
            return;
        }
        int[] addresses = buffers.get().reserveAddresses(runs.getRowCount());
        list.computeAddresses(runs, 0, distance, visibleCounts, RingStore.NULL_ADDRESS, addresses);
        gatherValues(addresses, runs.getRowCount(), target);
        for (int lane = 0; distance < runs.getMaxLength() && lane < store.getLanes().length; lane++) {
            runs.copyWithinRuns(values.getLane(lane), distance, target.getLane(lane));
        }
    }

    /**
     * Replaces {@code target} by consecutive values of each run's key, from the one {@code distances[run]} before the run.
     *
     * @param rowEnds has, at the last row of each run, the index in {@code target} at which the values of that run end
     */
    public void loadRanges(
            KeyRuns runs,
            RingList list,
            ValueArray values,
            int[] distances,
            int[] rowEnds,
            Object frame,
            ValueArray target) {
        int totalCount = rowEnds[runs.getRowCount() - 1];
        target.reset(totalCount, isWide());
        RunCursor cursor = createCursor(runs, list, values, frame);
        Buffers borrowed = buffers.get();
        borrowed.runIndexes = IntArrays.grow(borrowed.runIndexes, runs.getCount(), 0);
        int[] copiedRuns = borrowed.runIndexes;
        int copiedCount = 0;
        if (Runs.areLong(runs.getCount(), totalCount)) {
            prefetchValues(runs, list, distances, Integer.MAX_VALUE, frame);
            for (; copiedCount < runs.getCount(); copiedCount++) {
                copiedRuns[copiedCount] = copiedCount;
            }
        } else {
            int[] addresses = borrowed.reserveAddresses(totalCount);
            for (int run = 0, index = 0; run < runs.getCount(); run++) {
                int end = rowEnds[runs.getEnd(run) - 1];
                cursor.seekRun(run);
                int address = cursor.findAdjacentValues(runs.getStart(run) - distances[run], end - index);
                if (address >= 0) {
                    RingList.listAddresses(address, addresses, index, end);
                } else if (end > index) {
                    Arrays.fill(addresses, index, end, RingStore.NULL_ADDRESS);
                    copiedRuns[copiedCount++] = run;
                }
                index = end;
            }
            gatherValues(addresses, totalCount, target);
        }
        for (int i = 0; i < copiedCount; i++) {
            int run = copiedRuns[i];
            int index = run == 0 ? 0 : rowEnds[runs.getStart(run) - 1];
            cursor.seekRun(run);
            cursor.copyValues(
                    runs.getStart(run) - distances[run], rowEnds[runs.getEnd(run) - 1] - index, target, index);
        }
    }

    /** Replaces {@code target} by as many of the last values of each key of {@code runs} as its run has rows. */
    void loadLastValues(KeyRuns runs, RingList list, ValueArray target) {
        target.reset(runs.getRowCount(), isWide());
        if (runs.areLong() || exceedsRings(runs, list)) {
            RunCursor cursor = createCursor(runs, list, target, null);
            for (int run = 0; run < runs.getCount(); run++) {
                cursor.seekRun(run);
                int length = runs.getLength(run);
                cursor.copyValues(runs.getStart(run) - length, length, target, runs.getStart(run));
            }
            return;
        }
        int[] addresses = buffers.get().reserveAddresses(runs.getRowCount());
        list.computeAddresses(runs, 1, 0, list.ringSizes, RingStore.NULL_ADDRESS, addresses);
        gatherValues(addresses, runs.getRowCount(), target);
    }

    /** Loads about as many values as each run has rows into the cache, from the last {@code counts[run]} or {@code maxCount}. */
    public void prefetchValues(KeyRuns runs, RingList list, int[] counts, int maxCount, Object frame) {
        RingLane lane = store.getLanes()[0];
        int lineWords = lane.getWordsPerCacheLine();
        int maxLineCount = runs.areLong() ? MAX_PREFETCHED_LINES : 1;
        int reader = findReader(frame);
        Buffers borrowed = buffers.get();
        int[] addresses = borrowed.reserveAddresses(runs.getCount() * maxLineCount);
        int addressCount = 0;
        for (int run = 0; run < runs.getCount(); run++) {
            int distance = Math.min(counts[run], maxCount);
            int sealedDistance = distance - list.ringSizes[run];
            addresses[addressCount++] = sealedDistance > 0
                    ? Objects.requireNonNull(sealedRows).guessAddress(runs.getKeyId(run), reader, sealedDistance)
                    : list.getAddress(run, distance);
            if (maxLineCount > 1 && sealedDistance <= 0) {
                int count = Math.min(Math.min(runs.getLength(run), distance), (maxLineCount - 1) * lineWords);
                for (int offset = count - 1; offset > 0; offset -= lineWords) {
                    addresses[addressCount++] = list.getAddress(run, distance - offset);
                }
            }
        }
        prefetchAddresses(addresses, addressCount);
    }

    /** Frees the pages that growth has emptied. It must not be called during a block. */
    public void finishStep() {
        IntList slotFields = IntArrayList.of(field);
        if (sealedRows != null) {
            slotFields.addAll(sealedRows.listReaders());
            sealedRows.finishStep();
        }
        store.releasePages(records, slotFields);
    }

    /** Frees this history's part of the key records, after which it must not be used. */
    public void releaseFields() {
        records.releaseField(field);
        if (sealedRows != null) {
            sealedRows.releaseFields();
        }
    }

    public void closeLog() {
        if (sealedRows != null) {
            sealedRows.closeLog();
        }
    }

    /** Returns the memory outside the state store. */
    public long getOwnedBytes() {
        return store.getRetainedBytes() + (sealedRows == null ? 0 : sealedRows.getDirectoryBytes());
    }

    /** Returns null until a row has been sealed. */
    public @Nullable StateLog getLog() {
        return sealedRows == null ? null : sealedRows.getLog();
    }

    public long getLogBytes() {
        StateLog log = getLog();
        return log == null ? 0 : log.getLiveBytes();
    }

    boolean sealsRows() {
        return sealedRows != null;
    }

    SealedRows getSealedRows() {
        return Objects.requireNonNull(sealedRows);
    }

    /** Is {@link SealedRows#attachChunks}, and keeps the key's present rows after those. */
    void prependChunks(int keyId, int rowCount, StateLog source, LongList locations) {
        if (getSealedRows().getRowCount(keyId) == 0) {
            getSealedRows().attachChunks(keyId, rowCount, source, locations);
            return;
        }
        // The writer's ring was longer than this one, so its restored rows have been sealed in part.
        KeyRuns run = new KeyRuns();
        run.reset(1);
        run.addRun(keyId, getSize(keyId));
        RingList list = new RingList();
        ValueArray values = new ValueArray();
        loadRings(run, list);
        loadLastValues(run, list, values);
        trimKey(keyId, 0);
        getSealedRows().attachChunks(keyId, rowCount, source, locations);
        loadRings(run, list);
        appendRuns(run, list, values, null);
    }

    private boolean exceedsRings(KeyRuns runs, RingList list) {
        return sealedRows != null
                && IntStream.range(0, runs.getCount()).anyMatch(run -> runs.getLength(run) > list.ringSizes[run]);
    }

    private int findReader(@Nullable Object frame) {
        return frame == null || sealedRows == null ? SealedRows.SHARED_READER : sealedRows.getReader(frame);
    }

    /** Computes how many rows of each run are stored, and how many earlier ones are kept. */
    private void countRetainedRows(KeyRuns runs, RingList list, int @Nullable [] rangeSizes, Buffers target) {
        int runCount = runs.getCount();
        int[] storedCounts = IntArrays.grow(target.storedCounts, runCount + KeyRuns.PADDING, 0);
        int[] keptCounts = IntArrays.grow(target.keptCounts, runCount + KeyRuns.PADDING, 0);
        int[] lengths = runs.getLengths();
        int[] sizes = list.sizes;
        int rowLimit = retention.hasRange() && rangeSizes == null ? Integer.MAX_VALUE : retention.rowLimit();
        // No history exceeds its own limit.
        int[] limits = rangeSizes == null ? sizes : rangeSizes;
        for (int run = 0; run < runCount; run++) {
            int limit = Math.max(rowLimit, limits[run]);
            int storedCount = Math.min(lengths[run], limit);
            storedCounts[run] = storedCount;
            keptCounts[run] = Math.min(sizes[run], limit - storedCount);
        }
        target.storedCounts = storedCounts;
        target.keptCounts = keptCounts;
    }

    /** Trims and extends the sealed rows, and reduces the counts to the rows of the rings. */
    private void sealRows(SealedRows sealed, KeyRuns runs, RingList list, ValueArray values, Buffers counts) {
        RunCursor cursor = createCursor(runs, list, values, null);
        for (int run = 0; run < runs.getCount(); run++) {
            int keptCount = Math.min(counts.keptCounts[run], list.ringSizes[run]);
            if (list.sizes[run] > list.ringSizes[run]) {
                sealed.trimKey(runs.getKeyId(run), counts.keptCounts[run] - keptCount);
            }
            int size = keptCount + counts.storedCounts[run];
            for (; size > maxCapacity; size -= CHUNK_ROWS) {
                cursor.seekRun(run);
                sealed.sealChunk(runs.getKeyId(run), cursor, runs.getEnd(run) - size);
            }
            counts.storedCounts[run] = Math.min(counts.storedCounts[run], size);
            counts.keptCounts[run] = size - counts.storedCounts[run];
        }
    }

    private void growRings(int runCount, RingList list, Buffers counts) {
        int[] growingRuns = IntArrays.grow(counts.runIndexes, runCount, 0);
        counts.runIndexes = growingRuns;
        int growingCount = list.listGrowingRuns(runCount, counts.keptCounts, counts.storedCounts, growingRuns);
        int[] addresses = counts.reserveAddresses(2 * growingCount);
        for (int i = 0; i < growingCount; i++) {
            int run = growingRuns[i];
            addresses[2 * i] = list.firstAddresses[run];
            addresses[2 * i + 1] =
                    store.allocateSlot(chooseCapacity(counts.keptCounts[run] + counts.storedCounts[run]));
        }
        prefetchAddresses(addresses, 2 * growingCount);
        for (int i = 0; i < growingCount; i++) {
            int run = growingRuns[i];
            int keptCount = counts.keptCounts[run];
            int address = addresses[2 * i + 1];
            int wrappedCount = Math.max(keptCount - list.heads[run], 0);
            if (wrappedCount > 0) {
                store.copyWords(list.getAddress(run, keptCount), address, wrappedCount);
            }
            if (keptCount > wrappedCount) {
                store.copyWords(
                        list.getAddress(run, keptCount - wrappedCount),
                        address + wrappedCount,
                        keptCount - wrappedCount);
            }
            store.freeSlot(list.firstAddresses[run], list.capacities[run]);
            list.setRing(
                    run,
                    Ring.packRing(address, chooseCapacity(keptCount + counts.storedCounts[run]), keptCount, keptCount));
        }
    }

    /** Returns a power of two, or the largest capacity. */
    private int chooseCapacity(int size) {
        return Math.min(
                maxCapacity,
                Math.max(
                        retention.hasRange() ? MIN_RANGE_CAPACITY : MIN_CAPACITY, 2 * Integer.highestOneBit(size - 1)));
    }

    /** Writes the last {@code storedCounts[run]} values of each run before the head of its ring. */
    private void storeValues(KeyRuns runs, RingList list, ValueArray values, int[] storedCounts) {
        RingLane[] lanes = store.getLanes();
        if (!runs.areLong()) {
            int[] addresses = buffers.get().reserveAddresses(runs.getRowCount());
            list.computeAddresses(runs, 1, 0, storedCounts, RingStore.DISCARD_ADDRESS, addresses);
            for (int lane = 0; lane < lanes.length; lane++) {
                lanes[lane].scatterWords(
                        values.getLane(lane),
                        addresses,
                        runs.getRowCount(),
                        buffers.get().reserveCodes(runs.getRowCount()));
            }
            return;
        }
        for (int run = 0; run < runs.getCount(); run++) {
            int count = storedCounts[run];
            int wrappedCount = Math.max(count - list.heads[run], 0);
            int firstRow = runs.getEnd(run) - count;
            for (int lane = 0; lane < lanes.length; lane++) {
                lanes[lane].storeWords(values.getLane(lane), firstRow, list.getAddress(run, count), wrappedCount);
                lanes[lane].storeWords(
                        values.getLane(lane),
                        firstRow + wrappedCount,
                        list.getAddress(run, count - wrappedCount),
                        count - wrappedCount);
            }
        }
    }

    private void gatherValues(int[] addresses, int count, ValueArray target) {
        RingLane[] lanes = store.getLanes();
        for (int lane = 0; lane < lanes.length; lane++) {

            lanes[lane].gatherWords(addresses, count, target.getLane(lane));
        }
    }

    private void prefetchAddresses(int[] addresses, int count) {
        store.getLanes()[0].prefetchWords(addresses, count);
    }
}

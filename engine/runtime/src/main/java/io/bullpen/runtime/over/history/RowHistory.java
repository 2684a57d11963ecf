package io.bullpen.runtime.over.history;

import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.block.ValueBounds;
import io.bullpen.runtime.over.key.OperatorKeys;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The latest values of one column for each key, in a ring per key. A block is admitted, then its frames are computed, and
 * then it is appended. So a ring needs no room for the block, and results can be lazy.
 *
 * <p>A reader of many keys calls {@link #loadRings} and {@link #beginRanges}, sets a range for every ring, and then loads
 * all values at once.
 */
public final class RowHistory {
    private final KeyRings rings;
    private final RingStore store;
    private final int rowLimit;
    private final int maxSize;
    private final Supplier<RingEntries> entryBuffer;
    private final Supplier<Buffers> buffers;
    private ValueBounds bounds = ValueBounds.EMPTY;

    private static final class Buffers {
        int[] nextSizes = {};
        int[] growingRuns = {};
    }

    /**
     * Creates an empty history.
     *
     * @param rowLimit the number of rows that ROWS frames need
     * @param hasRange true if a RANGE frame may need more
     */
    public RowHistory(OperatorKeys keys, int rowLimit, boolean hasRange) {
        this.rowLimit = rowLimit;
        maxSize = hasRange ? Integer.MAX_VALUE : rowLimit;
        rings = new KeyRings(keys.getRecords());
        store = new RingStore(rings, maxSize);
        entryBuffer = keys.getBorrower().bindBuffer(RingEntries.class, RingEntries::new);
        buffers = keys.getBorrower().bindBuffer(Buffers.class, Buffers::new);
    }

    public int getSize(int keyId) {
        return rings.getSize(keyId);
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
        return isWide() ? Long.SIZE + bounds.highWordBits() : bounds.wordBits();
    }

    /** Prepares to append {@code count} values. Afterwards they are wide exactly if this history is. */
    public void admitValues(ValueArray values, int count, ValueBounds valueBounds) {
        bounds = bounds.uniteWith(valueBounds);
        if (values.isWide() && !isWide()) {
            store.addHighWords();
        }
        store.getLanes()[0].reserveBits(bounds.wordBits());
        if (isWide()) {
            values.widenValues(count);
            store.getLanes()[1].reserveBits(bounds.highWordBits());
        }
    }

    /**
     * Appends the rows of {@code runs}, and discards those that no frame needs any longer.
     *
     * @param list the rings of {@code runs}, which are outdated afterwards
     * @param values the admitted values, or null if rows are only counted
     * @param rangeSizes the number of rows that RANGE frames need after each run, or null if that is not known
     */
    public void appendRuns(KeyRuns runs, RingList list, @Nullable ValueArray values, int @Nullable [] rangeSizes) {
        int[] sizes = computeNextSizes(runs, list, rangeSizes);
        if (values == null) {
            for (int run = 0; run < runs.getCount(); run++) {
                rings.setCursor(runs.getKeyId(run), 0, sizes[run]);
            }
        } else if (maxSize > 0) {
            store.growRings(runs, list, sizes, buffers.get().growingRuns);
            accessRanges(list, advanceHeads(runs, list, sizes), values, RingLane::storeEntries);
        }
    }

    /** Discards all but the last {@code retainedCount} rows of a key. */
    public void trimKey(int keyId, int retainedCount) {
        rings.setCursor(keyId, rings.getHead(keyId), Math.min(rings.getSize(keyId), retainedCount));
    }

    /** Returns the low word of a retained value. The key's newest has the {@code distance} 1. */
    public long getWord(int keyId, int distance) {
        return store.getLanes()[0].getWord(rings.getAddress(keyId, distance));
    }

    /** Replaces the rings of {@code target} by those of the keys of {@code runs}. */
    public void loadRings(KeyRuns runs, RingList target) {
        target.loadRings(rings, runs.getKeyIds(), runs.getCount());
    }

    /** Returns a reused object in which the caller must set a range for each ring of {@code list}. */
    public RingEntries beginRanges(RingList list) {
        RingEntries ranges = entryBuffer.get();
        ranges.reserveRanges(list.count);
        return ranges;
    }

    /** Writes the values of {@code ranges} to their indexes in {@code target}, which is wide exactly if this history is. */
    public void loadValues(RingList list, RingEntries ranges, ValueArray target) {
        accessRanges(list, ranges, target, RingLane::loadEntries);
    }

    /** Is {@link #loadValues}, but writes the value of entry i to index i. */
    public void listValues(RingList list, RingEntries ranges, ValueArray target) {
        accessRanges(list, ranges, target, RingLane::listEntries);
    }

    /** Loads the low words of {@code ranges} into the cache. */
    public void prefetchValues(RingList list, RingEntries ranges) {
        ranges.expandRanges(list);
        store.getLanes()[0].prefetchEntries(ranges, 1);
    }

    /** Returns a cursor over {@code runs}, whose rings are {@code list} and whose admitted values are {@code values}. */
    public RunCursor createCursor(KeyRuns runs, RingList list, ValueArray values) {
        RingLane[] lanes = store.getLanes();
        return new RunCursor(runs, values, list, lanes[0], lanes[lanes.length - 1]);
    }

    /** Frees this history's part of the key records, after which it must not be used. */
    public void releaseFields() {
        rings.releaseFields();
    }

    public long getRetainedBytes() {
        long byteCount = 0;
        for (RingLane lane : store.getLanes()) {
            byteCount += lane.getRetainedBytes();
        }
        return byteCount;
    }

    private int[] computeNextSizes(KeyRuns runs, RingList list, int @Nullable [] rangeSizes) {
        Buffers borrowed = buffers.get();
        borrowed.growingRuns = IntArrays.grow(borrowed.growingRuns, runs.getCount(), 0);
        borrowed.nextSizes = IntArrays.grow(borrowed.nextSizes, runs.getCount(), 0);
        for (int run = 0; run < runs.getCount(); run++) {
            int limit = rangeSizes == null ? maxSize : Math.max(rowLimit, rangeSizes[run]);
            borrowed.nextSizes[run] = Math.min(list.sizes[run] + runs.getLength(run), limit);
        }
        return borrowed.nextSizes;
    }

    /** Returns the ranges of {@code list} that the retained rows of {@code runs} get. */
    private RingEntries advanceHeads(KeyRuns runs, RingList list, int[] sizes) {
        RingEntries ranges = beginRanges(list);
        for (int run = 0; run < runs.getCount(); run++) {
            int count = Math.min(runs.getLength(run), sizes[run]);
            int capacity = list.capacities[run];
            rings.setCursor(
                    runs.getKeyId(run), KeyRings.wrapIndex(list.heads[run] - capacity + count, capacity), sizes[run]);
            ranges.setRange(run, 0, count, runs.getEnd(run) - count);
        }
        return ranges;
    }

    private void accessRanges(RingList list, RingEntries ranges, ValueArray values, LaneAccess access) {
        ranges.expandRanges(list);
        access.copyWords(store.getLanes()[0], ranges, values.getWords());
        if (isWide()) {
            access.copyWords(store.getLanes()[1], ranges, values.getLeadingWords());
        }
    }

    @FunctionalInterface
    private interface LaneAccess {
        void copyWords(RingLane lane, RingEntries entries, long[] words);
    }
}

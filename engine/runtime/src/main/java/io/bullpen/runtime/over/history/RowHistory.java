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
 * <p>A key that outgrows its ring gets one at the end of the used addresses. When those reach the end of the lanes, all
 * rings are copied to new lanes, which frees the outgrown ones.
 */
public final class RowHistory {
    private static final int MIN_CAPACITY = 4;
    private static final int RINGS_PER_COPY = 1024;

    private final KeyRings rings;
    private final int rowLimit;
    private final int maxSize;
    private final Supplier<RingSegments> segmentBuffer;
    private final Supplier<Buffers> buffers;
    private RingLane words = new RingLane();
    /** Null until a block is wide. */
    private @Nullable RingLane highWords;

    private ValueBounds bounds = ValueBounds.EMPTY;
    private int usedAddressCount;

    private static final class Buffers {
        /** The size of each run's ring after the append. */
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
        segmentBuffer = keys.getBorrower().bindBuffer(RingSegments.class, RingSegments::new);
buffers = keys.getBorrower().bindBuffer(Buffers.class, Buffers::new);
    }

    public int getSize(int keyId) {
        return rings.getSize(keyId);
    }

    public boolean isWide() {
        return highWords != null;
    }

    /** Returns a b such that each integer so far is in {@code [-2^b, 2^b)}. */
    public int getMagnitudeBits() {
        return highWords != null ? Long.SIZE + bounds.highWordBits() : bounds.wordBits();
    }

    /** Returns the bounds of all values so far. */
    public ValueBounds getBounds() {
return bounds;
    }

    /** Prepares to append {@code count} values. Afterwards they are wide exactly if this history is. */
    public void admitValues(ValueArray values, int count, ValueBounds valueBounds) {
bounds = bounds.uniteWith(valueBounds);
        if (values.isWide() && highWords == null) {
            highWords = words.deriveHighWords();
        }
        words.reserveBits(bounds.wordBits());
        if (highWords != null) {
            values.widenValues(count);
            highWords.reserveBits(bounds.highWordBits());
        }
    }

    /**
     * Appends the rows of {@code runs}, and discards those that no frame needs any longer.
     *
     * @param values the admitted values, or null if rows are only counted
     * @param rangeSizes the number of rows that RANGE frames need after each run, or null if that is not known
     */
    public void appendRuns(KeyRuns runs, @Nullable ValueArray values, int @Nullable [] rangeSizes) {
        if (values == null) {
            for (int run = 0; run < runs.getCount(); run++) {
                rings.setCursor(runs.getKeyId(run), 0, computeNextSize(runs, run, rangeSizes));
            }
        } else if (maxSize > 0) {
            growRings(runs, rangeSizes);
RingSegments segments = advanceHeads(runs);
segments.expandEntries();
            words.storeEntries(segments, values.getWords());
            if (highWords != null) {
                highWords.storeEntries(segments, values.getLeadingWords());
            }
        }
    }

    /** Discards all but the last {@code retainedCount} rows of a key. */
    public void trimKey(int keyId, int retainedCount) {
        rings.setCursor(keyId, rings.getHead(keyId), Math.min(rings.getSize(keyId), retainedCount));
    }

    /** Returns the low word of a retained value. The key's newest has the {@code distance} 1. */
    public long getWord(int keyId, int distance) {
        return words.getWord(rings.getAddress(keyId, distance));
    }

    /** Returns an empty list for up to {@code requestCount} calls of {@link #requestValues}. It replaces the last one. */
    public RingSegments beginRequests(int requestCount) {
        RingSegments segments = segmentBuffer.get();
        segments.reset(requestCount);
        return segments;
    }

    /** Requests {@code count} values of a key, from the one at {@code distance} onward, for the indexes from {@code index}. */
    public void requestValues(int keyId, int distance, int count, int index, RingSegments requests) {
        rings.addSegments(keyId, distance, count, index, requests);
    }

    /** Writes the requested values to {@code target}, which is wide exactly if this history is. */
    public void loadValues(RingSegments requests, ValueArray target) {
        requests.expandEntries();
words.loadEntries(requests, target.getWords());
        if (highWords != null) {
            highWords.loadEntries(requests, target.getLeadingWords());
        }
    }

    /** Replaces the values of {@code target} by the requested ones, in order and regardless of their indexes. */
    public void listValues(RingSegments requests, ValueArray target) {
        requests.expandEntries();
        target.reset(requests.getEntryCount(), isWide());
        words.listEntries(requests, target.getWords());
        if (highWords != null) {
            highWords.listEntries(requests, target.getLeadingWords());
        }
    }

    /** Loads the requested values into the cache. */
    public void prefetchValues(RingSegments requests) {
        requests.expandEntries();
words.prefetchEntries(requests);
    }

    /** Returns a cursor that is valid until the next append. {@code values} has the admitted values of {@code runs}. */
    public RunCursor createCursor(KeyRuns runs, ValueArray values) {
        return new RunCursor(runs, values, rings, words, highWords != null ? highWords : words);
    }

    /** Frees this history's part of the key records, after which it must not be used. */
    public void releaseFields() {
        rings.releaseFields();
    }

    public long getRetainedBytes() {
        return words.getRetainedBytes() + (highWords != null ? highWords.getRetainedBytes() : 0);
    }



    /** Returns the segments that the retained rows of {@code runs} get. */
    private RingSegments advanceHeads(KeyRuns runs) {
        RingSegments segments = beginRequests(runs.getCount());
        int[] nextSizes = buffers.get().nextSizes;
        for (int run = 0; run < runs.getCount(); run++) {
            int keyId = runs.getKeyId(run);
            int size = nextSizes[run];
            int count = Math.min(runs.getLength(run), size);
            rings.addSegments(keyId, 0, count, runs.getEnd(run) - count, segments);
            rings.advanceHead(keyId, count, size);
        }
        return segments;
    }

    /** Fills {@code borrowed}, and returns the number of runs whose rings are too small. */
    private int listGrowingRuns(KeyRuns runs, int @Nullable [] rangeSizes, Buffers borrowed) {
        borrowed.nextSizes = IntArrays.grow(borrowed.nextSizes, runs.getCount(), 0);
        borrowed.growingRuns = IntArrays.grow(borrowed.growingRuns, runs.getCount(), 0);
        int growingCount = 0;
        for (int run = 0; run < runs.getCount(); run++) {
            int capacity = rings.getCapacity(runs.getKeyId(run));
            int size = computeNextSize(runs, run, rangeSizes);
            borrowed.nextSizes[run] = size;
            borrowed.growingRuns[growingCount] = run;
            growingCount += (capacity - size) >>> 31;
        }
        return growingCount;
    }

    private int computeNextSize(KeyRuns runs, int run, int @Nullable [] rangeSizes) {
        int limit = rangeSizes == null ? maxSize : Math.max(rowLimit, rangeSizes[run]);
        return Math.min(rings.getSize(runs.getKeyId(run)) + runs.getLength(run), limit);
    }

    private void growRings(KeyRuns runs, int @Nullable [] rangeSizes) {
        Buffers borrowed = buffers.get();
        int growingCount = listGrowingRuns(runs, rangeSizes, borrowed);
        long addressCount = 0;
        for (int i = 0; i < growingCount; i++) {
            addressCount += roundCapacity(borrowed.nextSizes[borrowed.growingRuns[i]]);
        }
        if (addressCount > words.getLength() - usedAddressCount) {
            compactRings(addressCount);
        }
        RingSegments segments = beginRequests(growingCount);
        for (int i = 0; i < growingCount; i++) {
            int run = borrowed.growingRuns[i];
            moveRing(runs.getKeyId(run), roundCapacity(borrowed.nextSizes[run]), segments);
        }
        copySegments(segments, words, highWords);
    }

    /** Copies all rings to new lanes, in which more than {@code freeAddressCount} addresses remain. */
    private void compactRings(long freeAddressCount) {
        int keyCount = rings.getKeyCount();
        long requiredCount = freeAddressCount;
        for (int keyId = 0; keyId < keyCount; keyId++) {
            requiredCount += chooseCompactCapacity(keyId);
        }
        int length = Math.toIntExact(requiredCount + requiredCount / 2 + keyCount);
        RingLane newWords = words.createEmptyCopy(length);
        RingLane newHighWords = highWords != null ? highWords.createEmptyCopy(length) : null;
        usedAddressCount = 0;
        for (int firstKeyId = 0; firstKeyId < keyCount; firstKeyId += RINGS_PER_COPY) {
            RingSegments segments = beginRequests(RINGS_PER_COPY);
            for (int keyId = firstKeyId; keyId < Math.min(firstKeyId + RINGS_PER_COPY, keyCount); keyId++) {
                moveRing(keyId, chooseCompactCapacity(keyId), segments);
            }
            copySegments(segments, newWords, newHighWords);
        }
        words = newWords;
        highWords = newHighWords;
    }

    private int chooseCompactCapacity(int keyId) {
        int size = rings.getSize(keyId);
        return size == 0 ? 0 : Math.min(rings.getCapacity(keyId), roundCapacity(size + size / 2));
    }

    /** Allocates a new ring for a key, and adds the segments that must be copied to it. */
    private void moveRing(int keyId, int capacity, RingSegments segments) {
        int size = rings.getSize(keyId);
        rings.addSegments(keyId, size, size, usedAddressCount, segments);
        rings.setExtent(keyId, usedAddressCount, capacity);
        rings.setCursor(keyId, KeyRings.wrapIndex(size - capacity, capacity), size);
        usedAddressCount += capacity;
    }

    private void copySegments(RingSegments segments, RingLane targetWords, @Nullable RingLane targetHighWords) {
        words.copySegments(segments, targetWords);
        if (highWords != null && targetHighWords != null) {
            highWords.copySegments(segments, targetHighWords);
        }
    }

    /** Returns the capacity for {@code size} values: a power of two, or the largest size. */
    private int roundCapacity(int size) {
        return Math.min(maxSize, Math.max(MIN_CAPACITY, Math.multiplyExact(Integer.highestOneBit(size - 1), 2)));
    }
}

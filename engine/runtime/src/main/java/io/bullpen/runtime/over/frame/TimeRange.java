package io.bullpen.runtime.over.frame;

import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.over.history.ArgumentValues;
import io.bullpen.runtime.over.history.RingEntries;
import io.bullpen.runtime.over.history.RingList;
import io.bullpen.runtime.over.history.RunCursor;
import io.bullpen.runtime.over.key.KeyRecords;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.function.Supplier;

/** The sizes of the RANGE frames of one length in the current block, without the peers that follow each row. */
public final class TimeRange {
    private static final int MAX_PREFETCHED_COUNT = 64;

    private final long precedingNanos;
    private final ArgumentValues times;
    private final KeyRecords records;
    /** The size of each key's last frame, where the search resumes. It is 0 after a restore. */
    private final int lastSizeField;

    private final Supplier<Buffers> buffers;
    private int maxSize = 1;

    private static final class Buffers {
        int[] sizes = {};
        int[] previousSizes = {};
        int[] lastSizes = {};
    }

    TimeRange(long precedingNanos, ArgumentValues times) {
        this.precedingNanos = precedingNanos;
        this.times = times;
        records = times.getKeys().getRecords();
        lastSizeField = records.allocateField();
        buffers = times.getKeys().getBorrower().bindBuffer(Buffers.class, Buffers::new);
    }

    /** Returns the size of the last frame of each run. */
    public int[] getLastSizes() {
        return buffers.get().lastSizes;
    }

    /** Returns the size of the frame before each run. */
    int[] getPreviousSizes() {
        return buffers.get().previousSizes;
    }

    /** Returns the size of the frame of each row. */
    int[] getSizes() {
        return buffers.get().sizes;
    }

    /** Returns the size of the largest frame so far. */
    int getMaxSize() {
        return maxSize;
    }

    void clearKey(int keyId) {
        records.setField(keyId, lastSizeField, 0);
    }

    void computeSizes() {
        KeyRuns runs = times.getKeys().getRuns();
        Buffers borrowed = buffers.get();
        borrowed.sizes = IntArrays.grow(borrowed.sizes, runs.getRowCount(), 0);
        borrowed.previousSizes = IntArrays.grow(borrowed.previousSizes, runs.getCount(), 0);
        borrowed.lastSizes = IntArrays.grow(borrowed.lastSizes, runs.getCount(), 0);
        loadPreviousSizes(runs, borrowed.previousSizes);
        RunCursor cursor = times.getHistory().createCursor(runs, times.getBlockRings(), times.getBlock());
        long[] blockTimes = times.getBlock().getWords();
        int[] sizes = borrowed.sizes;
        for (int run = 0; run < runs.getCount(); run++) {
            cursor.seekRun(run);
            int start = runs.getStart(run) - borrowed.previousSizes[run];
            int end = runs.getEnd(run);
            maxSize = Math.max(maxSize, end - start);
            // Each iteration advances either the start or the row, without a branch, because they alternate at random.
            for (int row = runs.getStart(run); row < end; ) {
                long elapsedNanos = blockTimes[row] - cursor.getWord(start);
                int expiredBit = (int) (((precedingNanos - elapsedNanos) | elapsedNanos) >>> 63);
                sizes[row] = row + 1 - start;
                start += expiredBit;
                row += 1 - expiredBit;
            }
            borrowed.lastSizes[run] = end - start;
            records.setField(runs.getKeyId(run), lastSizeField, end - start);
        }
    }

    /** Also loads the times that will probably leave those frames into the cache. The hardware prefetches longer ranges. */
    private void loadPreviousSizes(KeyRuns runs, int[] previousSizes) {
        RingList rings = times.getBlockRings();
        RingEntries ranges = times.getHistory().beginRanges(rings);
        for (int run = 0; run < runs.getCount(); run++) {
            int lastSize = (int) records.getField(runs.getKeyId(run), lastSizeField);
            int size = lastSize > 0 ? lastSize : rings.getSizes()[run];
            previousSizes[run] = size;
            ranges.setRange(run, size, Math.min(size, Math.min(runs.getLength(run) + 1, MAX_PREFETCHED_COUNT)), 0);
        }
        times.getHistory().prefetchValues(rings, ranges);
    }
}

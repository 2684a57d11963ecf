package io.bullpen.runtime.over.frame;

import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.history.ArgumentValues;
import io.bullpen.runtime.over.history.RingList;
import io.bullpen.runtime.over.history.RunCursor;
import io.bullpen.runtime.over.key.KeyRecords;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The sizes of the RANGE frames of one length in the current block, without the peers that follow each row. */
public final class RangeFrameSizes {

    private static final int MIN_LONG_RUN_LENGTH = 16;
    private static final int MAX_COPIED_COUNT = 64;

    /** The number of times that {@link #searchLongRun} compares with each row. */
    private static final int LOOKAHEAD_COUNT = 4;

    private final long precedingNanos;

    /** If not null, the rows are results of these windows, and distances are those between their starts. */
    private final @Nullable WindowGrid windows;

    private final ArgumentValues times;
    private final KeyRecords records;
    /** The size of each key's last frame, where the search resumes.  It can be 0 after a restore. */
    private final int lastSizeField;

    private final Supplier<Buffers> buffers;
    private int maxSize = 1;

    private static final class Buffers {
        int[] sizes = {};
        int[] previousSizes = {};
        int[] lastSizes = {};
        final ValueArray leavingTimes = new ValueArray();
    }

    RangeFrameSizes(long precedingNanos, @Nullable WindowGrid windows, ArgumentValues times) {
        this.windows = windows;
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

    /** Returns the size of a key's last frame, or 0 if it is unknown. */
    public int getLastSize(int keyId) {
        return (int) records.getField(keyId, lastSizeField);
    }

    public void setLastSize(int keyId, int size) {
        records.setField(keyId, lastSizeField, size);
        maxSize = Math.max(maxSize, size);
    }

    void computeSizes() {
        KeyRuns runs = times.getKeys().getRuns();
        Buffers borrowed = buffers.get();
        borrowed.sizes = IntArrays.grow(borrowed.sizes, runs.getRowCount(), 0);
        borrowed.previousSizes = IntArrays.grow(borrowed.previousSizes, runs.getCount(), 0);
        borrowed.lastSizes = IntArrays.grow(borrowed.lastSizes, runs.getCount(), 0);
        loadPreviousSizes(runs, borrowed.previousSizes);
        RunCursor cursor = times.getHistory().createCursor(runs, times.getBlockRings(), times.getBlock(), this);
        long[] blockTimes = times.getBlock().getWords();
        int[] sizes = borrowed.sizes;
        for (int run = 0; run < runs.getCount(); run++) {
            cursor.seekRun(run);
            int start = runs.getStart(run) - borrowed.previousSizes[run];
            int end = runs.getEnd(run);
            maxSize = Math.max(maxSize, end - start);
            if (windows != null) {
                searchWindowStarts(windows, cursor, start, runs.getStart(run), end, sizes);
            } else if (runs.getLength(run) >= MIN_LONG_RUN_LENGTH
                    && hasSmallSpan(cursor.getWord(start), blockTimes[end - 1])) {
                searchLongRun(copyLeavingTimes(cursor, start, end), start, runs.getStart(run), end, blockTimes, sizes);
            } else {
                searchShortRun(cursor, start, runs.getStart(run), end, blockTimes, sizes);
            }
            borrowed.lastSizes[run] = sizes[end - 1];
            records.setField(runs.getKeyId(run), lastSizeField, sizes[end - 1]);
        }
    }

    private void searchWindowStarts(
            WindowGrid grid, RunCursor cursor, int firstStart, int firstRow, int endRow, int[] sizes) {
        int start = firstStart;
        for (int row = firstRow; row < endRow; row++) {
            long startNanos = grid.findResultStartNanos(cursor.getWord(row));
            while (Long.compareUnsigned(startNanos - grid.findResultStartNanos(cursor.getWord(start)), precedingNanos)
                    > 0) {
                start++;
            }
            sizes[row] = row + 1 - start;
        }
    }

    /** Each iteration advances either the start or the row, without a branch, because they alternate at random. */
    private void searchShortRun(
            RunCursor cursor, int firstStart, int firstRow, int endRow, long[] blockTimes, int[] sizes) {
        int start = firstStart;
        for (int row = firstRow; row < endRow; ) {
            long elapsedNanos = blockTimes[row] - cursor.getWord(start);
            int expiredBit = (int) (((precedingNanos - elapsedNanos) | elapsedNanos) >>> 63);
            sizes[row] = row + 1 - start;
            start += expiredBit;
            row += 1 - expiredBit;
        }
    }

    /** Returns true if no difference of two times in {@code [firstTime, lastTime]}, plus {@code precedingNanos}, overflows. */
    private boolean hasSmallSpan(long firstTime, long lastTime) {
        long spanNanos = lastTime - firstTime;
        return (spanNanos | (spanNanos + precedingNanos)) >= 0;
    }

    /** Returns the times from the position {@code start} that leave a frame of the run, and at least {@link #LOOKAHEAD_COUNT} that stay. */
    private long[] copyLeavingTimes(RunCursor cursor, int start, int endRow) {
        long lastTime = cursor.getWord(endRow - 1);
        ValueArray leavingTimes = buffers.get().leavingTimes;
        int count = 0;
        do {
            int addedCount = Math.min(Math.clamp(count, MIN_LONG_RUN_LENGTH, MAX_COPIED_COUNT), endRow - start - count);
            leavingTimes.reserveWords(count + addedCount + LOOKAHEAD_COUNT);
            cursor.copyValues(start + count, addedCount, leavingTimes, count);
            count += addedCount;
        } while (lastTime - leavingTimes.getWords()[count - 1] > precedingNanos);
        Arrays.fill(leavingTimes.getWords(), count, count + LOOKAHEAD_COUNT, lastTime);
        return leavingTimes.getWords();
    }

    /** A row waits for one group of independent loads, where {@link #searchShortRun} has two dependent ones on average. */
    private void searchLongRun(
            long[] leavingTimes, int firstStart, int firstRow, int endRow, long[] blockTimes, int[] sizes) {
        int expiredCount = 0;
        for (int row = firstRow; row < endRow; row++) {
            long startTime = blockTimes[row] - precedingNanos;
            while (leavingTimes[expiredCount + LOOKAHEAD_COUNT - 1] - startTime < 0) {
                expiredCount += LOOKAHEAD_COUNT;
            }
            expiredCount += (int) (((leavingTimes[expiredCount] - startTime) >>> 63)
                    + ((leavingTimes[expiredCount + 1] - startTime) >>> 63)
                    + ((leavingTimes[expiredCount + 2] - startTime) >>> 63));
            sizes[row] = row + 1 - firstStart - expiredCount;
        }
    }

    /** Also loads the times that will probably leave those frames into the cache.  */
    private void loadPreviousSizes(KeyRuns runs, int[] previousSizes) {
        RingList rings = times.getBlockRings();

        for (int run = 0; run < runs.getCount(); run++) {
            int lastSize = getLastSize(runs.getKeyId(run));
            previousSizes[run] = lastSize > 0 ? lastSize : rings.getSizes()[run];
        }
        times.getHistory().prefetchValues(runs, rings, previousSizes, Integer.MAX_VALUE, this);
    }
}

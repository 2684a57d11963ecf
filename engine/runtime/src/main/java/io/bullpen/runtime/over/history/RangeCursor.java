package io.bullpen.runtime.over.history;

import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.over.block.RowSelection;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.state.Memory;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A RANGE frame, without the peers that follow each row. Any number of rows can leave it at one row. */
public final class RangeCursor extends FrameCursor {
    /** The number of leaving times with which {@link #mergeTimes} compares each row. */
    private static final int LOOKAHEAD_COUNT = 4;

    private final long precedingNanos;

    /** If not null, the rows are results of these windows, and distances are those between their starts. */
    private final @Nullable WindowGrid windows;

    private final boolean findsFirstRows;
    private final Supplier<ValueArray> times;

    public RangeCursor(Source source, Frame frame, boolean findsFirstRows) {
        super(source);
        this.findsFirstRows = findsFirstRows;
        Frame.StartRange startRange = frame.startRange();
        precedingNanos = startRange == null ? frame.preceding() : startRange.precedingNanos();
        windows = startRange == null ? null : new WindowGrid(startRange.window());
        times = getRows().bindValues(PhysicalOperator.TIME);
    }

    @Override
    public int getMaxSize() {
        return history.getMaxRowCount();
    }

    @Override
    public int[] getLeavingEnds() {
        return advanceFrames().leavingEnds;
    }

    @Override
    public void computeSizes(long[] sizes) {
        Frames frames = advanceFrames();
        RowSelection selection = getRows().readSelection();
        int[] runsByRow = selection.getRunsByRow();
        int[] starts = selection.getStarts();
        int[] ends = frames.leavingEnds;
        for (int row = 0; row < selection.getRowCount(); row++) {
            int start = starts[runsByRow[row]];
            int leftCount = ends[row] - (start == 0 ? 0 : ends[start - 1]);
            sizes[row] = getSize(frames.previousSlots[runsByRow[row]]) + (row + 1L - start) - leftCount;
        }
    }

    @Override
    int getRowLimit() {
        return Integer.MAX_VALUE;
    }

    @Override
    void slideFrames(RowSelection selection, Frames frames, Walk walk) {
        int runCount = selection.getRunCount();
        frames.leavingEnds = IntArrays.grow(frames.leavingEnds, selection.getRowCount(), 0);
        frames.firstRows = LongArrays.grow(frames.firstRows, findsFirstRows ? selection.getRowCount() : 0, 0);
        System.arraycopy(RowMask.listAllRows(), 0, walk.runs, 0, runCount);
        loadFirstChunks(selection, walk, runCount);
        prefetchFirstRows(walk, runCount);
        long[] rowTimes = times.get().getWords();
        int[] starts = selection.getStarts();
        int leavingCount = 0;
        for (int run = 0; run < runCount; run++) {
            int start = starts[run];
            int end = starts[run + 1];
            int first = leavingCount;
            leavingCount = listLeavingRows(selection, frames, walk, run, findFrameStart(rowTimes[end - 1]), first);
            if (end - start > 1) {
                mergeTimes(rowTimes, start, end - 1, walk.times, first, leavingCount, frames.leavingEnds);
            }
            frames.leavingEnds[end - 1] = leavingCount;
            for (int row = start; findsFirstRows && row < end; row++) {
                frames.firstRows[row] = frames.leavingRows[frames.leavingEnds[row]];
            }
            walk.slots[run] = toSlot(
                    getSize(walk.slots[run]) + (end - start) - (leavingCount - first),
                    walk.chunkPositions[run] + Long.numberOfTrailingZeros(walk.remainingBits[run]));
        }
    }

    private static void prefetchFirstRows(Walk walk, int runCount) {
        long bits = 0;
        for (int run = 0; run < runCount; run++) {
            int index = Long.numberOfTrailingZeros(walk.remainingBits[run]) % Long.SIZE;
            bits += Memory.getByte((walk.chunkRows[run] & RowFormats.ADDRESS_MASK) + (long) index * walk.rowSizes[run]);
        }
        Memory.consumeBits(bits);
    }

    /** Appends the rows before {@code startNanos}, and returns their end. The element at that end is the first row that stays. */
    private int listLeavingRows(RowSelection selection, Frames frames, Walk walk, int run, long startNanos, int first) {
        RowFormats formats = history.getFormats();
        int count = first;
        long bits = walk.remainingBits[run];
        while (true) {
            if (bits == 0) {
                bits = enterNextChunk(walk, run, selection.getTileRuns()[run]);
            }
            int capacity = count + ChunkLog.CHUNK_ROWS + LOOKAHEAD_COUNT;
            if (capacity > Math.min(frames.leavingRows.length, walk.times.length)) {
                frames.leavingRows = LongArrays.grow(frames.leavingRows, capacity);
                walk.times = LongArrays.grow(walk.times, frames.leavingRows.length);
            }
            long[] leavingRows = frames.leavingRows;
            long[] leavingTimes = walk.times;
            long firstRow = walk.chunkRows[run];
            long rowSize = walk.rowSizes[run];
            for (; bits != 0; bits &= bits - 1) {
                long row = firstRow + Long.numberOfTrailingZeros(bits) * rowSize;
                long timeNanos = toFrameTime(formats.readFirstWord(row));
                leavingRows[count] = row;
                if (timeNanos >= startNanos) {
                    walk.remainingBits[run] = bits;
                    return count;
                }
                leavingTimes[count++] = timeNanos;
            }
        }
    }

    /** A row waits for one group of independent loads, and rarely for a branch, although rows enter and leave at random. */
    private void mergeTimes(
            long[] rowTimes, int start, int end, long[] leavingTimes, int first, int leavingEnd, int[] leavingEnds) {
        Arrays.fill(leavingTimes, leavingEnd, leavingEnd + LOOKAHEAD_COUNT, Long.MAX_VALUE);
        int count = first;
        for (int row = start; row < end; row++) {
            long startNanos = findFrameStart(rowTimes[row]);
            while (leavingTimes[count + LOOKAHEAD_COUNT - 1] < startNanos) {
                count += LOOKAHEAD_COUNT;
            }
            count += getLessBit(leavingTimes[count], startNanos)
                    + getLessBit(leavingTimes[count + 1], startNanos)
                    + getLessBit(leavingTimes[count + 2], startNanos);
            leavingEnds[row] = count;
        }
    }

    private static int getLessBit(long left, long right) {
        long difference = left - right;
        return (int) ((difference ^ ((left ^ right) & (difference ^ left))) >>> 63);
    }

    private long findFrameStart(long timeNanos) {
        return Retention.subtractRange(toFrameTime(timeNanos), precedingNanos);
    }

    private long toFrameTime(long timeNanos) {
        return windows == null ? timeNanos : windows.findResultStartNanos(timeNanos);
    }
}

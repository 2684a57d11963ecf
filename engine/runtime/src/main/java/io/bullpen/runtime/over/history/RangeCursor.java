package io.bullpen.runtime.over.history;

import static io.bullpen.runtime.MaskKernels.LONGS;
import static io.bullpen.runtime.over.block.RowSelection.BLOCK_RUNS;

import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.over.block.RowSelection;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.state.Memory;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.Supplier;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;

/** A RANGE frame, without the peers that follow each row. Any number of rows can leave it at one row. */
public final class RangeCursor extends FrameCursor {
    /** The number of leaving times with which {@link #mergeTimes} compares each vector of rows, before it tests for more. */
    private static final int LOOKAHEAD_COUNT = LONGS.length() * 3 / 2;

    private final long precedingNanos;

    /** If not null, the rows are results of these windows, and distances are those between their starts. */
    private final @Nullable WindowGrid windows;

    private final boolean findsFirstRows;
    private final Supplier<ValueArray> times;

    /** The slot with the time of the frame's first row. While that stays, the history is not read. */
    private final int timeOffset;

    public RangeCursor(Source source, Frame frame, boolean findsFirstRows) {
        super(source);
        this.findsFirstRows = findsFirstRows;
        Frame.StartRange startRange = frame.startRange();
        precedingNanos = startRange == null ? frame.preceding() : startRange.precedingNanos();
        windows = startRange == null ? null : new WindowGrid(startRange.window());
        times = getRows().bindValues(PhysicalOperator.TIME);
        timeOffset = history.getSlots().openSlot(source.name() + " time");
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
        int[] starts = selection.getStarts();
        int[] ends = frames.leavingEnds;
        if (selection.hasLongRuns()) {
            for (int run = 0; run < selection.getRunCount(); run++) {
                long offset = computeSizeOffset(frames, run, starts[run]);
                for (int row = starts[run]; row < starts[run + 1]; row++) {
                    sizes[row] = offset + row - ends[row];
                }
            }
            return;
        }
        int[] runsByRow = selection.getRunsByRow();
        for (int row = 0; row < selection.getRowCount(); row++) {
            sizes[row] = computeSizeOffset(frames, runsByRow[row], starts[runsByRow[row]]) + row - ends[row];
        }
    }

    @Override
    public void readLeavingValues(int column, ValueArray entering, ValueArray target) {
        readStoredValues(column, target);
    }

    /** Returns {@link #getLeavingEnds}. */
    @Override
    public int[] readStoredValues(int column, ValueArray target) {
        Frames frames = advanceFrames();
        int count = frames.leavingEnds[getRows().readSelection().getRowCount() - 1];
        history.getFormats().readValues(column, frames.leavingRows, count, target);
        return frames.leavingEnds;
    }

    @Override
    int getRowLimit() {
        return Integer.MAX_VALUE;
    }

    @Override
    void slideFrames(RowSelection selection, Frames frames, Walk walk) {
        int rowCount = selection.getRowCount();
        frames.leavingEnds = IntArrays.grow(frames.leavingEnds, rowCount, 0);
        frames.firstRows = LongArrays.grow(frames.firstRows, findsFirstRows ? rowCount : 0, 0);
        long[] rowTimes = times.get().getWords();
        computeFrameStarts(rowTimes, rowCount, walk);
        int[] starts = selection.getStarts();
        int[] ends = frames.leavingEnds;
        int leavingCount = 0;
        int row = 0;
        for (int start = 0; start < selection.getRunCount(); start += BLOCK_RUNS) {
            int count = listSlidingRuns(selection, start, frames, walk, rowTimes);
            loadFirstChunks(walk, count);
            for (int index = 0; index < count; index++) {
                int run = walk.runs[index];
                for (; row < starts[run]; row++) {
                    ends[row] = leavingCount;
                }
                row = starts[run + 1];
                leavingCount = slideRun(frames, walk, index, starts[run], row, leavingCount);
            }
        }
        Arrays.fill(ends, row, rowCount, leavingCount);
    }

    private static long computeSizeOffset(Frames frames, int run, int start) {
        return getSize(frames.previousSlots[run]) + 1L - start + (start == 0 ? 0 : frames.leavingEnds[start - 1]);
    }

    /** Lists the runs of the block at {@code firstRun} from whose frames a row leaves, and stores the slots as if none did. */
    private int listSlidingRuns(RowSelection selection, int firstRun, Frames frames, Walk walk, long[] rowTimes) {
        int endRun = Math.min(firstRun + BLOCK_RUNS, selection.getRunCount());
        int firstReset = frames.resetRuns.size();
        loadSlots(selection, firstRun, endRun, frames);
        Memory.prefetch(frames.slotRecords, firstRun, endRun, timeOffset);
        for (int index = firstReset; index < frames.resetRuns.size(); index++) {
            Memory.putLong(frames.slotRecords[frames.resetRuns.getInt(index)] + timeOffset, Long.MIN_VALUE);
        }
        int[] starts = selection.getStarts();
        int count = 0;
        for (int run = firstRun; run < endRun; run++) {
            long slot = frames.previousSlots[run];
            long record = frames.slotRecords[run];
            long firstNanos =
                    getSize(slot) == 0 ? toFrameTime(rowTimes[starts[run]]) : Memory.getLong(record + timeOffset);
            Memory.putLong(record + slotOffset, toSlot(getSize(slot) + starts[run + 1] - starts[run], getStart(slot)));
            Memory.putLong(record + timeOffset, firstNanos);
            walk.runs[count] = run;
            walk.tileRuns[count] = selection.getTileRuns()[run];
            walk.chunkPositions[count] = getStart(slot);
            count += findsFirstRows ? 1 : getLessBit(firstNanos, walk.frameStarts[starts[run + 1] - 1]);
        }
        return count;
    }

    /** Appends the leaving rows of a run from the index {@code first}, and returns their end. */
    private int slideRun(Frames frames, Walk walk, int index, int start, int end, int first) {
        int leavingEnd = listLeavingRows(frames, walk, index, walk.frameStarts[end - 1], first);
        long record = frames.slotRecords[walk.runs[index]];
        int position = walk.chunkPositions[index] + Long.numberOfTrailingZeros(walk.remainingBits[index]);
        Memory.putLong(
                record + slotOffset,
                toSlot(getSize(Memory.getLong(record + slotOffset)) - (leavingEnd - first), position));
        Memory.putLong(record + timeOffset, walk.times[leavingEnd]);
        if (end - start > 1) {
            Arrays.fill(walk.times, leavingEnd, leavingEnd + LOOKAHEAD_COUNT + 1, Long.MAX_VALUE);
            long[] leftCounts = walk.leftCounts;
            mergeTimes(walk.frameStarts, start, end - 1, walk.times, first, leftCounts);
            int[] leavingEnds = frames.leavingEnds;
            for (int row = start; row < end - 1; row++) {
                leavingEnds[row] = (int) leftCounts[row];
            }
        }
        frames.leavingEnds[end - 1] = leavingEnd;
        for (int row = start; findsFirstRows && row < end; row++) {
            frames.firstRows[row] = frames.leavingRows[frames.leavingEnds[row]];
        }
        return leavingEnd;
    }

    /** Appends the rows before {@code startNanos}, and returns their end. The element at that end is the first row that stays. */
    private int listLeavingRows(Frames frames, Walk walk, int index, long startNanos, int first) {
        RowFormats formats = history.getFormats();
        int count = first;
        long bits = walk.remainingBits[index];
        while (true) {
            if (bits == 0) {
                bits = enterNextChunk(walk, index);
            }
            int capacity = count + ChunkLog.CHUNK_ROWS + LOOKAHEAD_COUNT + 1;
            if (capacity > Math.min(frames.leavingRows.length, walk.times.length)) {
                frames.leavingRows = LongArrays.grow(frames.leavingRows, capacity);
                walk.times = LongArrays.grow(walk.times, frames.leavingRows.length);
            }
            long[] leavingRows = frames.leavingRows;
            long[] leavingTimes = walk.times;
            long firstRow = walk.chunkRows[index];
            long rowSize = walk.rowSizes[index];
            int shift = formats.getFirstShift(firstRow);
            long base = formats.getFirstBase(firstRow);
            for (; bits != 0; bits &= bits - 1, count++) {
                long row = firstRow + Long.numberOfTrailingZeros(bits) * rowSize;
                long timeNanos = toFrameTime(RowFormats.readFirstWord(row, shift, base));
                leavingRows[count] = row;
                leavingTimes[count] = timeNanos;
                if (timeNanos >= startNanos) {
                    walk.remainingBits[index] = bits;
                    return count;
                }
            }
        }
    }

    /** Counts the leaving rows before the frame of each row of a run, for a vector of rows at a time, and so rarely waits for a branch. */
    private static void mergeTimes(
            long[] frameStarts, int start, int end, long[] leavingTimes, int first, long[] counts) {
        LongVector ones = LongVector.broadcast(LONGS, 1);
        int index = first;
        for (int row = start; row < end; row += LONGS.length()) {
            LongVector startTimes = LongVector.fromArray(LONGS, frameStarts, row);
            long lastStart = frameStarts[Math.min(row + LONGS.length(), end) - 1];
            LongVector leftCounts = LongVector.broadcast(LONGS, index);
            do {
                for (int i = 0; i < LOOKAHEAD_COUNT; i++) {
                    leftCounts = leftCounts.add(ones, startTimes.compare(VectorOperators.GT, leavingTimes[index + i]));
                }
                index += LOOKAHEAD_COUNT;
            } while (leavingTimes[index] < lastStart);
            leftCounts.intoArray(counts, row);
            index = (int) counts[Math.min(row + LONGS.length(), end) - 1];
        }
    }

    /** Writes the time at which the frame of each row starts to {@code walk.frameStarts}. */
    private void computeFrameStarts(long[] rowTimes, int rowCount, Walk walk) {
        walk.frameStarts = LongArrays.grow(walk.frameStarts, rowCount + LONGS.length(), 0);
        walk.leftCounts = LongArrays.grow(walk.leftCounts, rowCount + LONGS.length(), 0);
        long[] frameStarts = walk.frameStarts;
        for (int row = 0; windows != null && row < rowCount; row++) {
            frameStarts[row] = windows.findResultStartNanos(rowTimes[row]);
        }
        long[] frameTimes = windows == null ? rowTimes : frameStarts;
        LongVector ranges = LongVector.broadcast(LONGS, precedingNanos);
        LongVector leastTimes = ranges.add(Long.MIN_VALUE);
        for (int row = 0; row < rowCount; row += LONGS.length()) {
            LongVector.fromArray(LONGS, frameTimes, row)
                    .max(leastTimes)
                    .sub(ranges)
                    .intoArray(frameStarts, row);
        }
    }

    private static int getLessBit(long left, long right) {
        long difference = left - right;
        return (int) ((difference ^ ((left ^ right) & (difference ^ left))) >>> 63);
    }

    private long toFrameTime(long timeNanos) {
        return windows == null ? timeNanos : windows.findResultStartNanos(timeNanos);
    }
}

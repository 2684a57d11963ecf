package io.bullpen.runtime.over.frame;

import io.bullpen.plan.expression.Frame;
import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.over.history.ArgumentValues;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Applies the frame and the start time of one call to the runs of the current block. */
public final class FrameBounds {
    private final Frame frame;
    private final boolean unbounded;
    /** The size of a full ROWS frame. */
    private final int rowLimit;

    private final @Nullable RangeFrameSizes range;
    private final @Nullable ExtremeFrame extremeFrame;
    private final ArgumentValues argument;
    private final CallStart start;
    private final Supplier<Frames> frameBuffer;

    /**
     * Creates the bounds of a call of {@code argument}.
     *
     * @param range null unless {@code frame} is a bounded RANGE frame whose rows are retained
     * @param extremeFrame null unless the call reads a deque
     * @param frameBuffer may be shared with other calls, because frames are not used after they have been computed
     */
    public FrameBounds(
            Frame frame,
            @Nullable RangeFrameSizes range,
            @Nullable ExtremeFrame extremeFrame,
            ArgumentValues argument,
            CallStart start,
            Supplier<Frames> frameBuffer) {
        this.frame = frame;
        this.range = range;
        this.extremeFrame = extremeFrame;
        this.argument = argument;
        this.start = start;
        this.frameBuffer = frameBuffer;
        unbounded = frame.preceding() == Frame.UNBOUNDED;
        rowLimit = unbounded || range != null || extremeFrame != null
                ? Integer.MAX_VALUE
                : Math.toIntExact(frame.preceding() + 1);
    }

    public boolean isUnbounded() {
        return unbounded;
    }

    public @Nullable RangeFrameSizes getRange() {
        return range;
    }

    public @Nullable ExtremeFrame getExtremeFrame() {
        return extremeFrame;
    }

    /** Returns an upper bound of the size of any bounded frame so far. */
    public int getMaxSize() {
        return range != null ? range.getMaxSize() : rowLimit;
    }

    /** Returns the number of runs of the block for which {@link #differsFrom} is true, and writes them to {@code target}. */
    public int listDifferingRuns(FrameBounds earlier, int[] target) {
        KeyRuns runs = argument.getKeys().getRuns();
        int runCount = start.hidesRows() ? runs.getCount() : 0;
        if (extremeFrame != null) {
            int count = 0;
            for (int run = 0; run < runCount; run++) {
                target[count] = run;
                count += start.retainsHiddenRows(runs.getKeyId(run)) ? 1 : 0;
            }
            return count;
        }
        int[] visibleCounts = start.getVisibleCounts();
        int[] earlierCounts = earlier.start.getVisibleCounts();
        int[] rangeSizes = range != null ? range.getPreviousSizes() : null;
        int count = 0;
        for (int run = 0; run < runCount; run++) {
            int earlierSize = Math.min(earlierCounts[run], rangeSizes != null ? rangeSizes[run] : rowLimit);
            target[count] = run;
            count += (visibleCounts[run] - earlierSize) >>> 31;
        }
        return count;
    }

    /** Returns true if a run of the block may have other frames than under {@code earlier}, which has an earlier start time. */
    public boolean differsFrom(FrameBounds earlier, KeyRuns runs, int run) {
        return start.hidesRows()
                && (extremeFrame != null
                        ? start.retainsHiddenRows(runs.getKeyId(run))
                        : getPreviousSize(runs, run) != earlier.getPreviousSize(runs, run));
    }

    /** Returns the size of the bounded frame that precedes a run of the block. */
    public int getPreviousSize(KeyRuns runs, int run) {
        return Math.min(
                start.countVisibleRows(runs.getKeyId(run)), range != null ? range.getPreviousSizes()[run] : rowLimit);
    }

    /** Returns the frames of all runs of the block. */
    public Frames describeBlock() {
        KeyRuns runs = argument.getKeys().getRuns();
        Frames frames = resetFrames();
        int[] previousSizes = frames.getPreviousSizes();
        if (!unbounded) {
            computePreviousSizes(runs, previousSizes);
        }
        if (range != null
                && Arrays.equals(previousSizes, 0, runs.getCount(), range.getPreviousSizes(), 0, runs.getCount())) {
            frames.confirmRangeSizes();
        }
        return frames;
    }

    /** Returns the frames of {@code selectedRuns} of the block, whose rows are renumbered from 0. */
    public Frames describeRuns(IntList selectedRuns) {
        KeyRuns runs = argument.getKeys().getRuns();
        Frames frames = resetFrames();
        int[] previousSizes = frames.getPreviousSizes();
        for (int i = 0; !unbounded && i < selectedRuns.size(); i++) {
            previousSizes[i] = getPreviousSize(runs, selectedRuns.getInt(i));
        }
        frames.retainRuns(selectedRuns);
        return frames;
    }

    private Frames resetFrames() {
        Frames frames = frameBuffer.get();
        frames.reset(argument, frame, rowLimit, range != null ? range.getSizes() : null);
        return frames;
    }

    /** Is {@link #getPreviousSize} for all runs. */
    private void computePreviousSizes(KeyRuns runs, int[] sizes) {
        int[] visibleCounts = start.getVisibleCounts();
        int[] rangeSizes = range != null ? range.getPreviousSizes() : null;
        for (int run = 0; run < runs.getCount(); run++) {
            sizes[run] = Math.min(visibleCounts[run], rangeSizes != null ? rangeSizes[run] : rowLimit);
        }
    }
}

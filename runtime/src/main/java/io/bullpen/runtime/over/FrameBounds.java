package io.bullpen.runtime.over;

import io.bullpen.plan.expression.Frame;
import it.unimi.dsi.fastutil.ints.IntArrays;
import org.jspecify.annotations.Nullable;

/** The positions that one call's frames cover in the current block. */
final class FrameBounds {
    private final Frame frame;
    private final KeyRuns runs;
    private final RowHistory history;
    private final TimeRanges times;
    private final CallStart callStart;
    private final TimeRanges.@Nullable Range range;
    private final Buffers buffers;

    /** Arrays that the calls of an argument share, so that they stay in the cache. */
    static final class Buffers {
        private final RowIndexes ends = new RowIndexes();
        private int[] starts = {};
        private int[] firstVisible = {};
    }

    FrameBounds(Frame frame, ArgumentValues values, TimeRanges times, CallStart callStart, Buffers buffers) {
        this.frame = frame;
        this.times = times;
        this.callStart = callStart;
        this.buffers = buffers;
        callStart.addFrame(frame);
        runs = values.runs;
        history = values.history;
        range = frame.unit() == Frame.Unit.RANGE && !isUnbounded() ? times.getOrCreateRange(frame.preceding()) : null;
    }

    boolean isUnbounded() {
        return frame.preceding() == Frame.UNBOUNDED;
    }

    /** Returns false if the start of the call shortens no frame of the block. */
    boolean mayBeShortened() {
        return callStart.mayShorten(frame);
    }

    Frame getFrame() {
        return frame;
    }

    /** Returns an upper bound on the rows in any bounded frame so far. */
    long getMaxFrameRows() {
        return range != null ? range.getMaxFrameRows() : frame.preceding() + 1;
    }

    /** Returns the position after each row's frame. */
    int[] getEnds() {
        return frame.unit() == Frame.Unit.RANGE ? times.getPeerEnds() : buffers.ends.listRows(1, runs.rowCount);
    }

    /** Returns the first position of each row's bounded frame, in an array that the next call overwrites. */
    int[] computeStarts() {
        buffers.starts = IntArrays.grow(buffers.starts, runs.rowCount);
        int[] starts = buffers.starts;
        int[] firstVisible = computeFirstVisible();
        for (int row = 0; row < runs.rowCount; row++) {
            starts[row] = Math.max(getNominalStart(row), firstVisible[runs.runsByRow[row]]);
        }
        return starts;
    }

    /** Returns the position before which no frame of each run starts, in an array that the next call overwrites. */
    int[] computeFirstVisible() {
        buffers.firstVisible = IntArrays.grow(buffers.firstVisible, runs.runCount);
        int[] firstVisible = buffers.firstVisible;
        for (int run = 0; run < runs.runCount; run++) {
            firstVisible[run] = getFirstVisible(run);
        }
        return firstVisible;
    }

    /** Returns the first position of the bounded frame of the first row of {@code run}. */
    int getFirstStart(int run) {
        return Math.max(getNominalStart(runs.runStarts[run]), getFirstVisible(run));
    }

    private int getNominalStart(int row) {
        return range != null ? range.getStarts()[row] : row - (int) frame.preceding();
    }

    private int getFirstVisible(int run) {
        int size = history.getRunSize(run);
        return runs.runStarts[run] - (mayBeShortened() ? callStart.countVisibleRows(runs.runKeyIds[run], size) : size);
    }
}

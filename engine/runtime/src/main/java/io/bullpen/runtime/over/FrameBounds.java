package io.bullpen.runtime.over;

import io.bullpen.plan.expression.Frame;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The positions that one call's frames cover in the current block. */
final class FrameBounds {
    private final Frame frame;
    private final KeyRuns runs;
    private final RowHistory history;
    private final TimeRanges times;
    private final CallStart callStart;
    private final TimeRanges.@Nullable Range range;
    private final Supplier<Buffers> buffers;

    /** Arrays that the calls of an argument share, so that they stay in the cache. */
    static final class Buffers {
        private final RowIndexes ends = new RowIndexes();
        private int[] starts = {};
    }

    FrameBounds(Frame frame, ArgumentValues values, TimeRanges times, CallStart callStart, Supplier<Buffers> buffers) {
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

    /** Returns true if the runs are long, and every bounded frame of the block has {@link #getMaxFrameRows} rows. */
    boolean hasLongRunsOfFullFrames() {
        if (!runs.hasLongRuns || frame.unit() != Frame.Unit.ROWS) {
            return false;
        }
        for (int run = 0; run < runs.runCount; run++) {
            if (getFirstVisible(run) > getNominalStart(runs.runStarts[run])) {
                return false;
            }
        }
        return true;
    }

    /** Returns the position after each row's frame. */
    int[] getEnds() {
        return frame.unit() == Frame.Unit.RANGE
                ? times.getPeerEnds()
                : buffers.get().ends.listRows(1, runs.rowCount);
    }

    /** Returns {@link #getEnds}, or null if each frame ends with its own row. */
    int @Nullable [] findPeerEnds() {
        return frame.unit() == Frame.Unit.RANGE ? times.getPeerEnds() : null;
    }

    /** Returns the first position of each row's bounded frame, in an array that the next call overwrites. */
    int[] computeStarts() {
        int rowCount = runs.rowCount;
        Buffers borrowed = buffers.get();
        borrowed.starts = IntArrays.grow(borrowed.starts, rowCount, 0);
        int[] starts = borrowed.starts;
        int[] firstRetained = history.getFirstRetained();
        int[] origins = range != null ? range.getStarts() : getEnds();
        int distance = range != null ? 0 : (int) frame.preceding() + 1;
        for (int row = 0; row < rowCount; row++) {
            starts[row] = Math.max(origins[row] - distance, firstRetained[row]);
        }
        if (mayBeShortened()) {
            skipHiddenRows(starts);
        }
        return starts;
    }

    /** Returns the first position of the bounded frame of the first row of {@code run}. */
    int getFirstStart(int run) {
        return Math.max(getNominalStart(runs.runStarts[run]), getFirstVisible(run));
    }

    private void skipHiddenRows(int[] starts) {
        int[] firstVisible = callStart.getFirstVisible(history);
        int[] runsByRow = runs.getRunsByRow();
        for (int row = 0; row < runs.rowCount; row++) {
            starts[row] = Math.max(starts[row], firstVisible[runsByRow[row]]);
        }
    }

    private int getNominalStart(int row) {
        return range != null ? range.getStarts()[row] : row - (int) frame.preceding();
    }

    private int getFirstVisible(int run) {
        return mayBeShortened()
                ? callStart.getFirstVisible(history)[run]
                : runs.runStarts[run] - history.getRunSize(run);
    }
}

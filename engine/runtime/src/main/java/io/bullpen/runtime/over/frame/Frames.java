package io.bullpen.runtime.over.frame;

import io.bullpen.plan.expression.Frame;
import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.history.ArgumentValues;
import io.bullpen.runtime.over.history.RingList;
import io.bullpen.runtime.over.history.RowHistory;
import io.bullpen.runtime.over.history.RunCursor;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The input of a function: some runs, their values, and the frames of one call over them. Each frame ends with its own
 * row, also if that has later peers. Methods that return an array of values or sizes reuse it in their next call.
 */
public final class Frames {
    private final KeyRuns selectedRuns = new KeyRuns();
    private final ValueArray selectedValues = new ValueArray();
    private final RingList selectedRings = new RingList();
    private final ValueArray loadedValues = new ValueArray();
    private int[] selectedRangeSizes = {};
    private int[] previousSizes = {};
    private int[] sizeBuffer = {};
    private @Nullable ArgumentValues argument;
    private KeyRuns runs = selectedRuns;
    private ValueArray values = selectedValues;
    private RingList rings = selectedRings;
    private int rowLimit;

    /** Identifies the start of the frames to the history. */
    private Object frame = "";
    /** Is true if the start time of the call may make a frame smaller than its element of {@code rangeSizes}. */
    private boolean shortened;

    private int @Nullable [] rangeSizes;

    /** The index in the block of each run, or null if these are all its runs. */
    private @Nullable IntList blockRuns;

    public KeyRuns getRuns() {
        return runs;
    }

    public ValueArray getValues() {
        return values;
    }

    /** Returns the index that {@code run} has among all runs of the block. */
    public int getBlockRun(int run) {
        return blockRuns == null ? run : blockRuns.getInt(run);
    }

    public boolean isRange() {
        return rangeSizes != null;
    }

    /** Returns the size of the bounded frame that precedes each run. All its rows are in the history. */
    public int[] getPreviousSizes() {
        return previousSizes;
    }

    /** Returns the size of each row's bounded frame. */
    public int[] computeSizes() {
        if (rangeSizes != null && !shortened) {
            return rangeSizes;
        }
        int rowCount = runs.getRowCount();
        sizeBuffer = IntArrays.grow(sizeBuffer, rowCount, 0);
        int[] sizes = sizeBuffer;
        int[] runsByRow = runs.getRunsByRow();
        int[] starts = runs.getStarts();
        for (int row = 0; row < rowCount; row++) {
            int run = runsByRow[row];
            sizes[row] = Math.min(
                    previousSizes[run] + row + 1 - starts[run], rangeSizes != null ? rangeSizes[row] : rowLimit);
        }
        return sizes;
    }

    public RunCursor createCursor() {
        return getHistory().createCursor(runs, rings, values, frame);
    }

    /** Returns a cursor over the whole block of another argument of the call. */
    public RunCursor createBlockCursor(ArgumentValues other) {
        return other.getHistory()
                .createCursor(other.getKeys().getRuns(), other.getBlockRings(), other.getBlock(), frame);
    }

    /** Loads the oldest values of each previous frame into the cache. */
    public void prefetchOldestValues() {
        getHistory().prefetchValues(runs, rings, previousSizes, Integer.MAX_VALUE, frame);
    }

    /** Returns {@code count} values of the frame that precedes {@code run}, from the index {@code first}. */
    public ValueArray loadPreviousValues(int run, int first, int count) {
        loadedValues.reset(count, values.isWide());
        RunCursor cursor = getHistory().createCursor(runs, rings, values, null);
        cursor.seekRun(run);
        cursor.copyValues(runs.getStart(run) - previousSizes[run] + first, count, loadedValues, 0);
        return loadedValues;
    }

    /** Returns the size of a full ROWS frame. */
    public int getRowLimit() {
        return rowLimit;
    }

    /** Returns the value that is {@code distance} before each row, or NULL. The distance is at most the size of a ROWS frame. */
    public ValueArray loadPrecedingValues(int distance) {
        getHistory().loadPrecedingValues(runs, rings, values, distance, previousSizes, frame, loadedValues);
        return loadedValues;
    }

    /**
     * Returns the values that leave the frames, in order.
     *
     * @param leavingEnds receives, for each row, the number of those values that have left up to and including that row
     */
    public ValueArray loadLeavingValues(int[] leavingEnds) {
        countLeavingValues(leavingEnds);
        getHistory().loadRanges(runs, rings, values, previousSizes, leavingEnds, frame, loadedValues);
        return loadedValues;
    }

    /** Returns the first value of each row's bounded frame. */
    public ValueArray loadFirstValues() {
        int[] sizes = computeSizes();
        prefetchOldestValues();
        loadedValues.reset(runs.getRowCount(), values.isWide());
        RunCursor cursor = createCursor();
        for (int run = 0; run < runs.getCount(); run++) {
            cursor.seekRun(run);
            for (int row = runs.getStart(run); row < runs.getEnd(run); row++) {
                cursor.copyValue(row + 1 - sizes[row], loadedValues, row);
            }
        }
        return loadedValues;
    }

    /** Precedes the return to a pool, which can outlive the operator whose history these frames refer to. */
    public void releaseHistory() {
        argument = null;
    }

    /** Describes the whole block, apart from the previous sizes. */
    void reset(ArgumentValues blockArgument, Frame callFrame, int frameRowLimit, int @Nullable [] blockRangeSizes) {
        shortened = true;
        blockRuns = null;
        argument = blockArgument;
        frame = callFrame;
        rowLimit = frameRowLimit;
        rangeSizes = blockRangeSizes;
        runs = blockArgument.getKeys().getRuns();
        rings = blockArgument.getBlockRings();
        values = blockArgument.getBlock();
        previousSizes = IntArrays.grow(previousSizes, runs.getCount() + KeyRuns.PADDING, 0);
    }

    /** Notes that the call sees all rows of its RANGE frames. */
    void confirmRangeSizes() {
        shortened = false;
    }

    /** Reduces the whole block to {@code retainedRuns}. */
    void retainRuns(IntList retainedRuns) {
        blockRuns = retainedRuns;
        selectedRuns.reset(retainedRuns.size());
        selectedValues.reset(runs.getRowCount(), values.isWide());
        selectedRangeSizes = IntArrays.grow(selectedRangeSizes, runs.getRowCount(), 0);
        for (int i = 0; i < retainedRuns.size(); i++) {
            int run = retainedRuns.getInt(i);
            int firstRow = selectedRuns.getRowCount();
            selectedRuns.addRun(runs.getKeyId(run), runs.getLength(run));
            selectedValues.copyValues(values, runs.getStart(run), firstRow, runs.getLength(run));

            if (rangeSizes != null) {
                System.arraycopy(rangeSizes, runs.getStart(run), selectedRangeSizes, firstRow, runs.getLength(run));
            }
        }
        runs = selectedRuns;
        rings = selectedRings;
        getHistory().loadRings(runs, rings);
        values = selectedValues;
        rangeSizes = rangeSizes != null ? selectedRangeSizes : null;
    }

    private RowHistory getHistory() {
        return Objects.requireNonNull(argument).getHistory();
    }

    private void countLeavingValues(int[] leavingEnds) {
        int[] sizes = computeSizes();
        int rowCount = runs.getRowCount();
        for (int row = 1; row < rowCount; row++) {
            leavingEnds[row] = sizes[row - 1] + 1 - sizes[row];
        }
        for (int run = 0; run < runs.getCount(); run++) {
            leavingEnds[runs.getStart(run)] = previousSizes[run] + 1 - sizes[runs.getStart(run)];
        }
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            count += leavingEnds[row];
            leavingEnds[row] = count;
        }
    }
}

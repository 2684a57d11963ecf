package io.bullpen.dataflow.step;

import io.bullpen.dataflow.protocol.TaskSettings;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Chooses how many rows each reader releases in a step. One event may yield no output or a hundred rows, so the budget
 * starts small and follows the bytes that full steps produced.
 */
public final class RowBudget {
    private static final int HISTORY_STEPS = 8;
    private static final int MAX_GROWTH = 16;
    private static final int MAX_INITIAL_ROWS = 4096;

    /** Several steps start before the first has finished, and at the initial budget they would fall behind a live feed. */
    private static final int START_GROWTH = 4;

    /** On a saturated network, a step that waits longer would delay commits by as much, and gain nothing. */
    private static final long MAX_WAIT_MILLIS = 3000;

    /** A drop waits for the steps in progress, whose time can grow with the square of their rows. */
    private static final int MAX_CATCH_UP_GROWTH = 2;

    private final TaskSettings settings;
    private final boolean catchesUp;
    private final LongSupplier waitMillis;
    private final NavigableMap<Long, Long> startMillisByStep = new TreeMap<>();
    private final NavigableMap<Long, Integer> budgetsOfFullSteps = new TreeMap<>();
    private int currentRows;
    private int targetRows;
    private long observedStep;

    /** {@code waitMillis} is a clock that stops while the task computes, because smaller steps would add to that time. */
    RowBudget(TaskSettings settings, LongSupplier waitMillis) {
        this(settings, waitMillis, /* catchesUp= */ false);
    }

    /** If the dataflow {@code catchesUp}, the budget grows slowly, and a late step can reduce it below the initial one. */
    RowBudget(TaskSettings settings, LongSupplier waitMillis, boolean catchesUp) {
        this.catchesUp = catchesUp;
        this.waitMillis = waitMillis;
        this.settings = settings;
        currentRows = getInitialRows(settings);
        targetRows = catchesUp ? currentRows : Math.min(START_GROWTH * currentRows, settings.maxStepRows());
    }

    public static int getInitialRows(TaskSettings settings) {
        return Math.clamp(settings.maxStepRows() / 32, 1, MAX_INITIAL_ROWS);
    }

    /** Takes the budget that another sequencer has found. */
    void continueWith(int rowCount) {
        currentRows = rowCount;
        targetRows = rowCount;
    }

    /** Records a step, which is {@code full} if the budget limited it, and returns the budget of the next one. */
    int startStep(long step, boolean full) {
        if (full) {
            budgetsOfFullSteps.put(step, currentRows);
        }
        budgetsOfFullSteps.headMap(step - HISTORY_STEPS).clear();
        startMillisByStep.put(step, waitMillis.getAsLong());
        currentRows = targetRows;
        return currentRows;
    }

    /** Takes one task's bytes in {@code step} into account. The busiest task of the latest step decides. */
    void observeStep(long step, long byteCount) {
        long timelyRows = computeTimelyRows(step);
        targetRows = (int) Math.min(targetRows, timelyRows);
        Integer budget = budgetsOfFullSteps.get(step);
        if (step < observedStep || (budget == null && byteCount <= settings.maxStepBytes())) {
            return;
        }
        long stepRows = budget == null ? currentRows : budget;
        double room = (double) settings.maxStepBytes() / Math.max(1, byteCount);
        // Output that grows with the square of the rows then takes at most four times the limit.
        long fittingRows = (long) (stepRows
                * Math.min(room, Math.min(catchesUp ? MAX_CATCH_UP_GROWTH : MAX_GROWTH, 2 * Math.sqrt(room))));
        int rows = Math.clamp(
                Math.min(fittingRows, timelyRows), Math.max(1, settings.maxStepRows() / 256), settings.maxStepRows());
        targetRows = step == observedStep ? Math.min(targetRows, rows) : rows;
        observedStep = step;
    }

    /** Returns the budget with which the steps that have just finished, up to {@code step}, would not have waited too long. */
    private long computeTimelyRows(long step) {
        var finished = startMillisByStep.headMap(step, true);
        if (finished.isEmpty()) {
            return Long.MAX_VALUE;
        }
        long stepMillis =
                Math.max(1, waitMillis.getAsLong() - finished.firstEntry().getValue());
        finished.clear();
        long stepRows = budgetsOfFullSteps.getOrDefault(step, currentRows);
        return Math.max(
                Math.ceilDiv(getInitialRows(settings), catchesUp ? 4 : 1), stepRows * MAX_WAIT_MILLIS / stepMillis);
    }
}

package io.bullpen.dataflow.step;

import io.bullpen.dataflow.protocol.TaskSettings;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Chooses how many rows each reader releases in a step. One event may yield no output or a hundred rows, so the budget
 * starts small and follows the bytes that full steps produced.
 */
public final class RowBudget {
    private static final int HISTORY_STEPS = 8;

    private final TaskSettings settings;
    private final NavigableMap<Long, Integer> budgetsOfFullSteps = new TreeMap<>();
    private int currentRows;
    private int targetRows;
    private long observedStep;

    RowBudget(TaskSettings settings) {
        this.settings = settings;
        currentRows = getInitialRows(settings);
        targetRows = currentRows;
    }

    public static int getInitialRows(TaskSettings settings) {
        return Math.max(1, settings.maxStepRows() / 32);
    }

    /** Records a step, which is {@code full} if the budget limited it, and returns the budget of the next one. */
    int startStep(long step, boolean full) {
        if (full) {
            budgetsOfFullSteps.put(step, currentRows);
        }
        budgetsOfFullSteps.headMap(step - HISTORY_STEPS).clear();
        currentRows = targetRows;
        return currentRows;
    }

    /** Takes one task's bytes in {@code step} into account. The busiest task of the latest step decides. */
    void observeStep(long step, long byteCount) {
        Integer budget = budgetsOfFullSteps.get(step);
        if (step < observedStep || (budget == null && byteCount <= settings.maxStepBytes())) {
            return;
        }
        long stepRows = budget == null ? currentRows : budget;
        long fittingRows = Math.min(stepRows * 4, stepRows * settings.maxStepBytes() / Math.max(1, byteCount));
        int rows = Math.clamp(fittingRows, Math.max(1, settings.maxStepRows() / 256), settings.maxStepRows());
        targetRows = step == observedStep ? Math.min(targetRows, rows) : rows;
        observedStep = step;
    }
}

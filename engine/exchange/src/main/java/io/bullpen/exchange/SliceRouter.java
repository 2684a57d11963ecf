package io.bullpen.exchange;

import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.Slicing;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Step;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates a {@link Slicing}. Each split key maps the step's times linearly onto its {@link Slicing.Range}. */
final class SliceRouter {
    private static final int POSITIONS_PER_TASK = 64;

    private final SlicedKeys keys;
    private final @Nullable ColumnReader keyColumn;
    private final ColumnReader timeColumn;

    private final double[] rangeStarts;
    private final double[] rangeWidths;
    /** The task at each of many evenly spaced positions. */
    private final int[] tasksByPosition;

    private int[] rangesByRow = {};
    private int[] selectedRows = {};
    private long startNanos;
    private long endNanos;

    @FunctionalInterface
    interface SlicedRowConsumer {
        void acceptRow(int row, int task);
    }

    SliceRouter(Slicing slicing, InputBinder input, int taskCount) {
        keyColumn = slicing.column() == null ? null : input.bind(slicing.column());
        timeColumn = input.bind(PhysicalOperator.TIME);
        List<Slicing.Range> keyRanges = slicing.listKeyRanges(taskCount);
        rangeStarts = keyRanges.stream().mapToDouble(Slicing.Range::start).toArray();
        rangeWidths = keyRanges.stream().mapToDouble(Slicing.Range::getWidth).toArray();
        tasksByPosition = tabulateTasks(slicing.listTaskRanges(taskCount));
        keys = new SlicedKeys(slicing);
    }

    private static int[] tabulateTasks(List<Slicing.Range> taskRanges) {
        int[] tasks = new int[POSITIONS_PER_TASK * taskRanges.size()];
        for (int task = 0; task < taskRanges.size(); task++) {
            Slicing.Range range = taskRanges.get(task);
            Arrays.fill(
                    tasks,
                    (int) Math.round(range.start() * tasks.length),
                    (int) Math.round(range.end() * tasks.length),
                    task);
        }
        return tasks;
    }

    void beginStep(Step step) {
        startNanos = step.start().timeNanos();
        endNanos = step.end().timeNanos();
    }

    /** Passes each sliced row of the current batch to {@code consumer}. */
    void assignSlices(int rowCount, SlicedRowConsumer consumer) {
        int slicedCount = selectSlicedRows(rowCount);
        long[] times = timeColumn.read().getWords();
        // The first step starts at Long.MIN_VALUE, so differences are unsigned. Halving makes them fit a long.
        double scale = 1 / (((endNanos - startNanos) >>> 1) + 1.0);
        for (int i = 0; i < slicedCount; i++) {
            int row = selectedRows[i];

            double fraction = ((times[row] - startNanos) >>> 1) * scale;
            consumer.acceptRow(row, findTask(row, fraction));
        }
    }

    /** Returns the index of the split key of a sliced {@code row} of the current batch. */
    int getKeyIndex(int row) {
        return rangesByRow[row];
    }

    /** Returns the task that has the key of a sliced {@code row} when {@code fraction} of the step has passed. */
    int findTask(int row, double fraction) {
        int range = rangesByRow[row];
        double position = (rangeStarts[range] + fraction * rangeWidths[range]) * tasksByPosition.length;
        return tasksByPosition[Math.min((int) position, tasksByPosition.length - 1)];
    }

    private int selectSlicedRows(int rowCount) {
        rangesByRow = keys.findRanges(keyColumn, rowCount);
        selectedRows = IntArrays.grow(selectedRows, rowCount, 0);
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            selectedRows[count] = row;
            count += ~rangesByRow[row] >>> 31;
        }
        return count;
    }
}

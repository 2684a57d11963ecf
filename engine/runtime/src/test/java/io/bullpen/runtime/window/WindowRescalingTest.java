package io.bullpen.runtime.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.EvaluationError;
import io.bullpen.data.Position;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.OpenedState;
import io.bullpen.runtime.OperatorHarness;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.state.RandomValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every kind of window equals the oracle under random steps, flushes, restores and task counts. */
class WindowRescalingTest extends WindowFixture {
    static Stream<Window> listWindows() {
        return Stream.of(
                TUMBLE,
                HOP,
                new Window(Window.Kind.TUMBLE, PANE, PANE, 0),
                new Window(Window.Kind.TUMBLE, 4 * PANE, 4 * PANE, -5 * PANE),
                new Window(Window.Kind.HOP, 10 * PANE, 4 * PANE, 3 * PANE),
                new Window(Window.Kind.HOP, 15 * PANE, 2 * PANE, PANE),
                new Window(Window.Kind.HOP, 2 * PANE, 2 * PANE, 0),
                new Window(Window.Kind.HOP, 2 * PANE, 5 * PANE, PANE),
                new Window(Window.Kind.CUMULATE, 6 * PANE, PANE, 0),
                new Window(Window.Kind.CUMULATE, 8 * PANE, 2 * PANE, 5 * PANE));
    }

    @ParameterizedTest
    @MethodSource("listWindows")
    void equalsOracleAcrossStepsRestoresAndRescaling(Window window) {
        for (List<ColumnReference> keys :
                List.of(List.<ColumnReference>of(), List.of(SYMBOL), List.of(FLAG, QUANTITY))) {
            PhysicalOperator.WindowMerge plan = createPlan(window, keys, listAllCalls());
            List<Map<String, Object>> rows = drawRows(600);
            List<List<Object>> expected = WindowOracle.computeResults(plan, rows);
            assertSameRows(runWithRescaling(plan, rows), expected);
            assertSameRows(runWithRescaling(plan.withOrderedInput(), rows), expected);
        }
    }

    /** Ends steps at random rows. After a cut it sometimes moves to new tasks. */
    private List<List<Object>> runWithRescaling(PhysicalOperator.WindowMerge plan, List<Map<String, Object>> rows) {
        List<Task> tasks = restoreTasks(plan, List.of());
        List<List<Object>> results = new ArrayList<>();
        Position start = Position.BEGINNING;
        int firstRow = 0;
        while (firstRow < rows.size()) {
            int endRow = Math.min(rows.size(), firstRow + random.nextInt(random.nextInt(10) == 0 ? 150 : 8));
            Step step = new Step(
                    start,
                    endRow == rows.size() ? Position.atTime(2 * CENTURY_NANOS) : getPosition(rows.get(endRow)),
                    random.nextInt(3) == 0);
            List<Map<String, Object>> stepRows = new ArrayList<>(rows.subList(firstRow, endRow));
            if (!plan.ordered()) {
                Collections.shuffle(stepRows, random);
            }
            tasks.forEach(task -> results.addAll(runStep(plan, task, stepRows, step)));
            if (step.cut() && random.nextInt(4) == 0) {
                tasks = restoreTasks(plan, tasks);
            }
            start = step.end();
            firstRow = endRow;
        }
        return results;
    }

    private List<List<Object>> runStep(
            PhysicalOperator.WindowMerge plan, Task task, List<Map<String, Object>> rows, Step step) {
        task.harness().getOperator().beginStep(step);
        // A pane copies its rows if it selects few, and otherwise reads them in place.
        int excludedCount = rows.size() == 1 && random.nextInt(4) == 0 ? 40 : random.nextInt(2);
        task.harness()
                .feedRows(rows.stream()
                        .filter(row -> task.ownsKey(plan.keys().stream().map(key -> row.get(key.name()))))
                        .flatMap(row -> Stream.concat(drawExcludedRows(row, excludedCount), Stream.of(row)))
                        .toList());
        List<List<Object>> results = task.harness().finishStep(step);
        assertThat(results.stream().map(row -> (Long) row.get(1)).toList())
                .isSorted()
                .allMatch(end ->
                        end > step.start().timeNanos() && end <= step.end().timeNanos());
        switch (random.nextInt(10)) {
            case 0 -> task.getState().operator().clearCaches();
            case 1 -> task.getState().sweepKeys();
            default -> {}
        }
        return results;
    }

    private Stream<Map<String, Object>> drawExcludedRows(Map<String, Object> neighbor, int rowCount) {
        Map<String, Object> row = new HashMap<>(neighbor);
        row.put(WindowPipeline.SHARD.name(), WindowPipeline.EXCLUDED_SHARD);
        for (ColumnReference column : COLUMNS) {
            row.put(
                    column.name(),
                    random.nextInt(8) == 0
                            ? EvaluationError.OVERFLOW
                            : RandomValues.drawValue(random, column.type(), 0.2));
        }
        return Collections.nCopies(rowCount, row).stream();
    }

    private List<Task> restoreTasks(PhysicalOperator.WindowMerge plan, List<Task> writers) {
        int taskCount = random.nextInt(1, 4);
        List<Task> tasks = IntStream.range(0, taskCount)
                .mapToObj(index -> new Task(index, taskCount, createHarness(plan)))
                .toList();
        for (Task task : tasks) {
            if (writers.size() == taskCount) {
                task.harness()
                        .getOperator()
                        .restoreFrom(writers.get(task.index()).harness().getOperator());
            } else {
                writers.forEach(writer -> task.getState().copyKeys(writer.getState(), task::selectKeys));
            }
        }
        return tasks;
    }

    private record Task(int index, int taskCount, OperatorHarness<WindowPipeline> harness) {
        OpenedState getState() {
            return harness.getOperator().getState();
        }

        boolean ownsKey(Stream<Object> key) {
            return Math.floorMod(key.toList().hashCode(), taskCount) == index;
        }

        int[] selectKeys(Vector[] keys, int keyCount) {
            return IntStream.range(0, keyCount)
                    .filter(row -> ownsKey(Arrays.stream(keys).map(key -> key.getObject(row))))
                    .toArray();
        }
    }
}

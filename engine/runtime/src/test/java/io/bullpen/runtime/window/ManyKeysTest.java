package io.bullpen.runtime.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Position;
import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.OperatorHarness;
import io.bullpen.runtime.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Windows with enough keys or values to divide their stored panes into several key ranges. */
class ManyKeysTest extends WindowFixture {
    private static final ColumnReference LOT = new ColumnReference("lot", SqlType.INT);

    static Stream<Window> listWindows() {
        return Stream.of(
                new Window(Window.Kind.TUMBLE, 6 * PANE, 6 * PANE, 0),
                new Window(Window.Kind.HOP, 3 * PANE, PANE, 0),
                new Window(Window.Kind.HOP, 9 * PANE, PANE, 0),
                new Window(Window.Kind.CUMULATE, 8 * PANE, PANE, 0));
    }

    /** The keys drift, so ranges also become empty, and their IDs are reused. */
    @ParameterizedTest
    @MethodSource("listWindows")
    void equalsOracleWhileRangesSplitAndDisappear(Window window) {
        List<AggregateCall> calls = List.of(
                createCall(AggregateFunction.FIRST_VALUE, LOT), createCall(AggregateFunction.COUNT_DISTINCT, LOT));
        checkResults(createPlan(window, List.of(QUANTITY), calls), 28, step -> {
            List<Map<String, Object>> rows = new ArrayList<>();
            for (int count = step % 9 == 4 ? 10_000 : 2_500; count > 0; count--) {
                rows.add(createRow(step * PANE / 2, QUANTITY, step * 2_000L + random.nextLong(30_000)));
                rows.getLast().put(LOT.name(), random.nextLong(3));
            }
            return rows;
        });
    }

    @ParameterizedTest
    @MethodSource("listWindows")
    void equalsOracleWhileLargeValueSetsSplitRanges(Window window) {
        List<AggregateCall> calls = List.of(createCall(AggregateFunction.COUNT_DISTINCT, SYMBOL));
        checkResults(createPlan(window, List.of(QUANTITY), calls), 20, step -> {
            List<Map<String, Object>> rows = new ArrayList<>();
            while (rows.size() < 1_000) {
                rows.add(createRow(step * PANE / 2, QUANTITY, (long) Integer.numberOfTrailingZeros(random.nextInt())));
                rows.getLast().put(SYMBOL.name(), "text".repeat(100) + random.nextInt(20_000));
            }
            return rows;
        });
    }

    @Test
    void emitsAFullPaneAtTheEndOfItsStep() {
        var keys = List.of(new NamedExpression(QUANTITY.name(), QUANTITY));
        var plan = new PhysicalOperator.PaneAggregate(1_000, keys, List.of(), false);
        var harness = new OperatorHarness<>(
                random,
                (binder, downstream) -> new PaneAggregateOperator(plan, new SharedKeyTable(keys), binder, downstream),
                List.of(QUANTITY));
        int keysPerStep = PaneAggregateOperator.MAX_GROUP_BYTES / PaneAggregateOperator.GROUP_OVERHEAD_BYTES * 2 / 3;
        List<Integer> emittedCounts = new ArrayList<>();
        for (long time = 0; time < 3; time++) {
            var step = new Step(Position.atTime(time), Position.atTime(time + 1), false);
            harness.getOperator().beginStep(step);
            harness.feedRows(LongStream.range(time * keysPerStep, (time + 1) * keysPerStep)
                    .mapToObj(key -> createRow(step.start().timeNanos(), QUANTITY, key))
                    .toList());
            emittedCounts.add(harness.finishStep(step).size());
        }
        assertThat(emittedCounts).containsExactly(0, 2 * keysPerStep, 0);
    }

    /** Runs steps of half a pane, each of which is a cut. */
    private void checkResults(
            PhysicalOperator.WindowMerge plan, int stepCount, IntFunction<List<Map<String, Object>>> rowSource) {
        var harness = createHarness(plan);
        List<Map<String, Object>> rows = new ArrayList<>();
        List<List<Object>> results = new ArrayList<>();
        for (int step = 0; step < stepCount; step++) {
            List<Map<String, Object>> stepRows = rowSource.apply(step);
            stepRows.forEach(row -> row.put(WindowPipeline.SHARD.name(), 0L));
            rows.addAll(stepRows);
            harness.feedRows(stepRows);
            results.addAll(finishAt(harness, (step + 1) * PANE / 2));
            WindowPipeline writer = harness.getOperator();
            if (step % 7 == 3) {
                writer.getState().sweepKeys();
                writer.getState().operator().clearCaches();
            } else if (step % 7 == 6) {
                // The operator copies the keys of a state whose input had another order.
                harness = createHarness(step % 14 == 6 ? plan : plan.withOrderedInput());
                harness.getOperator().restoreFrom(writer);
            }
        }
        results.addAll(finishAt(harness, CENTURY_NANOS));
        assertSameRows(results, WindowOracle.computeResults(plan, rows));
        assertThat(harness.getOperator().getState().state().getLiveBytes()).isZero();
    }
}

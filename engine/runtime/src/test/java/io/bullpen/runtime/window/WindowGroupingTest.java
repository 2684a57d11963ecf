package io.bullpen.runtime.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.EvaluationError;
import io.bullpen.data.Position;
import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.OperatorHarness;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.state.RandomValues;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows reach their groups and panes in any order. */
class WindowGroupingTest extends WindowFixture {
    @Test
    void equalsOracleOnLongRunsOfOneGroupInAnyOrder() {
        PhysicalOperator.WindowMerge plan = createPlan(TUMBLE, List.of(), listAllCalls());
        for (int repetition = 0; repetition < 8; repetition++) {
            double extremeProbability = repetition % 2 * 0.2;
            List<Map<String, Object>> rows = new ArrayList<>();
            for (int i = 0; i < 2000; i++) {
                Map<String, Object> row =
                        createRow(i / 100 * PANE + random.nextLong(PANE / 2), WindowPipeline.SHARD, 0L);
                COLUMNS.forEach(column ->
                        row.put(column.name(), RandomValues.drawValue(random, column.type(), extremeProbability)));
                rows.add(i - random.nextInt(i % 100 + 1), row);
            }
            var harness = createHarness(plan);
            harness.feedRows(rows);
            rows.sort(Comparator.comparing(WindowFixture::getPosition));
            assertSameRows(finishAt(harness, CENTURY_NANOS), WindowOracle.computeResults(plan, rows));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {PANE / 2, PANE, 4 * PANE})
    void equalsOracleOnRowsInKeyOrder(long stepNanos) {
        List<AggregateCall> calls = Stream.of(
                        AggregateFunction.COUNT,
                        AggregateFunction.AVG,
                        AggregateFunction.MIN,
                        AggregateFunction.MAX,
                        AggregateFunction.FIRST_VALUE,
                        AggregateFunction.LAST_VALUE)
                .map(function -> createCall(function, QUANTITY))
                .toList();
        PhysicalOperator.WindowMerge plan = createPlan(TUMBLE, List.of(SYMBOL), calls);
        for (double extremeProbability : new double[] {0, 0.2}) {
            List<Map<String, Object>> rows = new ArrayList<>();
            for (int i = 0; i < 4000; i++) {
                Map<String, Object> row = createRow(i * stepNanos / 4000, WindowPipeline.SHARD, 0L);
                row.put(SYMBOL.name(), "key" + random.nextInt(5));
                row.put(QUANTITY.name(), RandomValues.drawValue(random, SqlType.BIGINT, extremeProbability));
                rows.add(row);
            }
            List<List<Object>> expected = WindowOracle.computeResults(plan, rows);
            for (PhysicalOperator.WindowMerge variant : List.of(plan.withOrderedInput(), plan)) {
                rows.sort(Comparator.comparing(row -> (String) row.get(SYMBOL.name())));
                var harness = createHarness(variant);
                harness.feedRows(rows);
                assertSameRows(finishAt(harness, CENTURY_NANOS), expected);
                Collections.shuffle(rows, random);
            }
        }
    }

    @Test
    void equalsOracleOnFilteredRunsWithinOnePane() {
        PhysicalOperator.WindowMerge plan = createPlan(TUMBLE, List.of(SYMBOL), listAllCalls());
        List<Map<String, Object>> rows = drawRows(3000);
        for (int i = 0; i < rows.size(); i++) {
            boolean excluded = i / 70 % 5 == 0 || random.nextInt(3) == 0;
            rows.get(i).put(PhysicalOperator.TIME.name(), i / 1000L);
            rows.get(i).put(SYMBOL.name(), "key" + i / 70 % 11);
            rows.get(i).put(WindowPipeline.SHARD.name(), excluded ? WindowPipeline.EXCLUDED_SHARD : 0);
        }
        var harness = createHarness(plan.withOrderedInput());
        Step step = new Step(Position.atTime(0), Position.atTime(3), false);
        harness.getOperator().beginStep(step);
        harness.feedRows(rows);
        harness.finishStep(step);
        rows.removeIf(row -> row.get(WindowPipeline.SHARD.name()).equals(WindowPipeline.EXCLUDED_SHARD));
        assertSameRows(finishAt(harness, CENTURY_NANOS), WindowOracle.computeResults(plan, rows));
    }

    @Test
    void neverWrapsBoundsOutsideTheTimestampRange() {
        Window window = new Window(Window.Kind.TUMBLE, CENTURY_NANOS, CENTURY_NANOS, 0);
        var harness = createHarness(createPlan(window, List.of(), List.of()));
        long timeNanos = 2 * CENTURY_NANOS + PANE;
        harness.feedRows(List.of(createRow(-timeNanos, FLAG, true), createRow(timeNanos, FLAG, true)));
        assertThat(finishAt(harness, Long.MAX_VALUE)).map(List::getFirst).containsExactly(EvaluationError.OVERFLOW);
    }

    @Test
    void givesPartialsATimeBeforeTheCut() {
        var plan = new PhysicalOperator.PaneAggregate(PANE, List.of(), List.of(), false);
        var harness = new OperatorHarness<>(
                random,
                (binder, downstream) ->
                        new PaneAggregateOperator(plan, new SharedKeyTable(plan.keys()), binder, downstream),
                List.of(PhysicalOperator.TIME));
        harness.feedRows(List.of(createRow(12, FLAG, true), createRow(3, FLAG, true)));
        assertThat(finishAt(harness, 15)).containsExactly(List.of(9L), List.of(14L));
        harness.getOperator().beginStep(WindowPipeline.UNBOUNDED_STEP);
        harness.feedRows(List.of(createRow(20, FLAG, true)));
        assertThat(harness.finishStep(new Step(Position.atTime(15), new Position(20, nextSequence), true)))
                .containsExactly(List.of(20L));
    }
}

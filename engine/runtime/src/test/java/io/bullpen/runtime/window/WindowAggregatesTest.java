package io.bullpen.runtime.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.EvaluationError;
import io.bullpen.data.Position;
import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.state.RandomValues;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Aggregates stay exact at the limits of their representations. */
class WindowAggregatesTest extends WindowFixture {
    @Test
    void decidesOverflowByTheFinalSumEvenIfPartialsExceed128Bits() {
        BigDecimal largest = new BigDecimal("9".repeat(32) + ".999999");
        var harness =
                createHarness(createPlan(TUMBLE, List.of(), List.of(createCall(AggregateFunction.SUM, NOTIONAL))));
        harness.feedRows(Collections.nCopies(100, createRow(0, NOTIONAL, largest)));
        harness.feedRows(Collections.nCopies(99, createRow(PANE, NOTIONAL, largest.negate())));
        harness.feedRows(Collections.nCopies(2, createRow(3 * PANE, NOTIONAL, largest)));
        assertThat(finishAt(harness, CENTURY_NANOS))
                .map(List::getLast)
                .containsExactly(largest, EvaluationError.OVERFLOW);
    }

    @Test
    void keepsNarrowValuesWhenTheFirstWideOneArrives() {
        List<AggregateCall> calls = listAllCalls().stream()
                .filter(call -> NOTIONAL.equals(call.argument()))
                .toList();
        PhysicalOperator.WindowMerge plan = createPlan(HOP, List.of(SYMBOL), calls);
        for (int narrowCount = 20; narrowCount < 200; narrowCount += 20) {
            List<Map<String, Object>> rows = drawRows(200);
            rows.subList(0, narrowCount)
                    .forEach(row -> row.put(NOTIONAL.name(), RandomValues.drawValue(random, NOTIONAL.type(), 0)));
            for (PhysicalOperator.WindowMerge variant : List.of(plan, plan.withOrderedInput())) {
                var harness = createHarness(variant);
                harness.feedRows(rows.subList(0, narrowCount));
                List<List<Object>> results = new ArrayList<>(
                        harness.finishStep(new Step(Position.BEGINNING, getPosition(rows.get(narrowCount)), true)));
                harness.feedRows(rows.subList(narrowCount, rows.size()));
                results.addAll(finishAt(harness, 2 * CENTURY_NANOS));
                assertSameRows(results, WindowOracle.computeResults(plan, rows));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 7})
    void countsDistinctValuesOfEveryFrequency(int paneCount) {
        Window window = new Window(Window.Kind.HOP, paneCount * PANE, PANE, 0);
        PhysicalOperator.WindowMerge plan =
                createPlan(window, List.of(SYMBOL), List.of(createCall(AggregateFunction.COUNT_DISTINCT, QUANTITY)));
        var harness = createHarness(plan);
        List<Map<String, Object>> rows = new ArrayList<>();
        List<List<Object>> results = new ArrayList<>();
        for (int pane = 0; pane < 30; pane++) {
            int firstRow = rows.size();
            for (int i = 0; i < 20 + 80 * pane; i++) {
                // Keys and values are both skewed, and the rare values are enough to be removed from their table.
                rows.add(createRow(pane * PANE, QUANTITY, random.nextLong(1L << random.nextInt(32))));
                rows.getLast().put(SYMBOL.name(), "key" + Integer.numberOfTrailingZeros(random.nextInt()));
            }
            harness.feedRows(rows.subList(firstRow, rows.size()));
            results.addAll(finishAt(harness, (pane + 1) * PANE));
        }
        results.addAll(finishAt(harness, CENTURY_NANOS));
        assertSameRows(results, WindowOracle.computeResults(plan, rows));
    }

    @Test
    void returnsPositiveZeroIfAnAverageUnderflows() {
        ColumnReference ratio = new ColumnReference("ratio", SqlType.DOUBLE);
        var harness = createHarness(createPlan(TUMBLE, List.of(), List.of(createCall(AggregateFunction.AVG, ratio))));
        harness.feedRows(List.of(createRow(0, ratio, -Double.MIN_VALUE), createRow(1, ratio, 0.0)));
        assertThat(finishAt(harness, 3 * PANE))
                .map(row -> row.getLast().toString())
                .containsExactly("0.0");
    }

    @Test
    void sumsDoublesExactlyBeyondThePrecisionAndRangeOfTwoWords() {
        ColumnReference ratio = new ColumnReference("ratio", SqlType.DOUBLE);
        var harness = createHarness(createPlan(TUMBLE, List.of(), List.of(createCall(AggregateFunction.SUM, ratio))));
        List<Double> cancelled = List.of(Double.MAX_VALUE, Double.MAX_VALUE, 1e200, 1e100, 0.1);
        harness.feedRows(
                cancelled.stream().map(value -> createRow(0, ratio, value)).toList());
        harness.feedRows(List.of(createRow(1, ratio, Double.MIN_VALUE)));
        harness.feedRows(
                cancelled.stream().map(value -> createRow(PANE, ratio, -value)).toList());

        assertThat(finishAt(harness, 3 * PANE)).map(List::getLast).containsExactly(Double.MIN_VALUE);
    }
}

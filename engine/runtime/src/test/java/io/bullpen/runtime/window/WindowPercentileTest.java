package io.bullpen.runtime.window;

import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.Window;
import io.bullpen.runtime.state.RandomValues;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Percentiles merge their values in bulk or one by one, depending on the sizes of the sets. */
class WindowPercentileTest extends WindowFixture {
    @ParameterizedTest
    @CsvSource({"1, 0.9", "3, 0.02", "12, 0.02", "12, 0.9", "30, 0.02"})
    void equalsOracleOnSetsOfAnySize(int paneCount, double extremeProbability) {
        List<AggregateCall> calls = COLUMNS.stream()
                .flatMap(column -> Stream.of(0.125, 0.5, 1.0)
                        .map(fraction -> new AggregateCall(
                                column.name() + fraction,
                                AggregateFunction.PERCENTILE_DISC,
                                column,
                                Literal.of(fraction, SqlType.DOUBLE),
                                column.type())))
                .toList();
        var plan = createPlan(new Window(Window.Kind.HOP, paneCount * PANE, PANE, 0), List.of(), calls);
        var harness = createHarness(plan);
        List<Map<String, Object>> rows = new ArrayList<>();
        List<List<Object>> results = new ArrayList<>();
        for (int pane = 0; pane < 25; pane++) {
            int firstRow = rows.size();
            for (int count = random.nextInt(1 << random.nextInt(12)); count >= 0; count--) {
                Map<String, Object> row = createRow(pane * PANE, WindowPipeline.SHARD, random.nextLong(2));
                for (ColumnReference column : COLUMNS) {
                    Object value = RandomValues.drawValue(random, column.type(), extremeProbability);
                    row.put(column.name(), random.nextInt(20) == 0 || value.equals(-0.0) ? null : value);
                }
                rows.add(row);
            }
            harness.feedRows(rows.subList(firstRow, rows.size()));
            results.addAll(finishAt(harness, (pane + 1) * PANE));
            if (pane == 15) {
                harness.getOperator().getState().operator().clearCaches();
            }
        }
        results.addAll(finishAt(harness, CENTURY_NANOS));

        assertSameRows(results, WindowOracle.computeResults(plan, rows));
    }
}

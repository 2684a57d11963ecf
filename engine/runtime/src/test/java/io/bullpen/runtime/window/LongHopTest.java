package io.bullpen.runtime.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.KeyFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LongHopTest extends WindowFixture {
    @ParameterizedTest
    @CsvSource({"7, 1", "16, 1", "50, 1", "47, 3", "100, 7"})
    void equalsOracleAcrossBlocksGapsAndRestores(int paneCount, int panesPerSlide) {
        List<AggregateCall> calls = listAllCalls().stream()
                .filter(call -> QUANTITY.equals(call.argument()))
                .toList();
        var window = new Window(Window.Kind.HOP, paneCount * PANE, panesPerSlide * PANE, 0);
        PhysicalOperator.WindowMerge plan =
                createPlan(window, List.of(SYMBOL), calls).withOrderedInput();
        var harness = createHarness(plan);
        List<Map<String, Object>> rows = new ArrayList<>();
        List<List<Object>> results = new ArrayList<>();
        for (long time = -300 * PANE; rows.size() < 1500; ) {
            int firstRow = rows.size();
            for (int count = random.nextInt(8); count > 0; count--) {
                rows.add(createRow(time, QUANTITY, random.nextLong(40)));
                rows.getLast().put(SYMBOL.name(), "key" + Integer.numberOfTrailingZeros(random.nextInt()));
                rows.getLast().put(WindowPipeline.SHARD.name(), 0L);
            }
            harness.feedRows(rows.subList(firstRow, rows.size()));
            time += random.nextLong(1, random.nextInt(40) == 0 ? 2L * paneCount * PANE : 2 * PANE);
            results.addAll(finishAt(harness, time));
            WindowPipeline writer = harness.getOperator();
            switch (random.nextInt(60)) {
                case 0 -> {
                    harness = createHarness(plan);
                    harness.getOperator().restoreFrom(writer);
                }
                case 1 -> {
                    harness = createHarness(plan);
                    harness.getOperator().getState().copyKeys(writer.getState(), KeyFilter.ALL);
                }
                case 2 -> writer.getState().operator().clearCaches();
                case 3 -> writer.getState().sweepKeys();
                default -> {}
            }
        }
        results.addAll(finishAt(harness, CENTURY_NANOS));

        assertSameRows(results, WindowOracle.computeResults(plan, rows));
    }

    @Test
    void needsLittleMoreMemoryOncePanesExpire() {
        int paneCount = 900;
        var window = new Window(Window.Kind.HOP, paneCount * PANE, PANE, 0);
        var harness = createHarness(
                createPlan(window, List.of(SYMBOL), List.of(createCall(AggregateFunction.MAX, QUANTITY))));
        long bytesBeforeExpiry = 0;
        for (int pane = 0; pane < 2 * paneCount; pane++) {
            List<Map<String, Object>> rows = new ArrayList<>();
            while (rows.size() < 50) {
                rows.add(createRow(pane * PANE, SYMBOL, "key" + rows.size()));
            }
            harness.feedRows(rows);
            assertThat(finishAt(harness, (pane + 1) * PANE)).hasSize(rows.size());
            bytesBeforeExpiry =
                    pane < paneCount - 1 ? harness.getOperator().getState().countBytes() : bytesBeforeExpiry;
        }

        assertThat(harness.getOperator().getState().countBytes()).isLessThan(bytesBeforeExpiry * 13 / 10);
    }
}

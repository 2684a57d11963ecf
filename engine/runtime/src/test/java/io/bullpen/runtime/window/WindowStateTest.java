package io.bullpen.runtime.window;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.QueryException;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Window;
import io.bullpen.runtime.state.OperatorState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The contents of checkpoints, and the size of the state. */
class WindowStateTest extends WindowFixture {
    @Test
    void restoresSharedCallsAndStartsNewOnesEmpty() {
        AggregateCall sum = createCall(AggregateFunction.SUM, QUANTITY);
        var writer =
                createHarness(createPlan(TUMBLE, List.of(), List.of(createCall(AggregateFunction.MIN, QUANTITY), sum)));
        writer.feedRows(List.of(createRow(0, QUANTITY, 7L)));
        finishAt(writer, 1);
        var reader =
                createHarness(createPlan(TUMBLE, List.of(), List.of(sum, createCall(AggregateFunction.MAX, QUANTITY))));
        reader.getOperator().restoreFrom(writer.getOperator());
        reader.feedRows(List.of(createRow(1, QUANTITY, 2L)));
        assertThat(finishAt(reader, 3 * PANE)).containsExactly(List.of(0L, 30L, 29L, 9L, 2L));
    }

    @Test
    void appendsOnlyChangedGroupsAtACut() {
        var harness = createHarness(
                createPlan(TUMBLE, List.of(QUANTITY), List.of(createCall(AggregateFunction.SUM, QUANTITY))));
        harness.feedRows(LongStream.range(0, 2 * Vector.BATCH_CAPACITY)
                .mapToObj(key -> createRow(0, QUANTITY, key))
                .toList());
        finishAt(harness, 1);
        OperatorState state = harness.getOperator().getState().state();
        long firstBytes = state.getLiveBytes();
        assertThat(firstBytes).isGreaterThan(5_000);
        harness.feedRows(List.of(createRow(1, QUANTITY, 5L)));
        finishAt(harness, 2);
        assertThat(state.getLiveBytes() - firstBytes).isBetween(1L, 50L);
    }

    @Test
    void storesNoPositionsAtACut() {
        var harness = createHarness(
                createPlan(TUMBLE, List.of(QUANTITY), List.of(createCall(AggregateFunction.LAST_VALUE, FLAG))));
        List<Map<String, Object>> rows = new ArrayList<>();
        for (long key = 0; key < 1000; key++) {
            nextSequence += 1L << 40;
            rows.add(createRow(0, QUANTITY, key));
            rows.getLast().put(FLAG.name(), true);
        }
        harness.feedRows(rows);
        finishAt(harness, 1);
        // A key ID takes 2 bytes, and each sequence would take 7.
        assertThat(harness.getOperator().getState().state().getLiveBytes()).isBetween(2_000L, 3_000L);
    }

    @Test
    void refusesAnUnknownSnapshotVersion() {
        var harness = createHarness(createPlan(TUMBLE, List.of(), List.of()));
        assertThatThrownBy(() -> harness.getOperator()
                        .getState()
                        .operator()
                        .importSnapshot(List.of(ByteSlice.of(new byte[] {9})), (_, _) -> new int[0]))
                .isInstanceOf(QueryException.class)
                .hasMessageContaining("version 9");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 7})
    void boundsMemoryWhenKeysAndDistinctValuesChurn(int paneCount) {
        Window window = new Window(Window.Kind.HOP, paneCount * PANE, PANE, 0);
        var harness = createHarness(createPlan(
                window,
                List.of(SYMBOL),
                List.of(
                        createCall(AggregateFunction.COUNT_DISTINCT, SYMBOL),
                        createCall(AggregateFunction.MAX, SYMBOL))));
        int keysPerPane = 4500 / paneCount;
        long peakBytes = 0;
        for (int pane = 0; pane < 300; pane++) {
            long time = pane * PANE;
            harness.feedRows(IntStream.range(0, keysPerPane)
                    .mapToObj(i -> createRow(time, SYMBOL, time + "/" + i))
                    .toList());
            assertThat(finishAt(harness, time + PANE))
                    .hasSize(keysPerPane * Math.min(pane + 1, paneCount))
                    .allMatch(row -> row.get(4).equals(1L) && row.get(5).equals(row.get(3)));
            peakBytes = Math.max(peakBytes, harness.getOperator().getState().countBytes());
            harness.getOperator().getState().state().getStoredKeys().maintainTable();
        }
        assertThat(peakBytes).isLessThan(16 << 20);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 7})
    void keepsSlidingSumsOfReturningKeysWhenKeyIdsChange(int paneCount) {
        Window window = new Window(Window.Kind.HOP, paneCount * PANE, PANE, 0);
        var harness = createHarness(
                createPlan(window, List.of(QUANTITY), List.of(createCall(AggregateFunction.SUM, QUANTITY))));
        List<List<Long>> keysByPane = new ArrayList<>();
        for (int pane = 0; pane < 200; pane++) {
            long time = pane * PANE;
            keysByPane.add(LongStream.concat(random.longs(1500, 0, 1L << 40), random.longs(200, 0, 300))
                    .boxed()
                    .toList());
            harness.feedRows(keysByPane.getLast().stream()
                    .map(key -> createRow(time, QUANTITY, key))
                    .toList());

            Map<Object, Object> actualSums = finishAt(harness, time + PANE).stream()
                    .collect(Collectors.toMap(row -> row.get(3), row -> row.get(4)));
            Map<Long, Long> expectedSums = keysByPane.subList(Math.max(0, pane + 1 - paneCount), pane + 1).stream()
                    .flatMap(List::stream)
                    .collect(Collectors.toMap(key -> key, key -> key, Long::sum));
            assertThat(actualSums.equals(expectedSums))
                    .as("sums after pane %d", pane)
                    .isTrue();
            if (pane % 20 == 0) {
                harness.getOperator().getState().sweepKeys();
            }
        }
    }
}

package io.bullpen.runtime.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Position;
import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.RankFunction;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.TopRows;
import io.bullpen.runtime.KeyedOperator;
import io.bullpen.runtime.OpenedState;
import io.bullpen.runtime.OperatorHarness;
import io.bullpen.runtime.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TopRowsTest {
    private static final long PANE = 10;
    private static final ColumnReference KEY = new ColumnReference("key", SqlType.BIGINT);
    private static final ColumnReference VALUE = new ColumnReference("value", SqlType.BIGINT);
    private static final ColumnReference NUMBER = new ColumnReference("number", SqlType.BIGINT);
    private static final ColumnReference START = new ColumnReference("start", PhysicalOperator.TIME.type());
    private static final ColumnReference END = new ColumnReference("end", PhysicalOperator.TIME.type());

    private record Row(long key, long value, long time, long sequence) {
        Map<String, Object> toMap() {
            return Map.of(
                    KEY.name(),
                    key,
                    VALUE.name(),
                    value,
                    PhysicalOperator.TIME.name(),
                    time,
                    PhysicalOperator.SEQUENCE.name(),
                    sequence);
        }
    }

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("seedCount", 54));
    }

    /** Values rise, fall or tie. Steps span parts of panes or several, and some restore the state. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void equalsARankingOfEachWindow(int seed) {
        Random random = new Random(seed);
        long size = PANE * random.nextInt(2, 30);
        Window window = switch (seed / 3 % 6) {
            case 0 -> new Window(Window.Kind.TUMBLE, size, size, 0);
            case 1 -> new Window(Window.Kind.CUMULATE, size, PANE, 0);
            default -> new Window(Window.Kind.HOP, size, PANE, 0);
        };
        var function = List.of(RankFunction.ROW_NUMBER, RankFunction.RANK, RankFunction.DENSE_RANK)
                .get(seed % 3);
        TopRows plan = createPlan(window, function, random.nextInt(1, 7));
        int trend = random.nextInt(-1, 2);
        int valueCount = random.nextBoolean() ? 12 : 500;
        var harness = createHarness(plan, random);
        List<Row> rows = new ArrayList<>();
        List<List<Object>> actual = new ArrayList<>();
        OpenedState state = OpenedState.openNew(harness.getOperator(), List.of(KEY.type()));
        for (long start = 0, end = 0; start < 2000; start = end) {
            end = start + random.nextLong(1, random.nextInt(10) == 0 ? 2 * size : PANE);
            var step = new Step(Position.atTime(start), Position.atTime(end), true);
            int firstRow = rows.size();
            for (long time = start; time < Math.min(end, 1500) && time / 300 != 2; time++) {
                for (int count = random.nextInt(6); count > 0; count--) {
                    rows.add(new Row(
                            random.nextInt(random.nextInt(1, 9)),
                            trend * time / 4 + random.nextInt(valueCount),
                            time,
                            rows.size()));
                }
            }
            List<Row> stepRows = new ArrayList<>(rows.subList(firstRow, rows.size()));
            Collections.shuffle(stepRows, random);
            harness.getOperator().beginStep(step);
            harness.feedRows(stepRows.stream().map(Row::toMap).toList());
            actual.addAll(harness.finishStep(step));
            switch (random.nextInt(32)) {
                case 0 -> {
                    // Another order of the columns is another format of the records.
                    harness = createHarness(
                            random.nextBoolean()
                                    ? plan
                                    : plan.withColumns(plan.columns().reversed()),
                            random);
                    state = state.restoreIn(harness.getOperator());
                }
                case 1 -> state.sweepKeys();
                default -> {}
            }
        }

        List<List<Object>> expected = rankWindows(plan, rows);
        assertThat(actual.size()).isPositive().isEqualTo(expected.size());
        assertThat(new HashSet<>(actual).containsAll(expected))
                .as("the results include all expected rows")
                .isTrue();
    }

    @Test
    void discardsTheRowsThatLaterPanesDominate() {
        Random random = new Random(1);
        var harness = createHarness(
                createPlan(new Window(Window.Kind.HOP, 1000 * PANE, PANE, 0), RankFunction.ROW_NUMBER, 3), random);
        OpenedState state = OpenedState.openNew(harness.getOperator(), List.of(KEY.type()));
        for (long time = 0; time < 1000 * PANE; time += PANE) {
            var step = new Step(Position.atTime(time), Position.atTime(time + PANE), false);
            List<Map<String, Object>> rows = new ArrayList<>();
            while (rows.size() < 60) {
                rows.add(new Row(rows.size() % 20, random.nextLong(), time, rows.size()).toMap());
            }
            harness.getOperator().beginStep(step);
            harness.feedRows(rows);
            assertThat(harness.finishStep(step)).hasSize(60);
        }

        // All 60,000 rows would take over 3 MB.
        assertThat(state.countBytes()).isLessThan(300_000);
    }

    private static TopRows createPlan(Window window, RankFunction function, int limit) {
        return new TopRows(
                window,
                List.of(KEY),
                List.of(new SortKey(VALUE, false, false)),
                function,
                limit,
                List.of(KEY, VALUE),
                START,
                END,
                NUMBER,
                null);
    }

    private static OperatorHarness<KeyedOperator> createHarness(TopRows plan, Random random) {
        return new OperatorHarness<>(
                random,
                (input, downstream) -> WholeKeyOperator.create(plan, input, downstream, null),
                List.of(END, KEY, VALUE, NUMBER, plan.function().deriveColumn(NUMBER)));
    }

    private static List<List<Object>> rankWindows(TopRows plan, List<Row> rows) {
        List<List<Object>> results = new ArrayList<>();
        long size = plan.window().sizeNanos();
        for (long end = plan.window().slideNanos();
                end <= 2000;
                end += plan.window().slideNanos()) {
            long start = plan.window().kind() == Window.Kind.CUMULATE ? (end - 1) / size * size : end - size;
            long endTime = end;
            rows.stream()
                    .filter(row -> row.time() >= start && row.time() < endTime)
                    .collect(Collectors.groupingBy(Row::key, Collectors.mapping(Row::value, Collectors.toList())))
                    .forEach((key, values) -> {
                        List<Long> sorted = values.stream().sorted().toList();
                        List<Long> distinct = sorted.stream().distinct().toList();
                        for (int i = 0; i < sorted.size(); i++) {
                            long rank = 1L
                                    + switch (plan.function()) {
                                        case ROW_NUMBER -> i;
                                        case RANK -> sorted.indexOf(sorted.get(i));
                                        case DENSE_RANK -> distinct.indexOf(sorted.get(i));
                                    };
                            if (rank > plan.limit()) {
                                break;
                            }
                            results.add(List.of(endTime, key, sorted.get(i), i + 1L, rank));
                        }
                    });
        }
        return results;
    }
}

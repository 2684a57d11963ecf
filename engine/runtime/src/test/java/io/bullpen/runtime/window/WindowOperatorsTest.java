package io.bullpen.runtime.window;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.EvaluationError;
import io.bullpen.data.Position;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.Routing;
import io.bullpen.runtime.OperatorHarness;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.state.RandomValues;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class WindowOperatorsTest {
    private static final long PANE = 10;
    private static final long CENTURY_NANOS = Duration.ofDays(36_500).toNanos();
    private static final ColumnReference START = new ColumnReference("start", SqlType.ofTimestamp(9));
    private static final ColumnReference END = new ColumnReference("end", SqlType.ofTimestamp(9));
    private static final ColumnReference SYMBOL = new ColumnReference("symbol", SqlType.VARCHAR);
    private static final ColumnReference FLAG = new ColumnReference("flag", SqlType.BOOLEAN);
    private static final ColumnReference QUANTITY = new ColumnReference("quantity", SqlType.BIGINT);
    private static final ColumnReference NOTIONAL = new ColumnReference("notional", SqlType.ofDecimal(38, 6));
    private static final List<ColumnReference> COLUMNS = List.of(
            SYMBOL,
            FLAG,
            QUANTITY,
            NOTIONAL,
            new ColumnReference("note", SqlType.VARCHAR),
            new ColumnReference("lot", SqlType.INT),
            new ColumnReference("price", SqlType.ofDecimal(18, 4)),
            new ColumnReference("ratio", SqlType.DOUBLE),
            new ColumnReference("settled", SqlType.ofTimestamp(9)));
    private static final Window TUMBLE = new Window(Window.Kind.TUMBLE, 3 * PANE, 3 * PANE, 0);
    private static final Window HOP = new Window(Window.Kind.HOP, 5 * PANE, PANE, 0);

    private final SplittableRandom random = new SplittableRandom(3);
    private long nextSequence;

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
    void equalsOracleAcrossStepsSnapshotsAndRescaling(Window window) {
        for (List<ColumnReference> keys :
                List.of(List.<ColumnReference>of(), List.of(SYMBOL), List.of(FLAG, QUANTITY))) {
            PhysicalOperator.WindowMerge plan = createPlan(window, keys, listAllCalls());
            List<Map<String, Object>> rows = drawRows(600);
            List<List<Object>> expected = WindowOracle.computeResults(plan, rows);
            assertSameRows(runWithRescaling(plan, rows), expected);
            assertSameRows(runWithRescaling(plan.withOrderedInput(), rows), expected);
        }
    }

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
            rows.sort(Comparator.comparing(WindowOperatorsTest::getPosition));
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

    @Test
    void restoresSharedCallsAndStartsNewOnesEmpty() {
        AggregateCall sum = createCall(AggregateFunction.SUM, QUANTITY);
        var writer =
                createHarness(createPlan(TUMBLE, List.of(), List.of(createCall(AggregateFunction.MIN, QUANTITY), sum)));
        writer.feedRows(List.of(createRow(0, QUANTITY, 7L)));
        finishAt(writer, 1);
        var reader =
                createHarness(createPlan(TUMBLE, List.of(), List.of(sum, createCall(AggregateFunction.MAX, QUANTITY))));
        reader.getOperator()
                .restoreState(
                        List.of(writePart(writer, false)),
                        (_, keyCount) -> IntStream.range(0, keyCount).toArray());
        reader.feedRows(List.of(createRow(1, QUANTITY, 2L)));
        assertThat(finishAt(reader, 3 * PANE)).containsExactly(List.of(0L, 30L, 29L, 9L, 2L));
    }

    @Test
    void writesOnlyChangedGroupsToADelta() {
        var harness = createHarness(
                createPlan(TUMBLE, List.of(QUANTITY), List.of(createCall(AggregateFunction.SUM, QUANTITY))));
        harness.feedRows(LongStream.range(0, 2 * Vector.BATCH_CAPACITY)
                .mapToObj(key -> createRow(0, QUANTITY, key))
                .toList());
        finishAt(harness, 1);
        assertThat(writePart(harness, false).length()).isGreaterThan(5_000);
        harness.feedRows(List.of(createRow(1, QUANTITY, 5L)));
        finishAt(harness, 2);
        assertThat(writePart(harness, true).length()).isLessThan(50);
    }

    @Test
    void refusesAnUnknownSnapshotVersion() {
        var harness = createHarness(createPlan(TUMBLE, List.of(), List.of()));
        assertThatThrownBy(() ->
                        harness.getOperator().restoreState(List.of(ByteSlice.of(new byte[] {9})), (_, _) -> new int[0]))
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
            peakBytes = Math.max(peakBytes, harness.getOperator().getRetainedBytes());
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
        }
    }

    /** Ends steps at random rows. After a cut it writes a snapshot or delta, and sometimes moves to new tasks. */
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
        if (step.cut()) {
            if (random.nextInt(5) == 0) {
                task.parts().clear();
            }
            task.parts().add(writePart(task.harness(), !task.parts().isEmpty()));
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
                .mapToObj(index -> new Task(index, taskCount, createHarness(plan), new ArrayList<>()))
                .toList();
        for (Task task : tasks) {
            writers.forEach(writer -> task.harness().getOperator().restoreState(writer.parts(), task::selectKeys));
        }
        return tasks;
    }

    /** Returns rows in event order, with equal times, gaps, a jump of a century, and runs without NULLs. */
    private List<Map<String, Object>> drawRows(int rowCount) {
        List<Map<String, Object>> rows = new ArrayList<>();
        long time = -20 * PANE;
        for (int i = 0; i < rowCount; i++) {
            time += i == rowCount / 2 ? CENTURY_NANOS : random.nextLong(random.nextInt(50) == 0 ? 12 * PANE : 3);
            double probability = i / 100 % 2 * 0.2;
            Map<String, Object> row = createRow(time, WindowPipeline.SHARD, random.nextLong(2));
            for (ColumnReference column : COLUMNS) {
                row.put(
                        column.name(),
                        random.nextDouble() < probability ? null : RandomValues.drawValue(random, column.type(), 0.2));
            }
            rows.add(row);
        }
        return rows;
    }

    private Map<String, Object> createRow(long timeNanos, ColumnReference column, Object value) {
        return new HashMap<>(Map.of(
                PhysicalOperator.TIME.name(),
                timeNanos,
                PhysicalOperator.SEQUENCE.name(),
                nextSequence++,
                column.name(),
                value));
    }

    private OperatorHarness<WindowPipeline> createHarness(PhysicalOperator.WindowMerge plan) {
        List<ColumnReference> outputs = new ArrayList<>(List.of(START, END, PhysicalOperator.TIME));
        plan.keys().forEach(key -> outputs.add((ColumnReference) key.expression()));
        plan.calls().forEach(call -> outputs.add(call.toReference()));
        return new OperatorHarness<>(
                random, (binder, downstream) -> new WindowPipeline(plan, PANE, binder, downstream), outputs);
    }

    private static void assertSameRows(List<List<Object>> actual, List<List<Object>> expected) {
        Set<List<Object>> actualRows = new HashSet<>(actual);
        assertThat(expected.stream().filter(row -> !actualRows.contains(row)).findFirst())
                .as("first missing row")
                .isEmpty();
        assertThat(actual.size()).isPositive().isEqualTo(expected.size());
    }

    private static List<List<Object>> finishAt(OperatorHarness<?> harness, long timeNanos) {
        return harness.finishStep(new Step(Position.BEGINNING, Position.atTime(timeNanos), true));
    }

    private static ByteSlice writePart(OperatorHarness<WindowPipeline> harness, boolean delta) {
        ByteWriter bytes = new ByteWriter();
        if (delta) {
            harness.getOperator().writeDelta(bytes);
        } else {
            harness.getOperator().writeSnapshot(bytes);
        }
        return bytes.toSlice();
    }

    private static Position getPosition(Map<String, Object> row) {
        return new Position(
                (Long) row.get(PhysicalOperator.TIME.name()), (Long) row.get(PhysicalOperator.SEQUENCE.name()));
    }

    private static PhysicalOperator.WindowMerge createPlan(
            Window window, List<ColumnReference> keys, List<AggregateCall> calls) {
        List<NamedExpression> namedKeys =
                keys.stream().map(key -> new NamedExpression(key.name(), key)).toList();
        return new PhysicalOperator.WindowMerge(window, namedKeys, START, END, calls, new Routing.ToSingle(0));
    }

    private static List<AggregateCall> listAllCalls() {
        var numericKinds = EnumSet.of(TypeKind.INT, TypeKind.BIGINT, TypeKind.DOUBLE, TypeKind.DECIMAL);
        var numericFunctions = EnumSet.of(
                AggregateFunction.SUM, AggregateFunction.AVG, AggregateFunction.VAR_POP, AggregateFunction.VAR_SAMP);
        List<AggregateCall> calls =
                new ArrayList<>(List.of(new AggregateCall("rows", AggregateFunction.COUNT, null, SqlType.BIGINT)));
        for (AggregateFunction function :
                EnumSet.complementOf(EnumSet.of(AggregateFunction.LAG, AggregateFunction.EMA))) {
            for (ColumnReference column : COLUMNS) {
                if (numericKinds.contains(column.type().kind()) || !numericFunctions.contains(function)) {
                    calls.add(createCall(function, column));
                }
            }
        }
        return calls;
    }

    private static AggregateCall createCall(AggregateFunction function, ColumnReference argument) {
        SqlType type = argument.type();
        SqlType resultType = switch (function) {
            case COUNT, COUNT_DISTINCT -> SqlType.BIGINT;
            case VAR_POP, VAR_SAMP -> SqlType.DOUBLE;
            case AVG -> type.kind() == TypeKind.DOUBLE ? type : SqlType.ofDecimal(38, 6);
            case SUM ->
                switch (type.kind()) {
                    case DECIMAL -> SqlType.ofDecimal(38, type.scale());
                    case INT -> SqlType.BIGINT;
                    default -> type;
                };
            default -> type;
        };
        return new AggregateCall(function + "(" + argument.name() + ")", function, argument, resultType);
    }

    private record Task(int index, int taskCount, OperatorHarness<WindowPipeline> harness, List<ByteSlice> parts) {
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

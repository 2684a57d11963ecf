package io.bullpen.runtime.over;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Hashing;
import io.bullpen.data.Position;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalOperator.StartedCall;
import io.bullpen.runtime.OperatorHarness;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.state.RandomValues;
import io.bullpen.state.PageFile;
import io.bullpen.state.StateFreezer;
import io.bullpen.state.StateLog;
import io.bullpen.state.StateRestorer;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OverOperatorTest {
    private static final List<ColumnReference> ARGUMENTS = Stream.of(
                    SqlType.DOUBLE,
                    SqlType.INT,
                    SqlType.BIGINT,
                    SqlType.ofDecimal(18, 4),
                    SqlType.ofDecimal(38, 8),
                    SqlType.BOOLEAN,
                    SqlType.VARCHAR)
            .map(type -> new ColumnReference(type.toString(), type))
            .toList();
    private static final int NUMERIC_ARGUMENT_COUNT = 5;
    private static final ColumnReference INTEGER = ARGUMENTS.get(2);
    private static final ColumnReference TEXT = ARGUMENTS.getLast();
    private static final StatefulOperator.KeyFilter ALL_KEYS =
            (_, keyCount) -> IntStream.range(0, keyCount).toArray();
    private static final Step STEP = new Step(Position.BEGINNING, Position.BEGINNING, false);

    @Test
    void matchesNaiveFramesAcrossRestoresAndPlanChanges() {
        for (int seed = 0; seed < 250; seed++) {
            new Scenario(seed, Shape.SHORT_RUNS).runSteps();
        }
    }

    @Test
    void matchesNaiveFramesOnLongRuns() {
        for (int seed = 0; seed < 40; seed++) {
            new Scenario(seed, Shape.LONG_RUNS).runSteps();
        }
    }

    @Test
    void matchesNaiveFramesOnLongFrames() {
        for (int seed = 0; seed < 24; seed++) {
            new Scenario(seed, Shape.LONG_FRAMES).runSteps();
        }
    }

    @Test
    void retainsFewRowsForTheExtremesOfLongFrames() {
        OperatorHarness<OverOperator> harness = createHarness(
                OverPlans.createCall(AggregateFunction.MAX, INTEGER, new Frame(Frame.Unit.RANGE, 1_000_000), 0),
                OverPlans.createCall(AggregateFunction.MIN, INTEGER, new Frame(Frame.Unit.ROWS, 1_000_000), 0));
        harness.feedRows(drawRows(new Random(1), 0, 100_000));
        harness.finishStep(STEP);
        assertThat(writeState(harness.getOperator()::writeSnapshot).length()).isLessThan(1_000);
        assertThat(harness.getOperator().getRetainedBytes()).isLessThan(10_000);
    }

    @Test
    void packsTheRowsOfALongFrameOutsideItsOwnMemory() {
        int frameRows = 50_000;
        OperatorHarness<OverOperator> harness = createHarness(
                OverPlans.createCall(AggregateFunction.SUM, INTEGER, new Frame(Frame.Unit.RANGE, frameRows), 0));
        harness.feedRows(drawRows(new Random(1), 0, 3 * frameRows));
        harness.finishStep(STEP);
        assertThat(harness.getOperator().listLogs().stream()
                        .mapToLong(StateLog::getLiveBytes)
                        .sum())
                .isBetween(3L * frameRows / 2, 5L * frameRows / 2);
        assertThat(writeState(harness.getOperator()::writeSnapshot).length()).isLessThan(frameRows / 10);
        assertThat(harness.getOperator().getRetainedBytes()).isLessThan(frameRows);
    }

    /** One key's chunks outlive the others and are relocated, most keys expire, and each delta is restored. */
    @Test
    void restoresLongFramesFromLogsWhileChunksMoveAndKeysExpire() {
        int rangeNanos = 8;
        List<StartedCall> calls = List.of(
                OverPlans.createCall(AggregateFunction.SUM, INTEGER, new Frame(Frame.Unit.RANGE, rangeNanos), 0));
        Random random = new Random(1);
        OperatorHarness<OverOperator> harness = createHarness(random, List.of(OverPlans.KEY), calls);
        Map<String, TreeMap<Long, Long>> sumsByKey = new HashMap<>();
        List<ByteSlice> parts = new ArrayList<>();
        for (long time = 0; time < 40; time++) {
            harness.getOperator().beginStep(STEP);
            List<Map<String, Object>> rows = new ArrayList<>();
            for (int i = 0; i < 16_000; i++) {
                String key = i < 15_000 ? "frequent" : i < 15_200 ? "rare" + time % 7 : time + "/" + i;
                long value = random.nextLong() >> 20;
                rows.add(Map.of(OverPlans.KEY.name(), key, PhysicalOperator.TIME.name(), time, INTEGER.name(), value));
                sumsByKey.computeIfAbsent(key, _ -> new TreeMap<>()).merge(time, value, Long::sum);
            }
            harness.feedRows(rows);
            for (List<Object> result : harness.finishStep(STEP)) {
                long expected = sumsByKey.get(result.getFirst()).tailMap(time - rangeNanos).values().stream()
                        .mapToLong(sum -> sum)
                        .sum();
                assertThat(result.getLast()).isEqualTo(expected);
            }
            parts.add(writeState(harness.getOperator()::writeDelta));
            if (time % 19 == 18) {
                AtomicInteger fetchCount = new AtomicInteger();
                OperatorHarness<OverOperator> writer = harness;
                harness = createHarness(random, List.of(OverPlans.KEY), calls);
                harness.getOperator().restoreState(parts, copyLogs(writer, harness, fetchCount), ALL_KEYS);
                assertThat(fetchCount).hasValue(0);
            }
        }
        assertThat(harness.getOperator().getState().keys.size()).isLessThan(30_000);
    }

    @Test
    void freesTheRingsThatAllKeysHaveOutgrown() {
        int keyCount = 2_000;
        int frameRows = 100;
        StartedCall call =
                OverPlans.createCall(AggregateFunction.LAG, INTEGER, new Frame(Frame.Unit.ROWS, frameRows - 1), 0);
        OperatorHarness<OverOperator> harness = createHarness(new Random(1), List.of(OverPlans.KEY), List.of(call));
        for (long step = 0; step < frameRows + 10; step++) {
            long first = step * 7;
            harness.feedRows(LongStream.range(0, keyCount)
                    .mapToObj(
                            key -> Map.<String, Object>of(OverPlans.KEY.name(), "k" + key, INTEGER.name(), first + key))
                    .toList());
            List<List<Object>> results = harness.finishStep(STEP);
            for (int key = 0; key < keyCount; key++) {
                assertThat(results.get(key).getLast())
                        .isEqualTo(step < frameRows - 1 ? null : (Object) (first + key - 7L * (frameRows - 1)));
            }
        }
        assertThat(harness.getOperator().getRetainedBytes()).isLessThan(keyCount * (frameRows * 2L * 5 / 4 + 120));
    }

    /** FIRST_VALUE stores what formats 1 to 3 stored for MIN and MAX. */
    @Test
    void buildsDequesFromStoredRows() {
        Random random = new Random(1);
        for (Frame.Unit unit : Frame.Unit.values()) {
            StartedCall call = OverPlans.createCall(AggregateFunction.MAX, INTEGER, new Frame(unit, 5_000), 0);
            AggregateCall storingCall = new AggregateCall(
                    call.call().aggregate().name(), AggregateFunction.FIRST_VALUE, INTEGER, INTEGER.type());
            OperatorHarness<OverOperator> writer = createHarness(
                    new StartedCall(new OverCall(storingCall, call.call().frame(), 0), 0));
            List<Map<String, Object>> rows = drawRows(random, -3, 12_000);
            List<ByteSlice> parts = new ArrayList<>();
            for (int first = 0; first < 9_000; first += 3_000) {
                writer.feedRows(rows.subList(first, first + 3_000));
                writer.finishStep(STEP);
            }
            StatefulOperator.KeyList keys = writer.getOperator().listKeys();
            parts.add(writeState(state -> keys.writeSnapshot(state, new int[] {0})));
            OperatorHarness<OverOperator> reader = createHarness(call);
            reader.getOperator().restoreState(parts, ALL_KEYS);
            reader.feedRows(rows.subList(9_000, rows.size()));
            List<List<Object>> results = reader.finishStep(STEP);
            for (int i = 0; i < results.size(); i += 97) {
                assertThat(results.get(i).getLast()).isEqualTo(NaiveFrames.evaluateCall(call, rows, 9_000 + i));
            }
        }
    }

    @Test
    void includesPeersThatSpanSeveralBatches() {
        int rowCount = 3 * Vector.BATCH_CAPACITY;
        OperatorHarness<OverOperator> harness =
                createHarness(OverPlans.createCall(AggregateFunction.SUM, INTEGER, new Frame(Frame.Unit.RANGE, 0), 0));
        harness.feedRows(Collections.nCopies(rowCount, Map.of(PhysicalOperator.TIME.name(), 5L, INTEGER.name(), 2L)));
        assertThat(harness.finishStep(STEP)).hasSize(rowCount).containsOnly(Arrays.asList(null, 2L * rowCount));
    }

    @Test
    void keepsSumsWhoseEntriesWrapAroundAndThenOutgrow32Bits() {
        int frameRows = 10;
        OperatorHarness<OverOperator> harness = createHarness(
                OverPlans.createCall(AggregateFunction.SUM, INTEGER, new Frame(Frame.Unit.ROWS, frameRows - 1), 0));
        long[] values = LongStream.range(-100, 100)
                .map(i -> Integer.MAX_VALUE / frameRows + i)
                .toArray();
        for (int row = 0; row < values.length; row++) {
            harness.feedRows(List.of(Map.of(INTEGER.name(), values[row])));
            long expected = Arrays.stream(values, Math.max(0, row + 1 - frameRows), row + 1)
                    .sum();
            assertThat(harness.finishStep(STEP).getFirst().getLast()).isEqualTo(expected);
        }
    }

    @Test
    void sumsDecimalsWhileTheyGrowFromOneBitTo38Digits() {
        ColumnReference argument = ARGUMENTS.get(NUMERIC_ARGUMENT_COUNT - 1);
        Random random = new Random(1);
        for (int precedingCount : new int[] {0, 2, 30, 31}) {
            for (Frame.Unit unit : Frame.Unit.values()) {
                Frame frame = new Frame(unit, precedingCount);
                StartedCall sum = OverPlans.createCall(AggregateFunction.SUM, argument, frame, 0);
                StartedCall average = OverPlans.createCall(AggregateFunction.AVG, argument, frame, 0);
                OperatorHarness<OverOperator> harness = createHarness(sum, average);
                List<Map<String, Object>> rows = new ArrayList<>();
                for (int bitCount = 1; bitCount <= 126; bitCount++) {
                    int first = rows.size();
                    // Values of one sign just below a power of two bring the sums closest to their limits.
                    BigInteger limit =
                            BigInteger.valueOf(random.nextBoolean() ? 1 : -1).shiftLeft(bitCount);
                    for (int remaining = random.nextInt(1, 50); remaining > 0; remaining--) {
                        Map<String, Object> row =
                                new HashMap<>(Map.of(PhysicalOperator.TIME.name(), (long) rows.size()));
                        BigInteger value = limit.subtract(limit.divide(BigInteger.valueOf(random.nextInt(2, 1000))));
                        row.put(
                                argument.name(),
                                random.nextInt(20) == 0
                                        ? null
                                        : new BigDecimal(value, argument.type().scale()));
                        rows.add(row);
                    }
                    harness.feedRows(rows.subList(first, rows.size()));
                    assertThat(harness.finishStep(STEP))
                            .isEqualTo(IntStream.range(first, rows.size())
                                    .mapToObj(index -> Arrays.asList(
                                            null,
                                            NaiveFrames.evaluateCall(sum, rows, index),
                                            NaiveFrames.evaluateCall(average, rows, index)))
                                    .toList());
                }
            }
        }
    }

    @Test
    void roundsAveragesOnBothSidesOfTheLimitOfDoubles() {
        Random random = new Random(1);
        for (long bound : new long[] {3, 60_000, 270_000, 1_000_000, 1L << 40}) {
            OperatorHarness<OverOperator> harness = createHarness(
                    OverPlans.createCall(AggregateFunction.AVG, INTEGER, new Frame(Frame.Unit.ROWS, 9_000), 0));
            long[] values = random.longs(9_000, -bound, 2).toArray();
            harness.feedRows(Arrays.stream(values)
                    .mapToObj(value -> Map.<String, Object>of(INTEGER.name(), value))
                    .toList());
            List<List<Object>> results = harness.finishStep(STEP);
            Arrays.parallelPrefix(values, Long::sum);
            for (int row = 0; row < values.length; row++) {
                assertThat(results.get(row).getLast())
                        .isEqualTo(BigDecimal.valueOf(values[row])
                                .divide(BigDecimal.valueOf(row + 1L), 6, RoundingMode.HALF_UP));
            }
        }
    }

    @Test
    void sumsDoublesExactlyBeforeAndAfterTheyLeaveTheFixedPointFormat() {
        ColumnReference argument = ARGUMENTS.getFirst();
        Random random = new Random(1);
        for (int frameRows : new int[] {1, 3, 64, 255}) {
            for (int direction = -1; direction <= 1; direction++) {
                OperatorHarness<OverOperator> harness = createHarness(OverPlans.createCall(
                        AggregateFunction.SUM, argument, new Frame(Frame.Unit.ROWS, frameRows - 1), 0));
                List<BigDecimal> prefixSums = new ArrayList<>(List.of(BigDecimal.ZERO));
                for (int row = 0; row < 3_000; row++) {
                    double value = Math.scalb(random.nextDouble(-0.1, 1), direction * random.nextInt(1 + row / 80));
                    prefixSums.add(prefixSums.getLast().add(new BigDecimal(value)));
                    harness.feedRows(List.of(Map.of(argument.name(), value)));
                    BigDecimal expected =
                            prefixSums.getLast().subtract(prefixSums.get(Math.max(0, row + 1 - frameRows)));
                    assertThat(harness.finishStep(STEP).getFirst().getLast()).isEqualTo(expected.doubleValue());
                }
            }
        }
    }

    @Test
    void releasesStringsThatLeftTheFrames() {
        OperatorHarness<OverOperator> harness = createHarness(
                OverPlans.createCall(AggregateFunction.MIN, TEXT, new Frame(Frame.Unit.ROWS, 2), 0),
                OverPlans.createCall(
                        AggregateFunction.FIRST_VALUE, TEXT, new Frame(Frame.Unit.ROWS, Frame.UNBOUNDED), 0));
        IntFunction<String> texts = index -> "x".repeat(10_000) + (10_000 + index);
        for (int i = 0; i < 2_000; i++) {
            harness.feedRows(List.of(Map.of(TEXT.name(), texts.apply(i))));
            assertThat(harness.finishStep(STEP).getFirst())
                    .containsExactly(null, texts.apply(Math.max(0, i - 2)), texts.apply(0));
        }
        assertThat(harness.getOperator().getRetainedBytes()).isLessThan(4 << 20);
    }

    @Test
    void evictsKeysThatLeftTheRangeFrames() {
        int keysPerStep = KeyEviction.MIN_KEY_COUNT / 8;
        List<StartedCall> calls =
                List.of(OverPlans.createCall(AggregateFunction.SUM, INTEGER, new Frame(Frame.Unit.RANGE, 2), 0));
        OperatorHarness<OverOperator> harness = createHarness(new Random(1), List.of(OverPlans.KEY), calls);
        List<ByteSlice> parts = new ArrayList<>();
        for (long time = 0; time < 36; time++) {
            harness.getOperator().beginStep(STEP);
            List<Map<String, Object>> rows = new ArrayList<>();
            // Each key occurs in the step that creates it and two steps later, when its first row is about to expire.
            for (long creationTime : new long[] {time, time - 2}) {
                for (int i = 0; i < keysPerStep; i++) {
                    rows.add(Map.of(
                            OverPlans.KEY.name(),
                            creationTime + "/" + i,
                            PhysicalOperator.TIME.name(),
                            time,
                            INTEGER.name(),
                            1L));
                }
            }
            harness.feedRows(rows);
            assertThat(harness.finishStep(STEP).stream()
                            .mapToLong(row -> (Long) row.getLast())
                            .sum())
                    .isEqualTo((time < 2 ? 2L : 3L) * keysPerStep);
            parts.add(writeState(harness.getOperator()::writeDelta));
            if (time == 25) {
                harness = createHarness(new Random(2), List.of(OverPlans.KEY), calls);
                harness.getOperator()
                        .restoreState(
                                parts,
                                (_, keyCount) -> IntStream.range(0, keyCount).toArray());
            }
            assertThat(harness.getOperator().getState().keys.size()).isLessThanOrEqualTo(21 * keysPerStep);
        }
    }

    @Test
    void keepsLiveKeysWhileTheSharedTableIsReplaced() {
        StartedCall call = OverPlans.createCall(AggregateFunction.COUNT, null, new Frame(Frame.Unit.RANGE, 1), 0);
        OperatorHarness<OverOperator> harness = createHarness(new Random(1), List.of(OverPlans.KEY), List.of(call));
        int keysPerStep = 2_000;
        for (int time = 0; time < 30; time++) {
            Step step = new Step(Position.atTime(time), Position.atTime(time + 1L), false);
            List<Map<String, Object>> rows = new ArrayList<>();
            for (int i = 0; i < keysPerStep; i++) {
                rows.add(Map.of(
                        OverPlans.KEY.name(), i == 0 ? "frequent" : time + "/" + i, PhysicalOperator.TIME.name(), (long)
                                time));
            }
            harness.getOperator().beginStep(step);
            harness.feedRows(rows);
            assertThat(harness.finishStep(step).stream()
                            .mapToLong(row -> (Long) row.getLast())
                            .sum())
                    .isEqualTo(keysPerStep + Math.min(time, 1L));
        }
    }

    @Test
    void keepsAccumulatorsOnlyWhileTheirKeysAreRead() {
        StartedCall call = OverPlans.createCall(AggregateFunction.VAR_POP, INTEGER, new Frame(Frame.Unit.ROWS, 3), 0);
        OperatorHarness<OverOperator> harness = createHarness(new Random(1), List.of(OverPlans.KEY), List.of(call));
        List<Map<String, Object>> rows = LongStream.range(0, 1_000)
                .mapToObj(i -> Map.<String, Object>of(OverPlans.KEY.name(), "key" + i, INTEGER.name(), i))
                .toList();
        harness.feedRows(rows);
        long readBytes = harness.getOperator().getRetainedBytes();
        harness.setRowFilter(_ -> false);
        for (int i = 0; i < 16; i++) {
            harness.feedRows(rows);
        }
        assertThat(harness.getOperator().getRetainedBytes()).isLessThan(readBytes - 100L * rows.size());
    }

    @Test
    void writesOnlyNewChunksToADelta() {
        OperatorHarness<OverOperator> harness = createHarness(
                OverPlans.createCall(AggregateFunction.SUM, INTEGER, new Frame(Frame.Unit.ROWS, 100_000), 0));
        List<Map<String, Object>> rows = drawRows(new Random(1), 0, 128_140);
        harness.feedRows(rows.subList(0, 128_000));
        assertThat(writeState(harness.getOperator()::writeSnapshot).length()).isBetween(2_500, 5_000);
        long endAddress = harness.getOperator().listLogs().getFirst().getEndAddress();
        harness.feedRows(rows.subList(128_000, rows.size()));
        assertThat(writeState(harness.getOperator()::writeDelta).length()).isLessThan(800);
        assertThat(harness.getOperator().listLogs().getFirst().getEndAddress() - endAddress)
                .isBetween(200L, 500L);
    }

    @Test
    void writesOnlyAppendedRowsToADelta() {
        OperatorHarness<OverOperator> harness = createHarness(
                OverPlans.createCall(AggregateFunction.SUM, INTEGER, new Frame(Frame.Unit.ROWS, 1_000), 0));
        List<Map<String, Object>> rows = drawRows(new Random(1), 0, 1_610);
        harness.feedRows(rows.subList(0, 1_600));
        assertThat(writeState(harness.getOperator()::writeSnapshot).length()).isBetween(1_750, 2_300);
        harness.feedRows(rows.subList(1_600, rows.size()));
        assertThat(writeState(harness.getOperator()::writeDelta).length()).isLessThan(300);
    }

    /** Returns a row per nanosecond, whose integers are random around a line with {@code slope}. */
    private static List<Map<String, Object>> drawRows(Random random, long slope, int rowCount) {
        return LongStream.range(0, rowCount)
                .mapToObj(time -> Map.<String, Object>of(
                        PhysicalOperator.TIME.name(), time, INTEGER.name(), slope * time + random.nextInt(10_000)))
                .toList();
    }

    /** Returns the logs as a restore would, and counts the files that are read in {@code fetchCount}. */
    private static List<StateLog> copyLogs(
            OperatorHarness<OverOperator> writer, OperatorHarness<OverOperator> reader, AtomicInteger fetchCount) {
        StateFreezer freezer = StateFreezer.forCopy(writer.getStore());
        StateRestorer restorer = new StateRestorer(reader.getStore());
        List<StateLog> logs = restorer
                .openSpaces(freezer.freezeSpaces(writer.getOperator().listLogs().stream()
                        .map(StateLog::getSpace)
                        .toList()))
                .stream()
                .map(StateLog::fromSpace)
                .toList();
        for (PageFile file : freezer.listFiles()) {
            ByteSlice bytes = file.takeBytes();
            restorer.getFiles().get(file.getNumber()).setSource(() -> {
                fetchCount.incrementAndGet();
                return bytes;
            });
        }
        return logs;
    }

    private static ByteSlice writeState(Consumer<ByteWriter> writer) {
        ByteWriter state = new ByteWriter();
        writer.accept(state);
        return state.toSlice();
    }

    private static OperatorHarness<OverOperator> createHarness(StartedCall... calls) {
        return createHarness(new Random(1), List.of(), List.of(calls));
    }

    private static OperatorHarness<OverOperator> createHarness(
            Random random, List<Expression> keys, Collection<StartedCall> calls) {
        List<ColumnReference> outputs = Stream.concat(
                        Stream.of(OverPlans.KEY),
                        calls.stream().map(started -> started.call().aggregate().toReference()))
                .toList();
        return new OperatorHarness<>(
                random,
                (binder, consumer) -> new OverOperator(OverPlans.createPlan(keys, calls), binder, consumer),
                outputs);
    }

    private record Task(OperatorHarness<OverOperator> harness, List<ByteSlice> parts) {}

    private enum Shape {
        SHORT_RUNS,
        LONG_RUNS,
        /** Has frames of up to 2,000 rows, and compares a sample of the results. */
        LONG_FRAMES
    }

    /** Random steps, between which calls come and go and the keys move to another number of tasks. */
    private static final class Scenario {
        private final int seed;
        private final Shape shape;
        private final Random random;
        private final Set<StartedCall> calls = new LinkedHashSet<>();
        private final Map<String, List<Map<String, Object>>> rowsByKey = new HashMap<>();
        private List<Task> tasks = List.of();
        private long timeNanos;
        private double nullProbability;
        private double extremeProbability;

        Scenario(int seed, Shape shape) {
            this.shape = shape;
            this.seed = seed;
            random = new Random(Hashing.mixWord(seed));
        }

        void runSteps() {
            for (int step = 0; step < 16; step++) {
                if (step == 0 || random.nextInt(4) == 0) {
                    changePlan();
                }
                if (random.nextInt(6) == 0) {
                    nullProbability = random.nextInt(3) * 0.4;
                    extremeProbability = random.nextInt(2) * random.nextDouble();
                }
                for (int taskIndex = 0; taskIndex < tasks.size(); taskIndex++) {
                    runStep(taskIndex);
                }
            }
        }

        private void runStep(int taskIndex) {
            List<String> keys = Arrays.asList(shape == Shape.SHORT_RUNS ? null : "d", "a", "b", "c");
            Collections.shuffle(keys, random);
            List<Map<String, Object>> input = new ArrayList<>();
            List<List<Object>> expected = new ArrayList<>();
            for (String key : keys) {
                if (getOwner(key) == taskIndex) {
                    List<Map<String, Object>> keyRows = rowsByKey.computeIfAbsent(key, _ -> new ArrayList<>());
                    int first = keyRows.size();
                    Stream.generate(() -> drawRow(key)).limit(drawRunLength()).forEach(keyRows::add);
                    input.addAll(keyRows.subList(first, keyRows.size()));
                    IntStream.range(first, keyRows.size())
                            .forEach(index -> expected.add(Stream.concat(
                                            Stream.of(key),
                                            calls.stream()
                                                    .limit(
                                                            shape != Shape.LONG_FRAMES
                                                                            || index == first
                                                                            || random.nextInt(100) == 0
                                                                    ? calls.size()
                                                                    : 0)
                                                    .map(call -> NaiveFrames.evaluateCall(call, keyRows, index)))
                                    .toList()));
                }
            }
            timeNanos++;
            Task task = tasks.get(taskIndex);
            List<String> readKeys = keys.subList(0, seed % 3 == 0 ? keys.size() : random.nextInt(keys.size() + 1));
            task.harness().setRowFilter(readKeys.equals(keys) ? null : readKeys::contains);
            expected.removeIf(row -> !readKeys.contains(row.getFirst()));
            task.harness().feedRows(input);
            List<List<Object>> actual = task.harness().finishStep(STEP);
            assertThat(actual).hasSameSizeAs(expected);
            assertThat(IntStream.range(0, actual.size())
                            .mapToObj(row ->
                                    actual.get(row).subList(0, expected.get(row).size()))
                            .toList())
                    .as("seed %d, calls %s", seed, calls)
                    .isEqualTo(expected);
            if (random.nextInt(5) == 0) {
                task.parts().clear();
            }
            OverOperator operator = task.harness().getOperator();
            task.parts().add(writeState(task.parts().isEmpty() ? operator::writeSnapshot : operator::writeDelta));
        }

        private int drawRunLength() {
            return switch (shape) {
                case SHORT_RUNS -> random.nextInt(random.nextInt(6) == 0 ? 30 : 3);
                case LONG_RUNS -> random.nextInt(80);
                case LONG_FRAMES -> random.nextInt(random.nextBoolean() ? 600 : 8);
            };
        }

        private void changePlan() {
            List<StartedCall> previous = List.copyOf(calls);
            calls.removeIf(_ -> random.nextInt(3) == 0);
            for (int i = 0; i < 4; i++) {
                calls.add(drawCall());
                if (i < previous.size()) {
                    OverCall call =
                            previous.get(random.nextInt(previous.size())).call();
                    calls.add(OverPlans.createCall(
                            call.aggregate().function(),
                            (ColumnReference) call.aggregate().argument(),
                            call.frame(),
                            timeNanos));
                }
            }
            List<Task> writers = tasks;
            tasks = Stream.generate(
                            () -> new Task(createHarness(random, List.of(OverPlans.KEY), calls), new ArrayList<>()))
                    .limit(random.nextInt(1, 3))
                    .toList();
            IntStream.range(0, tasks.size())
                    .forEach(taskIndex -> writers.forEach(writer -> restoreTask(taskIndex, writer)));
        }

        private void restoreTask(int taskIndex, Task writer) {
            StatefulOperator.KeyFilter filter = (keys, keyCount) -> IntStream.range(0, keyCount)
                    .filter(row -> getOwner(keys[0].getObject(row)) == taskIndex)
                    .toArray();
            tasks.get(taskIndex)
                    .harness()
                    .getOperator()
                    .restoreState(
                            writer.parts(),
                            copyLogs(writer.harness(), tasks.get(taskIndex).harness(), new AtomicInteger()),
                            filter);
        }

        private int getOwner(Object key) {
            return Objects.hashCode(key) % tasks.size();
        }

        private StartedCall drawCall() {
            AggregateFunction function = NaiveFrames.FUNCTIONS.get(random.nextInt(NaiveFrames.FUNCTIONS.size()));
            ColumnReference argument = switch (function) {
                case EMA -> ARGUMENTS.getFirst();
                case SUM, AVG, VAR_POP, VAR_SAMP -> ARGUMENTS.get((seed + random.nextInt(2)) % NUMERIC_ARGUMENT_COUNT);
                case COUNT -> random.nextBoolean() ? null : ARGUMENTS.get(seed % ARGUMENTS.size());
                default -> ARGUMENTS.get(random.nextInt(ARGUMENTS.size()));
            };
            boolean lag = function == AggregateFunction.LAG;
            Frame.Unit unit = lag || seed % 2 == 0 || random.nextBoolean() ? Frame.Unit.ROWS : Frame.Unit.RANGE;
            boolean unbounded = function == AggregateFunction.EMA || (!lag && random.nextInt(5) == 0);
            return OverPlans.createCall(
                    function,
                    argument,
                    new Frame(
                            unit,
                            unbounded
                                    ? Frame.UNBOUNDED
                                    : random.nextInt(1 << (random.nextInt(7) + (shape == Shape.LONG_FRAMES ? 5 : 0)))),
                    timeNanos);
        }

        private Map<String, Object> drawRow(String key) {
            timeNanos += random.nextInt(2);
            Map<String, Object> row = new HashMap<>();
            row.put(OverPlans.KEY.name(), key);
            row.put(PhysicalOperator.TIME.name(), timeNanos);
            for (ColumnReference argument : ARGUMENTS) {
                if (random.nextDouble() >= nullProbability) {
                    row.put(argument.name(), RandomValues.drawValue(random, argument.type(), extremeProbability));
                }
            }
            return row;
        }
    }
}

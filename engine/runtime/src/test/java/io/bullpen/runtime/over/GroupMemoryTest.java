package io.bullpen.runtime.over;

import static io.bullpen.runtime.over.OverPlans.INTEGER;
import static io.bullpen.runtime.over.OverPlans.KEY;
import static io.bullpen.runtime.over.OverPlans.TEXT;
import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Position;
import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalOperator.StartedCall;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.state.PageFile;
import io.bullpen.state.StateFreezer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks how much a group retains. */
class GroupMemoryTest {
    private static final Step STEP = new Step(Position.BEGINNING, Position.BEGINNING, false);
    private static final String TIME = PhysicalOperator.TIME.name();

    private final Random random = new Random(1);

    @Test
    void retainsFewRowsForTheExtremesOfLongFrames() {
        GroupHarness harness = createHarness(
                OverPlans.createCall(AggregateFunction.MAX, INTEGER, new Frame(Frame.Unit.RANGE, 1_000_000), 0),
                OverPlans.createCall(AggregateFunction.MIN, INTEGER, new Frame(Frame.Unit.ROWS, 1_000_000), 0));

        harness.runStep(STEP, drawRows(100_000, List.of(), 0));

        assertThat(measureBytes(harness)).isLessThan(10_000);
    }

    @Test
    void storesTheRowsOfALongFrameOnceForAllFilters() {
        int frameRows = 50_000;
        List<ColumnReference> filters = createFilters(6);
        GroupHarness harness = createFilteredHarness(filters, _ -> new Frame(Frame.Unit.RANGE, frameRows));

        harness.runStep(STEP, drawRows(3 * frameRows, filters, 0.9));

        // A row has 3 bytes of time, 2 of value and 6 bits.
        assertThat(measureBytes(harness)).isBetween(5L * frameRows, 25L * frameRows / 4);
        assertThat(harness.getGroup().getRetainedBytes()).isLessThan(frameRows / 2);
    }

    @Test
    void packsTheRowsOfALongRangeFrame() {
        int frameRows = 50_000;
        GroupHarness harness = createHarness(
                OverPlans.createCall(AggregateFunction.SUM, INTEGER, new Frame(Frame.Unit.RANGE, frameRows), 0));

        harness.runStep(STEP, drawRows(3 * frameRows, List.of(), 0));

        // A row has 3 bytes of time and 2 of value.
        assertThat(measureBytes(harness)).isBetween(3L * frameRows / 2, 11L * frameRows / 2);
    }

    /** A checkpoint repeats the record of each changed key, which lists all its chunks. */
    @ParameterizedTest
    @CsvSource({"100000, 128000, 140, 3600", "1000, 1600, 10, 560"})
    void checkpointsOnlyTheChangedPagesOfAFrame(int frameRows, int oldRowCount, int newRowCount, long maxBytes) {
        GroupHarness harness = createHarness(
                OverPlans.createCall(AggregateFunction.SUM, INTEGER, new Frame(Frame.Unit.ROWS, frameRows), 0));
        harness.runStep(STEP, drawRows(oldRowCount, List.of(), 0));
        assertThat(measureCheckpointBytes(harness)).isBetween(7L * frameRows / 4, 11L * frameRows / 4);

        harness.runStep(STEP, drawRows(newRowCount, List.of(), 0));

        assertThat(measureCheckpointBytes(harness)).isBetween((long) newRowCount, maxBytes);
    }

    @Test
    void discardsTheRowsBetweenThoseOfARareFilter() {
        List<ColumnReference> filters = createFilters(2);
        GroupHarness harness =
                createFilteredHarness(filters, index -> new Frame(Frame.Unit.ROWS, index == 0 ? 9 : 199));
        List<Map<String, Object>> rows = drawRows(100_000, filters, 1);
        rows.forEach(row -> row.put(filters.getLast().name(), random.nextInt(400) == 0));

        harness.runStep(STEP, rows);

        assertThat(harness.getGroup().getState().getLiveBytes()).isLessThan(5_000);
    }

    /** Frames of more than 512 rows have chunks at any rate. The cursor of the rare filter stays in the merged ones. */
    @Test
    void movesCursorsWithTheRowsOfMergedChunks() {
        int frameRows = 600;
        List<ColumnReference> filters = createFilters(2);
        GroupHarness harness = createFilteredHarness(filters, _ -> new Frame(Frame.Unit.ROWS, frameRows - 1));
        List<Long> rareValues = new ArrayList<>();
        for (int step = 0; step < 100; step++) {
            List<Map<String, Object>> rows = drawRows(500, filters, 1);
            rows.forEach(row -> row.put(filters.getLast().name(), random.nextInt(30) == 0));
            List<Long> expected = new ArrayList<>();
            rows.stream()
                    .filter(row -> (Boolean) row.get(filters.getLast().name()))
                    .forEach(row -> {
                        rareValues.add((Long) row.get(INTEGER.name()));
                        expected.add(
                                rareValues.reversed().stream().limit(frameRows).reduce(0L, Long::sum));
                    });

            assertThat(harness.runStep(STEP, rows).stream()
                            .filter(row -> row.get(1).equals(1L))
                            .map(List::getLast)
                            .toList())
                    .isEqualTo(expected);
        }
        // Without merging, the rare frame would keep 18,000 rows of 2 bytes.
        assertThat(harness.getGroup().getState().getLiveBytes()).isLessThan(15_000);
    }

    @Test
    void givesAKeyRingsOnlyWhileItIsFrequent() {
        int frameRows = 500;
        GroupHarness harness = createHarness(
                OverPlans.createCall(AggregateFunction.SUM, INTEGER, new Frame(Frame.Unit.ROWS, frameRows - 1), 0));
        List<Long> values = new ArrayList<>();
        List<Boolean> hadRings = new ArrayList<>();
        long endNanos = 0;
        for (int rowCount : new int[] {3, 2_000, 700, 1, 1, 1, 2_000}) {
            List<Map<String, Object>> rows = drawRows(rowCount, List.of(), 0);
            rows.forEach(row -> values.add((Long) row.get(INTEGER.name())));
            endNanos += TimeUnit.MINUTES.toNanos(1);

            assertThat(harness.runStep(new Step(Position.BEGINNING, Position.atTime(endNanos), false), rows)
                            .getLast())
                    .endsWith(values.reversed().stream().limit(frameRows).reduce(0L, Long::sum));
            hadRings.add(harness.getState().openTable("0 rings").getRecordCount() > 0);
            harness.getState().releaseAddresses();
        }
        assertThat(hadRings).containsExactly(false, true, true, true, false, false, true);
    }

    @Test
    void attributesALongFrameToItsOperator() {
        List<ColumnReference> filters = createFilters(2);
        GroupHarness harness =
                createFilteredHarness(filters, index -> new Frame(Frame.Unit.ROWS, index == 0 ? 9 : 99_999));

        harness.runStep(STEP, drawRows(100_000, filters, 1));

        assertThat(harness.getOperator(0).measureStateFraction()).isLessThan(0.05);
        assertThat(harness.getOperator(1).measureStateFraction()).isBetween(0.95, 1.0);
    }

    /** The chunks of rare keys outlive their neighbors in the log, and most keys expire. */
    @Test
    void keepsLongFramesWhileChunksMoveAndKeysExpire() {
        long rangeNanos = 8_000_000_000L;
        GroupHarness harness = createHarness(
                OverPlans.createCall(AggregateFunction.SUM, INTEGER, new Frame(Frame.Unit.RANGE, rangeNanos), 0));
        Map<String, TreeMap<Long, Long>> sumsByKey = new HashMap<>();
        for (long second = 0; second < 40; second++) {
            long time = second * 1_000_000_000;
            List<Map<String, Object>> rows = new ArrayList<>();
            for (int i = 0; i < 16_000; i++) {
                String key = i < 15_000 ? "frequent" : i < 15_200 ? "rare" + second % 7 : second + "/" + i;
                long value = random.nextLong() >> 20;
                rows.add(Map.of(KEY.name(), key, TIME, time, INTEGER.name(), value));
                sumsByKey.computeIfAbsent(key, _ -> new TreeMap<>()).merge(time, value, Long::sum);
            }
            for (List<Object> result : harness.runStep(STEP, rows)) {
                long expected = sumsByKey.get(result.getFirst()).tailMap(time - rangeNanos).values().stream()
                        .mapToLong(sum -> sum)
                        .sum();
                assertThat(result.getLast()).isEqualTo(expected);
            }
            harness = second % 19 == 18 ? harness.restoreCopy() : harness;
        }
        assertThat(OverPlans.countKeysWithState(harness.getGroup())).isLessThan(16_000);
    }

    @Test
    void releasesStringsThatLeftTheFrames() {
        GroupHarness harness = createHarness(
                OverPlans.createCall(AggregateFunction.MIN, TEXT, new Frame(Frame.Unit.ROWS, 2), 0),
                OverPlans.createCall(
                        AggregateFunction.FIRST_VALUE, TEXT, new Frame(Frame.Unit.ROWS, Frame.UNBOUNDED), 0));
        IntFunction<String> texts = index -> "x".repeat(10_000) + (10_000 + index);
        for (int i = 0; i < 2_000; i++) {
            assertThat(harness.runStep(STEP, List.of(Map.of(TEXT.name(), texts.apply(i))))
                            .getFirst())
                    .containsExactly(null, 0L, texts.apply(Math.max(0, i - 2)), texts.apply(0));
        }
        assertThat(harness.getState().getHeapBytes() + harness.getGroup().getRetainedBytes())
                .isLessThan(4 << 20);
    }

    @Test
    void freesKeysThatLeftTheRangeFrames() {
        int keysPerStep = 2_048;
        GroupHarness harness = createHarness(
                OverPlans.createCall(AggregateFunction.MAX, INTEGER, new Frame(Frame.Unit.RANGE, 2), 0),
                OverPlans.createCall(AggregateFunction.SUM, INTEGER, new Frame(Frame.Unit.RANGE, 2), 0));
        for (long time = 0; time < 60; time++) {
            List<Map<String, Object>> rows = new ArrayList<>();
            // Each key occurs in the step that creates it and two steps later, when its first row is about to expire.
            for (long creationTime : new long[] {time, time - 2}) {
                for (int i = 0; i < keysPerStep; i++) {
                    rows.add(Map.of(KEY.name(), creationTime + "/" + i, TIME, time, INTEGER.name(), 1L));
                }
            }

            assertThat(harness.runStep(STEP, rows).stream()
                            .mapToLong(row -> (Long) row.getLast())
                            .sum())
                    .isEqualTo((time < 2 ? 2L : 3L) * keysPerStep);

            harness = time == 25 ? harness.restoreCopy() : harness;
            assertThat(OverPlans.countKeysWithState(harness.getGroup())).isLessThanOrEqualTo(21 * keysPerStep);
        }
    }

    /** Returns the bytes of the header, the directory and the new page files. */
    private static long measureCheckpointBytes(GroupHarness harness) {
        OperatorState state = harness.takeState();
        StateFreezer freezer = StateFreezer.forCheckpoint(state.getStore());
        long byteCount =
                (long) state.getHeader().length() + state.freezeSpaces(freezer).length();
        for (PageFile file : freezer.listFiles()) {
            byteCount += file.isFrozen() ? file.takeCompressedBytes().length() : 0;
        }
        return byteCount;
    }

    private static long measureBytes(GroupHarness harness) {
        return harness.getGroup().getState().getLiveBytes() + harness.getGroup().getRetainedBytes();
    }

    private static List<ColumnReference> createFilters(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new ColumnReference("filter " + index, SqlType.BOOLEAN))
                .toList();
    }

    private static GroupHarness createHarness(StartedCall... calls) {
        return GroupHarness.of(OverPlans.createPlan(List.of(KEY), List.of(calls)));
    }

    /** Returns a harness with one SUM per filter. */
    private GroupHarness createFilteredHarness(List<ColumnReference> filters, IntFunction<Frame> frames) {
        List<GroupHarness.Member> members = new ArrayList<>();
        for (ColumnReference filter : filters) {
            StartedCall call = OverPlans.createCall(
                    filter.name(), AggregateFunction.SUM, INTEGER, frames.apply(members.size()), 0);
            members.add(new GroupHarness.Member(OverPlans.createPlan(List.of(KEY), List.of(call)), List.of(filter)));
        }
        return new GroupHarness(random, members, null);
    }

    /** Returns a row per nanosecond, of one key. */
    private List<Map<String, Object>> drawRows(int rowCount, List<ColumnReference> filters, double selectivity) {
        return LongStream.range(0, rowCount)
                .mapToObj(time -> {
                    Map<String, Object> row =
                            new HashMap<>(Map.of(TIME, time, INTEGER.name(), random.nextLong(10_000)));
                    filters.forEach(filter -> row.put(filter.name(), random.nextDouble() < selectivity));
                    return row;
                })
                .toList();
    }
}

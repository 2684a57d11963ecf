package io.bullpen.exchange;

import static io.bullpen.plan.physical.PhysicalOperator.SEQUENCE;
import static io.bullpen.plan.physical.PhysicalOperator.TIME;
import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.EvaluationError;
import io.bullpen.data.Position;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.physical.PhysicalOperator.Exchange;
import io.bullpen.plan.physical.PhysicalOperator.MergeOrder;
import io.bullpen.plan.physical.PhysicalOperator.SortColumns;
import io.bullpen.plan.physical.Routing;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExchangeOperatorTest {
    private static final ColumnReference NAME = new ColumnReference("name", SqlType.VARCHAR);
    private static final ColumnReference NOTE = new ColumnReference("note", SqlType.VARCHAR);
    private static final ColumnReference AMOUNT = new ColumnReference("amount", SqlType.ofDecimal(38, 0));
    private static final ColumnReference SCORE = new ColumnReference("score", SqlType.DOUBLE);
    private static final Routing BY_NAME = new Routing.ByHash(List.of(NAME));
    private static final Routing TO_FIRST_TASK = new Routing.ToSingle(0);

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 2", "3, 5", "4, 200"})
    void routesAndMergesRandomRows(long seed, int taskCount) {
        Random random = new Random(seed);
        var harness = new ExchangeHarness(
                new Exchange(BY_NAME, new MergeOrder(List.of(NAME), List.of())),
                List.of(NAME, TIME, SEQUENCE, NOTE, AMOUNT),
                taskCount);
        for (int timeBits : new int[] {1, 4, 11, 20, 21, 30, 63, 64}) {
            Map<Object, List<List<Object>>> expectedByKey = new HashMap<>();
            for (int batch = 0; batch < 8; batch++) {
                int sender = random.nextInt(taskCount);
                if (random.nextInt(5) == 0) {
                    harness.replaceDictionaries(sender);
                }
                List<List<Object>> rows = createRows(random, timeBits);
                rows.forEach(row -> expectedByKey
                        .computeIfAbsent(row.getFirst(), _ -> new ArrayList<>())
                        .add(row));
                harness.sendBatch(sender, rows);
            }
            List<List<List<Object>>> received = harness.finishStep();
            for (int task = 0; task < taskCount; task++) {
                List<Object> keys = received.get(task).stream()
                        .map(List::getFirst)
                        .distinct()
                        .toList();
                assertThat(Router.createKeyFilter(BY_NAME, List.of(NAME), task, taskCount)
                                .selectKeys(new Vector[] {Vector.of(SqlType.VARCHAR, keys)}, keys.size()))
                        .hasSameSizeAs(keys);
                assertThat(received.get(task))
                        .isEqualTo(keys.stream()
                                .flatMap(key -> sortByPosition(expectedByKey.remove(key)))
                                .toList());
            }
            assertThat(expectedByKey).isEmpty();
        }
    }

    @Test
    void ordersKeysByTheirClusters() {
        Random random = new Random(1);
        var order =
                new MergeOrder(List.of(NAME, NOTE), List.of()).withClusters(new SortColumns(List.of(NOTE), List.of()));
        var harness = new ExchangeHarness(new Exchange(TO_FIRST_TASK, order), List.of(NOTE, TIME, SEQUENCE, NAME), 2);
        for (int step = 1; step <= 3; step++) {
            int nameCount = 1000 * step;
            List<List<Object>> rows = LongStream.range(0, 5000)
                    .mapToObj(offset -> createRow(
                            "note" + random.nextInt(5),
                            random.nextLong(100),
                            offset,
                            "name" + random.nextInt(nameCount)))
                    .toList();
            harness.sendBatch(step % 2, rows);

            List<List<Object>> received = harness.finishStep().getFirst();

            assertThat(IntStream.range(1, rows.size())
                            .filter(row -> !received.get(row)
                                    .getFirst()
                                    .equals(received.get(row - 1).getFirst())))
                    .hasSize(4);
            assertThat(groupByKey(received.stream())).isEqualTo(groupByKey(sortByPosition(rows)));
        }
    }

    @Test
    void ordersRowsWithEqualTimesByPartitionAndOffset() {
        var harness = new ExchangeHarness(
                new Exchange(TO_FIRST_TASK, new MergeOrder(List.of(), List.of())), List.of(NAME, TIME, SEQUENCE), 3);
        List<List<Object>> allRows = new ArrayList<>();
        for (int fetch = 0; fetch < 3; fetch++) {
            for (int partition : new int[] {5, 1, 3, 0, 4, 2}) {
                List<List<Object>> rows = LongStream.range(fetch * 100L, fetch * 100L + 100)
                        .mapToObj(offset -> createRow("a", offset % 7, Position.toSequence(partition, offset)))
                        .toList();
                harness.sendBatch(partition % 3, rows);
                allRows.addAll(rows);
            }
        }

        assertThat(harness.finishStep().getFirst())
                .isEqualTo(sortByPosition(allRows).toList());
    }

    @Test
    void ordersWindowResultsByTieBreakersAndAssignsSequences() {
        var order = new MergeOrder(List.of(), List.of(new SortKey(SCORE, true, false), new SortKey(NAME, false, true)));
        var harness = new ExchangeHarness(new Exchange(TO_FIRST_TASK, order), List.of(TIME, SCORE, NAME, SEQUENCE), 2);
        harness.sendBatch(
                0, List.of(createRow(2L, 9.0, "a", -1L), createRow(1L, null, "a", -1L), createRow(1L, -1.0, "é", -1L)));
        harness.sendBatch(
                1,
                List.of(createRow(1L, -2.0, "a", -1L), createRow(1L, -1.0, "z", -1L), createRow(1L, -1.0, null, -1L)));

        assertThat(harness.finishStep().getFirst())
                .containsExactly(
                        createRow(1L, -1.0, null, -6L),
                        createRow(1L, -1.0, "z", -5L),
                        createRow(1L, -1.0, "é", -4L),
                        createRow(1L, -2.0, "a", -3L),
                        createRow(1L, null, "a", -2L),
                        createRow(2L, 9.0, "a", -1L));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void ranksManyResultsOfOneWindow(boolean descending, boolean nullsFirst) {
        Random random = new Random(1);
        var order = new MergeOrder(List.of(), List.of(new SortKey(SCORE, descending, nullsFirst)));
        var harness = new ExchangeHarness(new Exchange(TO_FIRST_TASK, order), List.of(TIME, SCORE, SEQUENCE), 1);
        List<Double> scores = Stream.generate(() -> random.nextInt(50) == 0 ? null : random.nextGaussian())
                .limit(5000)
                .toList();
        harness.sendBatch(
                0, scores.stream().map(score -> createRow(1L, score, -1L)).toList());
        Comparator<Double> byValue = descending ? Comparator.reverseOrder() : Comparator.naturalOrder();
        assertThat(harness.finishStep().getFirst().stream()
                        .map(row -> row.get(1))
                        .toList())
                .isEqualTo(scores.stream()
                        .sorted(nullsFirst ? Comparator.nullsFirst(byValue) : Comparator.nullsLast(byValue))
                        .toList());
    }

    @Test
    void keepsRowsInTheirTaskWithoutRouting() {
        var harness = new ExchangeHarness(new Exchange(null, null), List.of(NAME), 3);
        harness.sendBatch(1, List.of(createRow("a")));

        assertThat(harness.finishStep()).containsExactly(List.of(), List.of(createRow("a")), List.of());
        assertThat(harness.finishStep()).containsOnly(List.of());
        assertThat(harness.getSentBytes()).isZero();
    }

    @Test
    void keepsOneDictionaryForTheShardsOfATask() {
        var harness = new ExchangeHarness(new Exchange(BY_NAME, null), List.of(NAME, NOTE), 2);
        List<List<Object>> rows = IntStream.range(0, 100)
                .mapToObj(i -> createRow("name" + i, "x".repeat(10_000)))
                .toList();
        harness.sendBatch(0, rows);
        var firstStep = harness.finishStep();
        StringDictionary names = harness.getOutputDictionary(0, NAME);
        assertThat(harness.getSentBytes()).isBetween(10_000L, 11_000L);

        harness.sendBatch(1, rows);

        assertThat(harness.finishStep()).isEqualTo(firstStep);
        assertThat(harness.getSentBytes()).isLessThan(400);
        assertThat(harness.getOutputDictionary(0, NAME)).isSameAs(names);
    }

    @Test
    void boundsReceiverDictionaryWhenStringsNeverRepeat() {
        var harness = new ExchangeHarness(new Exchange(TO_FIRST_TASK, null), List.of(NOTE), 100);
        for (int step = 0; step < 200; step++) {
            List<Object> unique = createRow(step + "x".repeat(100_000));
            harness.sendBatch(1, List.of(unique));
            harness.sendBatch(2, List.of(createRow("repeated")));

            assertThat(harness.finishStep().getFirst()).containsExactly(unique, createRow("repeated"));
            assertThat(harness.getOutputDictionary(0, NOTE).size()).isLessThan(30);
        }
    }

    @ParameterizedTest
    @CsvSource({"1", "2"})
    void dependsOnNoEarlierMessage(int sender) {
        var harness = new ExchangeHarness(new Exchange(TO_FIRST_TASK, null), List.of(NOTE), 3);
        harness.sendBatch(sender, List.of(createRow("a"), createRow("b")));
        harness.discardFrames();
        harness.sendBatch(sender, List.of(createRow("b")));

        assertThat(harness.finishStep().getFirst()).containsExactly(createRow("b"));
    }

    @Test
    void encodesEqualRowsAsEqualBytesAfterAnyHistoryAndAmongAnyOtherRows() {
        Random random = new Random(1);
        List<ColumnReference> columns = List.of(NAME, TIME, SEQUENCE, NOTE, AMOUNT);
        var fresh = new ExchangeHarness(new Exchange(BY_NAME, null), columns, 3);
        var used = new ExchangeHarness(new Exchange(BY_NAME, null), columns, 3);
        for (int timeBits : new int[] {1, 20, 64}) {
            used.sendBatch(0, createRows(random, 30));
            used.discardFrames();
            used.sendBatch(1, createRows(random, timeBits));
            List<List<List<Object>>> rowsByTask = used.finishStep();
            used.sendBatch(0, rowsByTask.stream().flatMap(List::stream).toList());
            fresh.replaceDictionaries(0);
            fresh.sendBatch(0, rowsByTask.get(2));

            assertThat(used.takeEncodedFrames(2)).hasSize(1).isEqualTo(fresh.takeEncodedFrames(2));
        }
    }

    @Test
    void sendsOnlyTheBitsInWhichRowsDiffer() {
        var harness = new ExchangeHarness(new Exchange(TO_FIRST_TASK, null), List.of(NAME, TIME, SEQUENCE, SCORE), 3);
        List<List<Object>> rows = IntStream.range(0, 256)
                .mapToObj(i -> createRow(
                        "instrument_" + i % 16,
                        1_800_000_000_000_000_000L + i * 1000L,
                        Position.toSequence(i / 64, 5_000_000_000L + 3L * i),
                        i == 7 ? 0.5 : null))
                .toList();
        harness.sendBatch(2, rows);

        assertThat(harness.finishStep().getFirst()).isEqualTo(rows);
        // Per row: 4 bits of the name, 8 of the time, 8 of the sequence, and a mark.
        assertThat(harness.getSentBytes()).isLessThan(256 * 21 / 8 + 115);
    }

    @Test
    void keepsStringsWhileSharingStopsAndResumes() {
        Random random = new Random(1);
        var harness = new ExchangeHarness(new Exchange(TO_FIRST_TASK, null), List.of(NOTE), 3);
        for (int step = 0; step < 60; step++) {
            int valueCount = step < 5 ? Integer.MAX_VALUE : 100;
            List<List<Object>> expected = new ArrayList<>();
            for (int sender = 0; sender < 3; sender++) {
                List<List<Object>> rows = Stream.generate(
                                () -> createRow(random.nextInt(9) == 0 ? null : "n" + random.nextInt(valueCount)))
                        .limit(3000)
                        .toList();
                harness.sendBatch(sender, rows);
                expected.addAll(rows);
            }

            assertThat(harness.finishStep().getFirst()).isEqualTo(expected);
        }
    }

    @Test
    void givesEachShardADictionaryOfItsOwnRoutingKeys() {
        Random random = new Random(1);
        var harness = new ExchangeHarness(new Exchange(BY_NAME, null), List.of(NAME), 4);
        List<StringDictionary> dictionaries = new ArrayList<>();
        for (int step = 0; step < 12; step++) {
            List<List<Object>> expected = new ArrayList<>();
            for (int sender = 0; sender < 4; sender++) {
                List<List<Object>> rows = Stream.generate(
                                () -> createRow(random.nextInt(9) == 0 ? null : "n" + random.nextInt(40_000)))
                        .limit(1500)
                        .toList();
                harness.sendBatch(sender, rows);
                expected.addAll(rows);
            }

            assertThat(harness.finishStep().stream()
                            .flatMap(List::stream)
                            .map(Object::toString)
                            .sorted()
                            .toList())
                    .isEqualTo(expected.stream().map(Object::toString).sorted().toList());
            dictionaries.add(harness.getOutputDictionary(0, NAME));
        }

        // The dictionary of the task has become full meanwhile.
        assertThat(dictionaries.getLast()).isSameAs(dictionaries.get(3));
        assertThat(dictionaries.getLast().size()).isLessThan(10_000);
    }

    private static Map<Object, List<List<Object>>> groupByKey(Stream<List<Object>> rows) {
        return rows.collect(Collectors.groupingBy(row -> List.of(row.getFirst(), row.getLast())));
    }

    private static Stream<List<Object>> sortByPosition(List<List<Object>> rows) {
        return rows.stream().sorted(Comparator.comparing(row -> new Position((Long) row.get(1), (Long) row.get(2))));
    }

    private static List<List<Object>> createRows(Random random, int timeBits) {
        boolean plain = random.nextBoolean();
        Object unusual = random.nextBoolean() ? null : EvaluationError.OVERFLOW;
        return Stream.generate(() -> createRow(
                        plain || random.nextInt(10) > 0 ? "key" + (int) Math.pow(500, random.nextDouble()) : null,
                        random.nextLong() >> (Long.SIZE - timeBits),
                        random.nextLong(Long.MAX_VALUE),
                        plain || random.nextBoolean() ? "n".repeat(random.nextInt(12)) : unusual,
                        new BigDecimal(new BigInteger(plain ? 20 : 100, random))
                                .multiply(BigDecimal.valueOf(random.nextInt(-1, 2)))))
                .limit(1 + random.nextInt(random.nextBoolean() ? 3 : Vector.BATCH_CAPACITY))
                .toList();
    }

    private static List<Object> createRow(Object... values) {
        return Arrays.asList(values);
    }
}

package io.bullpen.statistics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.bullpen.data.Position;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.Placement;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.ReferenceVersion;
import io.bullpen.planner.Partitioning;
import io.bullpen.planner.Planner;
import io.bullpen.planner.PlanningContext;
import io.bullpen.planner.StrategyReviser;
import io.bullpen.planner.cost.StreamStatistics;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import io.bullpen.sql.binder.QueryTranslator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SampledPlanningTest {
    private static final int TASK_COUNT = 8;
    private static final String WINDOWS =
            " FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND)) e ";
    private static final String SUM_BY_NAME =
            "SELECT name, SUM(amount)" + WINDOWS + "GROUP BY name, window_start, window_end";
    private static final String FRAME_BY_NAME =
            "SELECT SUM(amount) OVER (PARTITION BY e.name ORDER BY event_time ROWS 9 PRECEDING) FROM events e ";
    private static final ReferenceTable OWNERS =
            (ReferenceTable) ((Statement.CreateTable) StatementParser.parseStatement(
                            SqlText.of("CREATE TABLE owners (name VARCHAR PRIMARY KEY, team BIGINT)")))
                    .table();

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void aggregatesInTwoPhasesOnlyIfKeysRepeatWithinPane() {
        assertThat(chooseStrategy(SUM_BY_NAME, sampleStream(1_000_000, _ -> random.nextInt(1000))))
                .isEqualTo(Strategy.TWO_PHASE);
        assertThat(chooseStrategy(SUM_BY_NAME, sampleStream(40_000, _ -> random.nextInt(5000))))
                .isEqualTo(Strategy.KEY);
    }

    @Test
    void aggregatesAtReadersIfKeysFollowPartitions() {
        StreamStatistics correlated =
                sampleStream(40_000, partition -> partition + TASK_COUNT * random.nextInt(5000 / TASK_COUNT));

        assertThat(chooseStrategy(SUM_BY_NAME, correlated)).isEqualTo(Strategy.TWO_PHASE);
    }

    @Test
    void explainsSharedDecodingOnlyForAHeavyReader() {
        assertThat(explainWithReaders(partition -> 0)).contains("one task reads 100% of the rows, and idle tasks");
        assertThat(explainWithReaders(partition -> partition)).doesNotContain("one task reads");
    }

    @Test
    void treatsExistingExchangeAsFree() {
        StandingQuery running = createQuery(FRAME_BY_NAME, Strategy.KEY);

        assertThat(chooseStrategy(SUM_BY_NAME, sampleStream(1_000_000, _ -> random.nextInt(1000)), running))
                .isEqualTo(Strategy.KEY);
    }

    @Test
    void slicesKeylessFrameOnlyIfItIsShort() {
        StreamStatistics statistics = sampleStream(1_000_000, _ -> 0);
        String sql = "SELECT SUM(amount) OVER (ORDER BY event_time %s PRECEDING) FROM events";

        assertThat(chooseStrategy(sql.formatted("ROWS 9"), statistics)).isEqualTo(Strategy.TIME);
        assertThat(chooseStrategy(sql.formatted("RANGE INTERVAL '1' SECOND"), statistics))
                .isEqualTo(Strategy.SINGLE);
    }

    @Test
    void routesFrameByKeyIfItsFrequentKeysCanBeSplit() {
        StreamStatistics statistics = sampleStream(1_000_000, _ -> random.nextInt(2));

        assertThat(chooseStrategy(FRAME_BY_NAME, statistics)).isEqualTo(Strategy.KEY);
    }

    @Test
    void addsNoExchangeForSelectiveQueryBesideOneWithItsKey() {
        StreamStatistics statistics = sampleStream(1_000_000, _ -> random.nextInt(5000));
        StandingQuery running = createQuery(FRAME_BY_NAME, Strategy.KEY);

        assertThat(chooseStrategy(FRAME_BY_NAME + "WHERE name LIKE 'k123%' AND amount = 1", statistics, running))
                .isEqualTo(Strategy.KEY);
    }

    @Test
    void runsSelectiveQueryInOneTask() {
        StreamStatistics statistics = sampleStream(1_000_000, _ -> random.nextInt(5000));

        assertThat(chooseStrategy(FRAME_BY_NAME + "WHERE name LIKE 'k123%'", statistics))
                .isEqualTo(Strategy.SINGLE);
        assertThat(chooseStrategy(FRAME_BY_NAME + "WHERE name LIKE 'k%'", statistics))
                .isEqualTo(Strategy.KEY);
    }

    @Test
    void sizesResultTopicBySelectivityThroughJoin() {
        StreamStatistics statistics = sampleStream(1_000_000, _ -> random.nextInt(200));
        String joined = FRAME_BY_NAME + "JOIN owners o ON o.name = e.name ";

        assertThat(Stream.of(FRAME_BY_NAME, joined, joined + "WHERE team = 1", FRAME_BY_NAME + "WHERE 10 / amount > 20")
                        .map(sql -> Planner.choosePartitionCount(translateQuery(sql), statistics)))
                .containsExactly(16, 8, 4, 1);
    }

    @Test
    void revisesOnlyUnforcedStrategyAndOnlyOnce() {
        StreamStatistics statistics = sampleStream(40_000, _ -> random.nextInt(5000));
        List<StandingQuery> running = List.of(createQuery(SUM_BY_NAME, Strategy.TWO_PHASE));
        PlanningContext context = new PlanningContext(TestStream.TABLE, running, PlanChoices.NONE, statistics);

        PlanChoices revised =
                StrategyReviser.reviseStrategies(context, Set.of(1)).orElseThrow();

        assertThat(revised.strategies()).isEqualTo(Map.of(1, Strategy.KEY));
        assertThat(StrategyReviser.reviseStrategies(context, Set.of())).isEmpty();
        assertThat(StrategyReviser.reviseStrategies(
                        new PlanningContext(TestStream.TABLE, running, revised, statistics), Set.of(1)))
                .isEmpty();
    }

    @Test
    void predictsDistinctCountsBelowAndAboveSampleSize() {
        FrequencyProfile profile = new FrequencyProfile(
                random.longs(StreamSample.TARGET_ROW_COUNT, 0, 50_000).toArray());

        for (int rowCount : new int[] {1000, 50_000, 1_000_000}) {
            assertThat(profile.estimateDistinctCount(rowCount))
                    .isCloseTo(
                            (double)
                                    random.longs(rowCount, 0, 50_000).distinct().count(),
                            withinPercentage(10));
        }
    }

    @Test
    void predictsDistinctCountOfLongTail() {
        long[] values = random.doubles(200_000)
                .mapToLong(exponent -> (long) Math.pow(1e6, exponent))
                .toArray();
        FrequencyProfile profile = new FrequencyProfile(Arrays.copyOf(values, StreamSample.TARGET_ROW_COUNT));

        assertThat(profile.estimateDistinctCount(values.length))
                .isCloseTo((double) Arrays.stream(values).distinct().count(), withinPercentage(15));
    }

    @Test
    void routesByPartOfTheKeyOnlyIfThatExchangeExists() {
        StreamStatistics statistics = sampleStream(1_000_000, _ -> random.nextInt(5000));
        String sql = "SELECT COUNT(*)" + WINDOWS + "GROUP BY name, amount, window_start, window_end";

        assertThat(choosePartitioning(sql, statistics).placement()).isEqualTo(Placement.DEFAULT);
        assertThat(choosePartitioning(sql, statistics, createQuery(FRAME_BY_NAME, Strategy.KEY))
                        .placement()
                        .keyIndexes())
                .hasSize(1);
    }

    @Test
    void spreadsRangeFramesOverGroupsOnlyIfAKeyIsFrequent() {
        StreamStatistics skewed = sampleStream(1_000_000, _ -> random.nextBoolean() ? 0 : random.nextInt(1000));

        assertThat(listOperatorGroups("RANGE INTERVAL '1' SECOND", skewed))
                .startsWith(1, 1)
                .contains(2, 3);
        assertThat(listOperatorGroups(
                        "RANGE INTERVAL '1' SECOND", sampleStream(1_000_000, _ -> random.nextInt(50_000))))
                .containsOnly(1);
        assertThat(listOperatorGroups("ROWS 9", skewed)).containsOnly(0);
    }

    @Test
    void limitsParallelismOnlyIfOneReaderWouldSendToManyTasks() {
        IntUnaryOperator drawKey = _ -> random.nextInt(1000);

        assertThat(choosePartitioning(FRAME_BY_NAME, sampleStream(1_000_000, drawKey, 2000, _ -> 0))
                        .placement()
                        .maxParallelism())
                .isBetween(8, 128);
        assertThat(choosePartitioning(FRAME_BY_NAME, sampleStream(1_000_000, drawKey))
                        .placement())
                .isEqualTo(Placement.DEFAULT);
    }

    private String explainWithReaders(IntUnaryOperator readerOfPartition) {
        StreamStatistics statistics = sampleStream(1_000_000, _ -> 0, TASK_COUNT, readerOfPartition);
        return Planner.explainQuery(
                createQuery(SUM_BY_NAME, Strategy.KEY),
                new PlanningContext(TestStream.TABLE, List.of(), PlanChoices.NONE, statistics),
                Map.of());
    }

    private StreamStatistics sampleStream(int rowsPerSecond, IntUnaryOperator drawKeyInPartition) {
        return sampleStream(rowsPerSecond, drawKeyInPartition, TASK_COUNT, partition -> partition);
    }

    private StreamStatistics sampleStream(
            int rowsPerSecond, IntUnaryOperator drawKeyInPartition, int taskCount, IntUnaryOperator readerOfPartition) {
        List<SampledRow> rows = new ArrayList<>();
        for (int row = 0; row < StreamSample.TARGET_ROW_COUNT; row++) {
            int partition = row % TASK_COUNT;
            rows.add(new SampledRow(
                    Position.toSequence(partition, row / TASK_COUNT),
                    List.of(
                            "k" + drawKeyInPartition.applyAsInt(partition),
                            random.nextLong(10),
                            row * 1_000_000_000L / rowsPerSecond)));
        }
        List<List<Object>> owners = LongStream.range(0, 120)
                .mapToObj(key -> List.<Object>of("k" + key, key % 2))
                .toList();
        return SampleAnalyzer.analyzeSample(
                new StreamSample(TestStream.TABLE, rows, Map.of()),
                taskCount,
                readerOfPartition,
                table -> ReferenceVersion.of(table, owners));
    }

    private static List<Integer> listOperatorGroups(String frame, StreamStatistics statistics) {
        List<StandingQuery> running = new ArrayList<>();
        for (int id = 0; id < 10; id++) {
            String sql = FRAME_BY_NAME.replace("ROWS 9", frame) + "WHERE amount <> " + id;
            Partitioning chosen = choosePartitioning(sql, statistics, running.toArray(StandingQuery[]::new));
            running.add(new StandingQuery(id, "q" + id, translateQuery(sql), 0, chosen.strategy(), DataFormat.JSON, 1)
                    .withPlacement(chosen.placement()));
        }
        return running.stream().map(query -> query.placement().operatorGroup()).toList();
    }

    private static Strategy chooseStrategy(String sql, StreamStatistics statistics, StandingQuery... running) {
        return choosePartitioning(sql, statistics, running).strategy();
    }

    private static Partitioning choosePartitioning(String sql, StreamStatistics statistics, StandingQuery... running) {
        return Planner.choosePartitioning(
                translateQuery(sql),
                null,
                new PlanningContext(TestStream.TABLE, List.of(running), PlanChoices.NONE, statistics));
    }

    private static StandingQuery createQuery(String sql, Strategy strategy) {
        return new StandingQuery(1, "running", translateQuery(sql), Long.MIN_VALUE, strategy, DataFormat.JSON, 1);
    }

    private static LogicalPlan translateQuery(String sql) {
        return QueryTranslator.translateQuery(SqlText.of(sql), List.of(TestStream.TABLE, OWNERS));
    }
}

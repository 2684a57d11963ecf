package io.bullpen.planner.skew;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.plan.physical.KeySplit;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.planner.PlanningContext;
import io.bullpen.planner.TestCatalog;
import io.bullpen.planner.cost.RecentRows;
import io.bullpen.planner.cost.StreamStatistics;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeySplitChooserTest {

    private static final String SHORT_FRAME = "ROWS 9";
    private static final String RANGE_FRAME = "RANGE INTERVAL '1' SECOND";

    private final Random random = new Random(1);
    private PlanCosts costs;
    private double firstPartitionExcess;
    private int shardsPerTask = 1;
    private boolean hasHeadroom;

    @BeforeEach
    void planFramesBySymbol() throws IOException {
        planQueries(createFrames(4, "symbol", SHORT_FRAME));
    }

    @ParameterizedTest
    @CsvSource({"1, 1.0, false", "4, 0.08, false", "2, 1.0, true", "4, 0.5, true", "16, 0.08, true", "200, 0.08, true"})
    void splitsOnlyForALargeImbalance(int taskCount, double hotShare, boolean expectedSplit) {
        assertThat(!chooseSplits(taskCount, "A", hotShare, List.of()).isEmpty()).isEqualTo(expectedSplit);
    }

    @ParameterizedTest
    @CsvSource({"16, 0.08", "64, 0.5", "200, 0.08", "200, 0.5"})
    void ignoresSamplingNoise(int taskCount, double hotShare) {
        List<KeySplit> current = chooseSplits(taskCount, "A", hotShare, List.of());

        for (int round = 0; round < 30; round++) {
            assertThat(chooseSplits(taskCount, "A", hotShare, current))
                    .isNotEmpty()
                    .isSameAs(current);
        }
    }

    @Test
    void followsTheHotKeyItsShareAndTheTaskCount() {
        List<KeySplit> current = chooseSplits(16, "A", 0.08, List.of());

        assertThat(chooseSplits(16, "B", 0.08, current)
                        .getFirst()
                        .keys()
                        .getFirst()
                        .text())
                .isEqualTo("B");
        assertThat(chooseSplits(200, "A", 0.5, chooseSplits(200, "A", 0.08, List.of()))
                        .getFirst()
                        .keys()
                        .getFirst()
                        .share())
                .isGreaterThan(0.4);
        assertThat(chooseSplits(200, "A", 0.08, current).getFirst().keys())
                .hasSizeGreaterThan(50)
                .hasSizeGreaterThan(current.getFirst().keys().size());
        // A gain that is too small to begin a split does not end one, or sampling noise would alternate the two plans.
        assertThat(chooseSplits(4, "A", 0.08, current)).isSameAs(current);
        assertThat(chooseSplits(4, "A", 0.08, List.of())).isEmpty();
        assertThat(chooseSplits(2, "A", 0.02, current)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"4, 4, 0.3, false", "16, 16, 0.08, false", "16, 16, 0.9, true", "64, 4, 0.08, true"})
    void splitsOnlyAKeyThatTheThreadsOfItsTaskCannotDivideByQuery(
            int shardCount, int threadCount, double hotShare, boolean expectedSplit) {
        shardsPerTask = threadCount;

        assertThat(!chooseSplits(shardCount, "A", hotShare, List.of()).isEmpty())
                .isEqualTo(expectedSplit);
    }

    @ParameterizedTest
    @CsvSource({"4, 0.2, false", "4, 0.5, true", "64, 0.08, true"})
    void splitsOnlyForALargeGainWhileThreadsHaveHeadroom(int taskCount, double hotShare, boolean expectedSplit) {
        List<KeySplit> saturatedSplits = chooseSplits(taskCount, "A", hotShare, List.of());
        assertThat(saturatedSplits).isNotEmpty();
        hasHeadroom = true;

        assertThat(!chooseSplits(taskCount, "A", hotShare, List.of()).isEmpty()).isEqualTo(expectedSplit);
        assertThat(chooseSplits(taskCount, "A", hotShare, saturatedSplits)).isSameAs(saturatedSplits);
    }

    @Test
    void splitsNothingIfEveryOperatorNeedsAllRowsOfItsKey() throws IOException {
        planQueries(createFrames(4, "symbol", RANGE_FRAME));

        assertThat(chooseSplits(8, "A", 0.5, List.of())).isEmpty();
    }

    @Test
    void givesNoSlicesToTheOwnerOfExpensiveRangeFrames() throws IOException {
        planQueries(createFrames(4, "symbol", SHORT_FRAME) + createFrames(2, "venue", RANGE_FRAME));

        List<KeySplit> splits = chooseSplits(8, "A", 0.5, List.of());

        assertThat(splits).extracting(KeySplit::column).containsExactly("symbol");
        assertThat(splits.getFirst().taskWeights()).hasSize(8).containsOnlyOnce(0.0);
    }

    @Test
    void givesNoSlicesToTheReaderOfAHeavyPartition() {
        firstPartitionExcess = 0.6;

        assertThat(chooseSplits(8, "A", 0.5, List.of()).getFirst().taskWeights())
                .startsWith(0.0)
                .containsOnlyOnce(0.0);
    }

    @Test
    void splitsTheSourceOnlyIfAHeavyPartitionFeedsSeveralExchanges() throws IOException {
        planQueries(Stream.of("symbol", "venue", "side", "quantity", "price")
                .map(key -> createFrames(2, key, SHORT_FRAME))
                .collect(Collectors.joining()));
        assertThat(chooseSplits(8, "1", 0.02, List.of())).noneMatch(KeySplit::splitsSource);

        firstPartitionExcess = 0.6;

        assertThat(chooseSplits(8, "1", 0.02, List.of())).anyMatch(KeySplit::splitsSource);
    }

    @Test
    void splitsOneColumnOfACompoundKey() throws IOException {
        planQueries(createFrames(4, "symbol, venue", SHORT_FRAME));

        KeySplit split = chooseSplits(8, "A", 0.5, List.of()).getFirst();

        assertThat(Stream.concat(Stream.of(split.column()), split.otherColumns().stream()))
                .containsExactlyInAnyOrder("symbol", "venue");
    }

    private static String createFrames(int count, String keys, String frame) {
        return IntStream.range(0, count)
                .mapToObj(index ->
                        "CREATE QUERY q AS SELECT SUM(price) OVER (PARTITION BY %s ORDER BY trade_time %s PRECEDING) FROM trades WHERE quantity <> %d;"
                                .formatted(keys, frame, index))
                .collect(Collectors.joining());
    }

    private void planQueries(String script) throws IOException {
        List<StandingQuery> queries = new TestCatalog("").createQueries(script, 0);
        costs = PlanCosts.estimateCosts(new PlanningContext(
                queries.getFirst().plan().findStream(), queries, PlanChoices.NONE, StreamStatistics.ASSUMED));
    }

    /** Samples one hot key above 10,000 others whose shares fall with their rank, from about 4%. */
    private List<KeySplit> chooseSplits(int taskCount, String hotKey, double hotShare, List<KeySplit> current) {
        int rowCount = Math.max(4096, 190 * taskCount);
        Map<String, Double> shares = new HashMap<>();
        for (int row = 0; row < rowCount; row++) {
            String key = random.nextDouble() < hotShare
                    ? hotKey
                    : String.valueOf((int) (2 * Math.pow(5000, random.nextDouble())));
            shares.merge(key, 1.0 / rowCount, Double::sum);
        }
        Map<Integer, Double> partitionShares = new HashMap<>(Map.of(0, firstPartitionExcess));
        IntStream.range(0, taskCount)
                .forEach(partition ->
                        partitionShares.merge(partition, (1 - firstPartitionExcess) / taskCount, Double::sum));
        return KeySplitChooser.chooseSplits(
                costs,
                new EqualColumns(rowCount, shares, partitionShares),
                IntStream.range(0, taskCount)
                        .mapToObj(shard -> shard / shardsPerTask)
                        .toList(),
                partition -> partition,
                current,
                hasHeadroom);
    }

    /** Rows that have one value in all their columns. */
    private record EqualColumns(int rowCount, Map<String, Double> shares, Map<Integer, Double> partitionShares)
            implements RecentRows {
        @Override
        public int countRecentRows() {
            return rowCount;
        }

        @Override
        public List<KeySplit.SplitKey> listFrequentValues(int columnIndex, double minShare) {
            return shares.entrySet().stream()
                    .filter(entry -> entry.getValue() >= minShare)
                    .map(entry -> new KeySplit.SplitKey(entry.getKey(), entry.getValue()))
                    .sorted(Comparator.comparingDouble(KeySplit.SplitKey::share).reversed())
                    .toList();
        }

        @Override
        public Map<List<String>, Double> findFrequentKeys(List<Integer> columnIndexes, double minShare) {
            return listFrequentValues(0, minShare).stream()
                    .collect(Collectors.toMap(
                            key -> Collections.nCopies(columnIndexes.size(), key.text()), KeySplit.SplitKey::share));
        }

        @Override
        public Map<Integer, Double> findPartitionShares() {
            return partitionShares;
        }
    }
}

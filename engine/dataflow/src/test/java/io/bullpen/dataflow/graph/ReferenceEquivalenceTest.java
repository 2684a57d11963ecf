package io.bullpen.dataflow.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.EvaluationError;
import io.bullpen.data.Hashing;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.planner.Planner;
import io.bullpen.reference.ReferenceExecutor;
import io.bullpen.sql.binder.QueryTranslator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The output of fixed query sets equals that of the reference executor, whatever the steps, task counts,
 * strategies, restores and plan changes. {@code -DfirstSeed=N} and {@code -DseedCount=N} select other seeds.
 */
class ReferenceEquivalenceTest {
    static IntStream listSeeds() {
        int firstSeed = Integer.getInteger("firstSeed", 0);
        return IntStream.range(firstSeed, firstSeed + Integer.getInteger("seedCount", 5));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void runsTheBasicWorkloadInStepsOfSeveralBatches(int seed) throws IOException {
        checkTradeQueries(TradeWorkloads.DIRECTORY.resolve("basic.sql"), seed, 20_000);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void runsTheWorkloadsOf300Queries(int seed) throws IOException {
        checkTradeQueries(
                TradeWorkloads.DIRECTORY.resolve(seed % 4 == 1 ? "firehose.sql" : "standard.sql"), seed, 1000);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void runsQueriesThatShareOperatorsAndRemoveRows(int seed) throws IOException {
        checkTradeQueries(Path.of("src/test/resources/shared-operators.sql"), seed, seed % 5 == 4 ? 6000 : 1000);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void runsOperatorsThatCompactTheirRows(int seed) throws IOException {
        checkTradeQueries(Path.of("src/test/resources/expiring-rows.sql"), seed, 8000);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void runsFramesThatSpanTimeSlices(int seed) throws IOException {
        checkTradeQueries(Path.of("src/test/resources/sliced-frames.sql"), seed, 800);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void runsStatisticsWithLargeStates(int seed) throws IOException {
        checkTradeQueries(Path.of("src/test/resources/statistics.sql"), seed, seed == 0 ? 6000 : 1000);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void runsQueriesWhoseOperatorsCannotBeDeferred(int seed) throws IOException {
        // These cases arise only under some strategies, so each seed draws several scenarios.
        for (int draw = 0; draw < 8; draw++) {
            checkTradeQueries(Path.of("src/test/resources/deferred-operators.sql"), seed * 8 + draw, 50);
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void removesResultRowsAboveTheSizeLimit(int seed) throws IOException {
        Random random = new Random(Hashing.mixWord(seed));
        GraphWorkload workload =
                new TradeWorkloads(random).createWorkload(Path.of("src/test/resources/large-results.sql"), 10);
        String venue = "é".repeat(StandingQuery.MAX_RESULT_STRING_BYTES / 2);
        for (int offset = 4; offset < 8; offset++) {
            workload.rows().get(offset).set(TradeWorkloads.VENUE_COLUMN, venue);
            workload.rows().get(offset).set(TradeWorkloads.SIDE_COLUMN, offset < 6 ? null : "B");
        }
        LogicalPlan plan =
                QueryTranslator.translateQuery(workload.queriesByName().get("plain"), List.of(workload.stream()));

        ReferenceExecutor.Result result =
                ReferenceExecutor.of(plan).executeRows(new GraphScenario(workload, random).getRows());

        assertThat(result.errors())
                .allMatch(removed -> removed.error() == EvaluationError.RESULT_TOO_LARGE)
                .extracting(ReferenceExecutor.RowError::offset)
                .containsExactlyInAnyOrder(6L, 7L);
        new GraphScenario(workload, random).checkEngineOutput();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void runsJoinsAndUnionsOfTwoStreams(int seed) throws IOException {
        Random random = new Random(Hashing.mixWord(seed));
        GraphWorkload workload =
                new TradeWorkloads(random).createWorkload(Path.of("src/test/resources/several-streams.sql"), 500);
        new GraphScenario(
                        (seed % 3 == 2 ? workload.withPartitioning(TradeWorkloads.SYMBOL_COLUMN) : workload)
                                .withSecondStream(random),
                        random)
                .checkEngineOutput();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void omitsOnlyThePairsThatNoQueryNeeds(int seed) throws IOException {
        Random random = new Random(Hashing.mixWord(seed));
        GraphWorkload workload =
                new TradeWorkloads(random).createWorkload(Path.of("src/test/resources/selective-joins.sql"), 800);
        new GraphScenario(workload.withSecondStream(random), random).checkEngineOutput();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void storesEveryRowThatAShortJoinNeeds(int seed) throws IOException {
        Random random = new Random(Hashing.mixWord(seed));
        GraphWorkload workload =
                new TradeWorkloads(random).createWorkload(Path.of("src/test/resources/short-joins.sql"), 2000);
        new GraphScenario(workload.withSecondStream(random), random).checkEngineOutput();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void aggregatesTheMatchesOfEachLeftRow(int seed) throws IOException {
        Random random = new Random(Hashing.mixWord(seed));
        GraphWorkload workload = new TradeWorkloads(random)
                .createWorkload(Path.of("src/test/resources/aggregated-joins.sql"), seed == 0 ? 3000 : 600)
                .withSecondStream(random);
        GraphScenario scenario = new GraphScenario(workload, random);

        scenario.checkEngineOutput();

        assertThat(scenario.getLifetimes())
                .extracting(lifetime -> lifetime.query())
                .filteredOn(query ->
                        Planner.buildPlan(workload.streams(), List.of(query), PlanChoices.NONE).nodes().stream()
                                .anyMatch(node -> node.operator() instanceof PhysicalOperator.Join join
                                        && join.rangeCalls().isEmpty()))
                .extracting(StandingQuery::name)
                .containsOnly("right_groups", "rounded_pairs", "failing_pairs");
    }

    /** Each key has enough panes for a sort of its own, or for the clusters of the exchange by symbol. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void runsPanesOnSortedTiles(int seed, @TempDir Path directory) throws IOException {
        StringBuilder script = new StringBuilder();
        for (int index = 0; index < (seed % 2 == 0 ? 12 : 0); index++) {
            script.append("""
                    CREATE QUERY frame_%d AS SELECT LAG(price) OVER (PARTITION BY symbol ORDER BY trade_time) AS previous
                    FROM trades WHERE trade_id %% 50 = %1$d;
                    """.formatted(index));
        }
        List<String> keys = List.of("sector", "side", "sector, venue", "t.symbol, side", "t.symbol");
        for (int index = 0; index < 50 * keys.size(); index++) {
            script.append("""
                    CREATE QUERY window_%d AS SELECT %s, SUM(quantity) AS volume, FIRST_VALUE(price) AS open_price, MAX(industry) AS last_industry
                    FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '5' SECOND)) t
                    %s JOIN symbols s ON t.symbol = s.symbol WHERE %s > %1$d GROUP BY %2$s, window_start, window_end;
                    """.formatted(
                            index,
                            keys.get(index % keys.size()),
                            seed % 3 == 0 ? "LEFT" : "",
                            index % 3 == 0 ? "100000 / quantity" : "quantity"));
        }
        checkTradeQueries(Files.writeString(directory.resolve("panes.sql"), script), seed, 2000);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsTheOtherQueriesExactWhenSomeAreStopped(int seed) throws IOException {
        Random random = new Random(Hashing.mixWord(seed));
        for (String name : List.of(
                "shared-operators",
                "sliced-frames",
                "statistics",
                "expiring-rows",
                "several-streams",
                "selective-joins")) {
            GraphWorkload workload = new TradeWorkloads(random)
                    .createWorkload(Path.of("src/test/resources/%s.sql".formatted(name)), 500);
            boolean hasTwoStreams = name.equals("several-streams") || name.equals("selective-joins");
            new GraphScenario(hasTwoStreams ? workload.withSecondStream(random) : workload, random)
                    .checkOutputBesideStoppedQueries();
        }
    }

    @Test
    void reportsTheOverflowOfACastInsideAComparison() throws IOException {
        checkTradeQueries(Path.of("src/test/resources/narrowing-casts.sql"), 0, 3000);
    }

    @Test
    @EnabledIfSystemProperty(named = "firstSeed", matches = ".+", disabledReason = "takes as long as the other tests")
    void runsQueriesWithManyShortLivedKeys() throws IOException {
        checkTradeQueries(
                Path.of("src/test/resources/many-keys.sql"),
                listSeeds().findFirst().orElseThrow(),
                150_000);
    }

    private static void checkTradeQueries(Path queryFile, int seed, int rowCount) throws IOException {
        Random random = new Random(Hashing.mixWord(seed));
        GraphWorkload workload = new TradeWorkloads(random).createWorkload(queryFile, rowCount);
        new GraphScenario(seed % 3 == 2 ? workload.withPartitioning(TradeWorkloads.SYMBOL_COLUMN) : workload, random)
                .checkEngineOutput();
    }
}

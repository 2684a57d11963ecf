package io.bullpen.dataflow.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Hashing;
import io.bullpen.fixtures.RandomQuery;
import io.bullpen.fixtures.RandomWorkload;
import io.bullpen.fixtures.WorkloadProfile;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.sql.SqlText;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the engine, the reference executor and DuckDB on random schemas, rows and queries. Each seed also draws the
 * strategies, split keys, steps, task counts, restores and plan changes. {@code -DfirstSeed=N} and {@code -DseedCount=N}
 * select other seeds, and {@code -DrowCount=N} gives the long runs of a key that vectorized loops need.
 */
class RandomQueryTest {
    private static final int QUERY_COUNT = 24;
    private static final int ROW_COUNT = Integer.getInteger("rowCount", 400);

    static IntStream listSeeds() {
        int firstSeed = Integer.getInteger("firstSeed", 0);
        return IntStream.range(firstSeed, firstSeed + Integer.getInteger("seedCount", 12));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void equalsReferenceAndDuckDb(int seed) throws SQLException {
        RandomWorkload generator = new RandomWorkload(seed, WorkloadProfile.PORTABLE);
        compareWithDuckDb(seed, generator, generateQueries(generator, QUERY_COUNT));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void equalsDuckDbWithTwoConstructsInOneSelect(int seed) throws SQLException {
        RandomWorkload generator = new RandomWorkload(seed, WorkloadProfile.PORTABLE);
        Map<String, RandomQuery> queriesByName = new LinkedHashMap<>();
        while (queriesByName.size() < QUERY_COUNT / 2) {
            queriesByName.put("query_" + queriesByName.size(), generator.generateConstructPair());
        }
        queriesByName.put("approximations", generator.generateApproximations());
        compareWithDuckDb(seed, generator, queriesByName);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void searchesTheReferenceTable(int seed) throws SQLException {
        RandomWorkload generator =
                new RandomWorkload(seed, seed % 2 == 0 ? WorkloadProfile.PORTABLE : WorkloadProfile.FULL);
        Map<String, RandomQuery> queriesByName = new LinkedHashMap<>();
        while (queriesByName.size() < QUERY_COUNT / 2) {
            queriesByName.put("query_" + queriesByName.size(), generator.generateTableSearch());
        }
        if (seed % 2 == 0) {
            compareWithDuckDb(seed, generator, queriesByName);
        } else {
            new GraphScenario(
                            createWorkload(seed, generator, queriesByName, ROW_COUNT),
                            new Random(Hashing.mixWord(seed)))
                    .checkEngineOutput();
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void emitsTheChangesOfEachSnapshot(int seed) throws SQLException {
        RandomWorkload generator =
                new RandomWorkload(seed, seed % 2 == 0 ? WorkloadProfile.PORTABLE : WorkloadProfile.FULL);
        Map<String, RandomQuery> queriesByName = new LinkedHashMap<>();
        while (queriesByName.size() < QUERY_COUNT / 2) {
            generator
                    .generateChangingQueries(2)
                    .forEach(query -> queriesByName.put("query_" + queriesByName.size(), query));
        }
        // It can share panes and exchanges with them.
        queriesByName.put("other", generator.generateQuery());
        if (seed % 2 == 0) {
            compareWithDuckDb(seed, generator, queriesByName);
        } else {
            new GraphScenario(
                            createWorkload(seed, generator, queriesByName, ROW_COUNT),
                            new Random(Hashing.mixWord(seed)))
                    .checkEngineOutput();
        }
    }

    private static void compareWithDuckDb(int seed, RandomWorkload generator, Map<String, RandomQuery> queriesByName)
            throws SQLException {
        GraphWorkload workload = createWorkload(seed, generator, queriesByName, ROW_COUNT);
        GraphScenario scenario = new GraphScenario(workload, new Random(Hashing.mixWord(seed)));

        List<List<List<Object>>> rowsByQueryId = scenario.checkEngineOutput();

        try (DuckDbOracle oracle = new DuckDbOracle(workload, scenario)) {
            for (GraphScenario.Lifetime lifetime : scenario.getLifetimes()) {
                StandingQuery query = lifetime.query();
                oracle.assertEqualRows(queriesByName.get(query.name()), lifetime, rowsByQueryId.get(query.id()));
            }
        }
        assertThat(rowsByQueryId).anyMatch(rows -> !rows.isEmpty());
    }

    /** DuckDB fails a whole query on an evaluation error, and has other limits of precision, so it is omitted here. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void equalsReferenceOnExtremeValuesAndErrors(int seed) {
        // Every eighth seed has fewer queries, and steps of several batches.
        int scale = seed % 8 == 7 ? 6 : 1;
        RandomWorkload generator = new RandomWorkload(seed, WorkloadProfile.FULL);
        GraphWorkload workload =
                createWorkload(seed, generator, generateQueries(generator, QUERY_COUNT / scale), ROW_COUNT * scale);

        new GraphScenario(workload, new Random(Hashing.mixWord(seed))).checkEngineOutput();
    }

    private static Map<String, RandomQuery> generateQueries(RandomWorkload generator, int minimumCount) {
        Map<String, RandomQuery> queriesByName = new LinkedHashMap<>();
        while (queriesByName.size() < minimumCount) {
            List<RandomQuery> queries = new ArrayList<>(generator.generateSimilarQueries(3));
            Collections.addAll(
                    queries,
                    generator.generateQuery(),
                    generator.generateQuery(),
                    generator.generateExpressionQuery(3));
            queries.forEach(query -> queriesByName.put("query_" + queriesByName.size(), query));
        }
        return queriesByName;
    }

    private static GraphWorkload createWorkload(
            int seed, RandomWorkload generator, Map<String, RandomQuery> queriesByName, int rowCount) {
        Map<String, SqlText> textsByName = new LinkedHashMap<>();
        queriesByName.forEach((name, query) -> textsByName.put(name, SqlText.of(query.sql())));
        GraphWorkload workload = new GraphWorkload(
                List.of(generator.getStream()),
                generator.getReference(),
                textsByName,
                generator.generateRows(rowCount * 3 / 2),
                generator::generateReferenceRows);
        return (seed % 3 == 2 ? workload.withPartitioning(0) : workload)
                .withSecondStream(new Random(Hashing.mixWord(seed)));
    }
}

package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.QueryEntry;
import io.bullpen.expectation.ExpectedFailure;
import io.bullpen.faults.promise.MemoryLimitFixture;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs with a heap of 20 MiB per task and no disk, which allows 8 MiB of state and 1 MiB per step. */
class MemoryLimitTest extends MemoryLimitFixture implements ClusterInternals {
    @Test
    void suspendsTheLargestQueriesWhenOnlyTheirSumExceedsTheLimit() throws IOException {
        startClusterWithSixQueries();
        execute("CREATE QUERY small AS " + TOTALS + " WHERE name = 'k0'");
        runFeed(3000);
        appendKeys(3000, 1000);
        runFeedWithCurrentOutput("small", 10_000);

        assertThat(getCatalog().queries().values().stream()
                        .map(QueryEntry::suspension)
                        .filter(Objects::nonNull))
                .hasSizeBetween(1, 3)
                .allMatch(reason -> reason.endsWith("add disk space, workers or heap"));
        assertThat(getState("small")).isEqualTo("running");

        // Each state file has needed several transactions. The worker returns with one thread, so it needs the disk.
        Files.delete(directory.resolve("spill"));
        cluster.getProcess("worker").kill();
        cluster.restartNode("worker");
        appendKeys(3000, 1000);
        runFeed(10_000);
        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.results.small")).isGreaterThan(190);
    }

    @Test
    @ExpectedFailure(bug = "K28a", message = "generation after the burst")
    void suspendsQueriesWithoutARestartIfABurstFillsTheMemory() {
        startClusterWithSixQueries();
        execute("CREATE QUERY small AS " + TOTALS + " WHERE name = 'k0'");
        runFeed(3000);
        int generation = getGenerationNumber("small");
        appendKeys(5000, 1000);
        runFeed(40_000);
        if (getGenerationNumber("small") != generation) {
            // The output must be correct after restarts too, whose recovery can exceed 40 s.
            runFeed(160_000);
        }

        assertOutputIsCurrent("small");
        assertOutputEqualsReference();
        assertThat(getGenerationNumber("small"))
                .as("generation after the burst")
                .isEqualTo(generation);
    }

    @Test
    void stopsManyQueriesInFewRestartsIfTheyExhaustTheMemoryTogether() {
        startClusterWithQueries(
                IntStream.range(0, 24).mapToObj("q%d"::formatted).toList());
        execute("CREATE QUERY small AS " + TOTALS + " WHERE name = 'k0'");
        runFeed(3000);
        int generation = getGenerationNumber("small");
        appendKeys(2000, 1000);
        runFeed(200_000);

        assertOutputIsCurrent("small");
        assertOutputEqualsReference();
        // Every third restart fails a quarter of the queries. With one query each time, there are over 30 restarts.
        assertThat(getGenerationNumber("small") - generation).as("restarts").isBetween(1, 15);
    }

    @Test
    void resumesQueriesThatTheSurvivorsOfAFailureCouldNotHold() {
        startClusterWithSixQueries();
        cluster.startWorker("second", 2);
        runFeed(5000);
        appendKeys(3000, 1000);
        runFeed(5000);
        assertThat(getCatalog().queries().values()).allMatch(entry -> !entry.isSuspended());

        cluster.getProcess("second").kill();
        runFeed(10_000);
        assertThat(getCatalog().queries().values()).anyMatch(entry -> entry.isSuspended());
        cluster.getProcess("coordinator").kill();
        cluster.restartNode("coordinator");
        cluster.startWorker("second", 2);
        runFeed(50_000);

        assertThat(countAssignedShards()).isEqualTo(4);
        List<String> queries = List.of("a", "b", "c", "d", "e", "f");
        queries.forEach(this::assertOutputIsCurrent);
        assertOutputEqualsReference();
        assertThat(queries).map(this::readResults).containsOnly(readResults("a"));
    }

    @Test
    void keepsWaitingRowsInMemoryWhileTheDiskFails() {
        int generation = startClusterWithWaitingRows(14_000);

        assertOutputIsCurrent("lengths");
        assertThat(getGenerationNumber("lengths")).isEqualTo(generation);
        assertOutputEqualsReference();
    }

    @Test
    void failsNoQueryIfWaitingRowsFitNeitherTheMemoryNorTheDisk() throws IOException {
        startClusterWithWaitingRows(24_000);
        runFeed(20_000);
        assertThat(explainState("lengths")).contains("rows that wait for the watermark");

        Files.delete(directory.resolve("spill"));
        runFeed(40_000);
        assertOutputIsCurrent("lengths");
        assertOutputEqualsReference();
    }

    @Test
    @ExpectedFailure(bug = "K28", message = "failing")
    void continuesIfWaitingRowsFitNeitherTheMemoryNorTheDisk() {
        startClusterWithWaitingRows(24_000);

        assertOutputIsCurrent("lengths");
    }

    /** Appends {@code rowCount} rows of one timestamp to one partition, and returns the generation before them. */
    private int startClusterWithWaitingRows(int rowCount) {
        startClusterWithoutQuery("off");
        execute(
                "CREATE QUERY lengths AS SELECT COUNT(*) OVER (PARTITION BY CHAR_LENGTH(name) ORDER BY event_time ROWS UNBOUNDED PRECEDING) AS total FROM events");
        runFeed(10_000);
        int generation = getGenerationNumber("lengths");
        for (int row = 0; row < rowCount; row++) {
            appendEvent(0, "x".repeat(1000), 0);
        }
        runFeed(10_000);
        return generation;
    }

    private int getGenerationNumber(String query) {
        return CatalogLookup.getDataflow(getCatalog(), CatalogLookup.requireQuery(getCatalog(), query))
                .generation()
                .number();
    }

    private void startClusterWithSixQueries() {
        startClusterWithQueries(List.of("a", "b", "c", "d", "e", "f"));
    }

    private void startClusterWithQueries(List<String> names) {
        startClusterWithoutQuery("off");
        for (String name : names) {
            execute(
                    "CREATE QUERY %s AS SELECT COUNT(*) OVER (PARTITION BY name || '%s' ORDER BY event_time ROWS UNBOUNDED PRECEDING) AS total FROM events"
                            .formatted(name, name));
        }
    }
}

package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.QueryEntry;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.expectation.ExpectedFailure;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs with a heap of 20 MiB per task and no disk, which allows 8 MiB of state and 1 MiB per step. */
class MemoryLimitTest extends ClusterFixture {
    @TempDir
    static Path directory;

    MemoryLimitTest() {
        super(20 << 20, directory.resolve("spill"));
    }

    /** A regular file in the place of the directory fails every write. */
    @BeforeEach
    void blockSpillDirectory() throws IOException {
        Files.deleteIfExists(directory.resolve("spill"));
        Files.createFile(directory.resolve("spill"));
    }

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
        assertThat(getProgress("small").formatState()).isEqualTo("running");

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
        assertThat(getCatalog().queries().values()).allMatch(entry -> entry.suspension() == null);

        cluster.getProcess("second").kill();
        runFeed(10_000);
        assertThat(getCatalog().queries().values()).anyMatch(entry -> entry.suspension() != null);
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
    void resumesAQueryAlthoughTheOthersNeedNoTaskOnTheNewWorker() {
        startCluster("off");
        execute("CREATE QUERY small AS SELECT name FROM events WHERE name = 'k0'");
        cluster.startWorker("second", 2);
        runFeed(5000);
        for (int round = 0; round < 18; round++) {
            appendKeys(500, 4000 + round);
            runFeed(500);
        }
        // After five minutes, the task demand has fallen to what the running queries need.
        simulator.runFor(320_000);
        assertThat(getProgress("totals").formatState()).isEqualTo("suspended");

        cluster.startWorker("third", 2);
        cluster.startWorker("fourth", 2);
        runFeed(50_000);

        assertOutputIsCurrent("totals");
        assertOutputEqualsReference();
    }

    @Test
    void failsAllQueriesIfTheyShareTheStateThatDoesNotFit() throws IOException {
        Files.delete(directory.resolve("spill"));
        startClusterWithoutQuery("off");
        List<String> queries = List.of("totals", "twin");
        queries.forEach(name -> execute("CREATE QUERY %s AS %s".formatted(name, TOTALS)));
        for (int round = 0; round < 15; round++) {
            appendKeys(500, 4000 + round);
            runFeed(500);
        }
        runFeed(8000);

        cluster.getProcess("worker").kill();
        blockSpillDirectory();
        cluster.startWorker("worker", 1);
        runFeed(40_000);
        assertThat(queries).map(name -> getProgress(name).formatState()).containsOnly("failed");

        Files.delete(directory.resolve("spill"));
        queries.forEach(name -> execute("ALTER QUERY %s RESUME".formatted(name)));
        runFeed(15_000);
        queries.forEach(this::assertOutputIsCurrent);
        assertOutputEqualsReference();
    }

    @Test
    void failsTheLargestQueryIfItsCheckpointFitsNeitherTheMemoryNorTheDisk() throws IOException {
        Files.delete(directory.resolve("spill"));
        startCluster("off");
        execute(
                "CREATE QUERY small AS SELECT COUNT(*) OVER (ORDER BY event_time ROWS UNBOUNDED PRECEDING) AS total FROM events");
        for (int round = 0; round < 15; round++) {
            appendKeys(500, 4000 + round);
            runFeed(500);
        }
        runFeed(8000);

        cluster.getProcess("worker").kill();
        blockSpillDirectory();
        cluster.startWorker("worker", 1);
        runFeed(40_000);

        assertThat(getProgress("totals").explainState()).contains("neither the memory nor the disk");
        assertOutputIsCurrent("small");

        Files.delete(directory.resolve("spill"));
        execute("ALTER QUERY totals RESUME");
        runFeed(15_000);
        assertOutputIsCurrent("totals");
        assertOutputEqualsReference();
    }

    @Test
    void resumesFromACheckpointThatOnceFitNeitherTheMemoryNorTheDisk() throws IOException {
        failTotalsDuringRestore();

        Files.delete(directory.resolve("spill"));
        assertTotalsResumeWithState();
    }

    @Test
    void keepsTheSavedStateIfAResumptionHasNoRoomEither() throws IOException {
        failTotalsDuringRestore();
        execute("ALTER QUERY totals RESUME");
        runFeed(30_000);
        assertThat(getProgress("totals").explainState()).contains("neither the memory nor the disk");

        Files.delete(directory.resolve("spill"));
        cluster.startWorker("second", 2);
        assertTotalsResumeWithState();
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
        assertThat(getProgress("lengths").explainState()).contains("rows that wait for the watermark");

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

    @Test
    @ExpectedFailure(bug = "K33", message = "expected: \"running\"")
    void countsMoreDistinctValuesInOneGroupThanFitTheMemory() throws IOException {
        Files.delete(directory.resolve("spill"));
        startClusterWithoutQuery("off");
        execute("""
                CREATE QUERY counts AS SELECT window_end, COUNT(DISTINCT name) AS name_count
                FROM TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '30' SECOND)
                GROUP BY window_start, window_end""");
        runFeed(2000);
        for (int round = 0; round < 10; round++) {
            appendKeys(500, 4000 + round);
            runFeed(500);
        }
        runFeed(40_000);

        assertOutputIsCurrent("counts");
    }

    @Test
    void spreadsTheWindowsOfAWatermarkJumpOverSteps() {
        startClusterWithoutQuery("off");
        execute("""
                CREATE QUERY counts AS SELECT name, window_end, COUNT(*) AS row_count
                FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '5' MINUTE))
                GROUP BY name, window_start, window_end""");
        runFeed(2000);
        appendKeys(50, 1000);
        runFeed(1000);
        long rowCount = countCommittedRows();

        execute("ALTER TABLE events ADVANCE WATERMARK TO TIMESTAMP '2100-01-01 00:00:00' FORCE");

        // A row has about 2 KB. Without a limit, one commit has at least half of the 15,000.
        for (int elapsedMillis = 0; elapsedMillis < 5000; elapsedMillis++) {
            simulator.runFor(1);
            assertThat(countCommittedRows() - rowCount).isLessThan(4000);
            rowCount = countCommittedRows();
        }
        assertThat(rowCount).isGreaterThan(15_000);
        assertOutputEqualsReference();
    }

    /** Leaves {@code totals} failed, and its first source records expired. */
    private void failTotalsDuringRestore() throws IOException {
        Files.delete(directory.resolve("spill"));
        startCluster("off");
        execute(
                "CREATE QUERY small AS SELECT name, COUNT(*) OVER (ORDER BY event_time ROWS UNBOUNDED PRECEDING) AS total FROM events WHERE name = 'k0'");
        for (int round = 0; round < 15; round++) {
            appendKeys(500, 4000 + round);
            runFeed(500);
        }
        runFeed(8000);
        expireEvents(100);
        cluster.getProcess("worker").kill();
        blockSpillDirectory();
        cluster.startWorker("worker", 1);
        runFeed(40_000);
        assertThat(getProgress("totals").formatState()).isEqualTo("failed");
        assertOutputIsCurrent("small");
    }

    /** A key that has lost its state would repeat its first total. */
    private void assertTotalsResumeWithState() {
        execute("ALTER QUERY totals RESUME");
        appendKeys(500, 4000);
        runFeed(15_000);
        assertOutputIsCurrent("totals");
        simulator.runFor(3000);

        List<String> totals = readResults("totals");
        assertThat(totals.stream().distinct().count()).isEqualTo(totals.size());
        assertThat(totals.stream().filter(row -> row.contains("xxx")).count()).isEqualTo(16 * 500);
        assertThat(totals.stream()
                        .filter(row -> row.contains("xxx\",\"total\":2"))
                        .count())
                .isEqualTo(500);
        assertThat(totals.stream().filter(row -> row.contains("k0"))).isEqualTo(readResults("small"));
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

    private long countCommittedRows() {
        return log.listOffsets("bullpen.results.counts").stream()
                .mapToLong(OffsetRange::end)
                .sum();
    }

    private void appendKeys(int keyCount, int keyLength) {
        for (int key = 0; key < keyCount; key++) {
            appendEvent(key % 2, key + "x".repeat(keyLength), 0);
        }
    }
}

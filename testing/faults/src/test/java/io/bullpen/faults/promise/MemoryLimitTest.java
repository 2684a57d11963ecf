package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.environment.log.OffsetRange;
import io.bullpen.expectation.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs with a heap of 20 MiB per task and no disk, which allows 8 MiB of state and 1 MiB per step. */
class MemoryLimitTest extends MemoryLimitFixture {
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
        assertThat(getState("totals")).isEqualTo("suspended");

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
        assertThat(queries).map(name -> getState(name)).containsOnly("failed");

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

        assertThat(explainState("totals")).contains("neither the memory nor the disk");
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
        assertThat(explainState("totals")).contains("neither the memory nor the disk");

        Files.delete(directory.resolve("spill"));
        cluster.startWorker("second", 2);
        assertTotalsResumeWithState();
    }

    @Test
    @ExpectedFailure(bug = "K33", message = "ALTER QUERY \"counts\" RESUME")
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
        assertThat(getState("totals")).isEqualTo("failed");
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

    private long countCommittedRows() {
        return log.listOffsets("bullpen.results.counts").stream()
                .mapToLong(OffsetRange::end)
                .sum();
    }
}

package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Generation;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.simulation.SimulatedBlobStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Frames of thousands of rows, which are in the logs of the state store. A task has 256 KiB of memory, and pages of 256 bytes. */
class PagedFrameTest extends ClusterFixture {
    private static final String SUMS = """
            SELECT name, SUM(CAST(SUBSTRING(name FROM 2) AS BIGINT)) OVER (PARTITION BY SUBSTRING(name FROM 1 FOR 1)
              ORDER BY event_time RANGE INTERVAL '%d' SECOND PRECEDING) AS total FROM events
            QUALIFY name LIKE '%%77'""";

    @TempDir
    static Path directory;

    private final SimulatedBlobStore blobs = new SimulatedBlobStore(simulator);
    private final Random random = new Random(1);

    PagedFrameTest() {
        super(1 << 19, directory.resolve("spill"));
    }

    @BeforeEach
    void repairDisk() throws IOException {
        Files.deleteIfExists(directory.resolve("spill"));
    }

    @Test
    void keepsItsPageFilesAcrossARestart() {
        startFrames(true, 3600);
        List<String> oldKeys = storeOldPages();

        restartWorker(2);
        runTrades(8000);
        assertThat(listPageKeys()).containsAll(oldKeys).anyMatch(key -> key.contains("/2/2."));
        assertOutputIsComplete();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsThePageFilesOfAStandbyThatTakesOverSoon(boolean soon) {
        startFrames(true, 3600);
        execute("ALTER TABLE events SET ('parallelism' = '2')");
        List<String> oldKeys = storeOldPages();
        cluster.startWorker("spare", 2);
        runTrades(15_000);
        runFeed(soon ? 0 : 100_000);
        int standbyNumber = getGeneration().standbys().getFirst().number();
        cluster.getProcess("worker").kill();
        runTrades(20_000);
        assertThat(getGeneration().number()).isEqualTo(standbyNumber);
        assertThat(listPageKeys()).filteredOn(oldKeys::contains).hasSize(soon ? oldKeys.size() : 0);

        cluster.getProcess("spare").kill();
        cluster.startWorker("spare", 2);
        runTrades(10_000);
        assertOutputIsComplete();
    }

    @Test
    void runsBeforeItHasFetchedOldPagesAndWaitsForThoseThatItNeeds() {
        startFrames(true, 45);
        blobs.refuseReads(storeOldPages());
        restartWorker(2);
        runTrades(8000);
        assertOutputIsCurrent("sums");

        runTrades(25_000);
        assertThat(getProgress("sums").formatState()).isNotIn("running", "failed");
        blobs.refuseReads(List.of());
        runFeed(60_000);
        assertOutputIsComplete();
    }

    @Test
    void namesADamagedPageFile() {
        startFrames(true, 3600);
        runTrades(20_000);
        listPageKeys().forEach(key -> blobs.getBlobs().get(key)[50]++);
        restartWorker(2);
        runTrades(10_000);

        assertThat(getProgress("sums").explainState()).contains(".pages", "its checksum does not match");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copiesThePagesOfAQueryThatFailsDuringARestore(boolean usesBlobs) throws IOException {
        startFrames(usesBlobs, 100);
        runTrades(90_000);
        runFeed(3000);
        assertThat(sumMetric(TaskMetric.PAGED_BYTES)).isPositive();
        cluster.getProcess("worker").kill();
        Files.delete(directory.resolve("spill"));
        Files.createFile(directory.resolve("spill"));
        cluster.startWorker("worker", 1);
        runFeed(40_000);
        assertThat(getProgress("sums").explainState()).contains("neither the memory nor the disk");

        repairDisk();
        execute("ALTER QUERY sums RESUME");
        runTrades(20_000);
        assertOutputIsComplete();
    }

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("seedCount", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void equalsTheReferenceThroughRandomChangesAndFaults(int seed) {
        random.setSeed(seed * 1_000_003L);
        startFrames(seed % 2 == 0, 15);
        for (int round = 0; round < 10; round++) {
            runTrades(random.nextInt(1000, 12_000));
            applyRandomEvent(round);
        }
        cluster.listNodes().forEach(cluster::restartNode);
        runTrades(20_000);
        runFeed(30_000);
        assertOutputIsComplete();
    }

    private void applyRandomEvent(int round) {
        switch (random.nextInt(9)) {
            case 0, 1 -> restartWorker(random.nextBoolean() ? 2 : random.nextInt(1, 4));
            case 2 -> cluster.startWorker("spare" + round, 2);
            case 3 -> execute("ALTER TABLE events SET ('parallelism' = '%d')".formatted(random.nextInt(1, 5)));
            case 4 -> execute("CREATE QUERY shorter%d AS %s".formatted(round, SUMS.formatted(random.nextInt(5, 20))));
            case 5 ->
                execute("CREATE QUERY history%d WITH ('start' = 'earliest') AS %s"
                        .formatted(round, SUMS.formatted(20)));
            case 6 -> suspendAndResume(round);
            case 7 -> {
                cluster.getProcess("coordinator").kill();
                cluster.restartNode("coordinator");
                runTrades(8000);
            }
            default -> blobs.disconnect(random.nextInt(8000));
        }
    }

    private void suspendAndResume(int round) {
        String name = "limited" + round;
        execute("CREATE QUERY %s WITH ('max-state' = '100 kB') AS %s".formatted(name, SUMS.formatted(30)));
        for (int second = 0; !getProgress(name).formatState().equals("suspended"); second++) {
            assertThat(second).as("seconds until the suspension").isLessThan(60);
            runTrades(1000);
        }
        runTrades(3000);
        execute("ALTER QUERY %s RESUME WITH ('max-state' = 'unlimited')".formatted(name));
    }

    private void startFrames(boolean usesBlobs, int rangeSeconds) {
        cluster.setBlobStore(usesBlobs ? blobs : null);
        startClusterWithoutQuery("off");
        execute("CREATE QUERY sums AS " + SUMS.formatted(rangeSeconds));
        runFeed(1000);
    }

    /** Appends 1,500 rows per second, over four keys. */
    private void runTrades(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            for (int row = 0; row < 150; row++) {
                appendEvent(
                        row % 2, "abcd".charAt(random.nextInt(4)) + Long.toString(random.nextLong(1L << 48)), row % 50);
            }
            runFeed(100);
        }
    }

    private void restartWorker(int threadCount) {
        cluster.getProcess("worker").kill();
        cluster.startWorker("worker", threadCount);
    }

    /** Runs for 50 s, and returns the files of the full pages of the 10 s that precede the last 10 s. */
    private List<String> storeOldPages() {
        execute("ALTER TABLE events SET ('checkpoint-interval' = '4 s')");
        runTrades(30_000);
        List<String> earlierKeys = listPageKeys();
        runTrades(10_000);
        List<String> keys = listPageKeys();
        runTrades(10_000);
        List<String> remaining = keys.stream()
                .filter(key -> listPageKeys().contains(key) && !earlierKeys.contains(key))
                .toList();
        assertThat(remaining).isNotEmpty();
        return remaining;
    }

    private Generation getGeneration() {
        return getProgress("sums").progress().dataflow().generation();
    }

    private List<String> listPageKeys() {
        return blobs.getBlobs().keySet().stream()
                .filter(key -> key.contains(".pages"))
                .toList();
    }

    private long sumMetric(TaskMetric metric) {
        return cluster.findLeader().orElseThrow().getStatus().workers().stream()
                .flatMap(worker -> worker.tasks().stream())
                .mapToLong(task -> task.metrics().get(metric))
                .sum();
    }

    private void assertOutputIsComplete() {
        assertOutputIsCurrent("sums");
        assertOutputEqualsReference();
    }
}

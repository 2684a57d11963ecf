package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Frames of thousands of rows, which are in the logs of the state store. A task has 256 KiB of memory, and pages of 256 bytes. */
class PagedFrameTest extends PagedFrameFixture {
    @Test
    void keepsItsPageFilesAcrossARestart() {
        startFrames(true, 3600);
        List<String> oldKeys = storeOldPages();

        restartWorker(2);
        runTrades(8000);
        assertThat(listPageKeys()).containsAll(oldKeys).anyMatch(key -> key.contains("/2/2."));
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
        assertThat(getState("sums")).isNotIn("running", "failed");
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

        assertThat(explainState("sums")).contains(".pages", "its checksum does not match");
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
        for (int second = 0; !getState(name).equals("suspended"); second++) {
            assertThat(second).as("seconds until the suspension").isLessThan(60);
            runTrades(1000);
        }
        runTrades(3000);
        execute("ALTER QUERY %s RESUME WITH ('max-state' = 'unlimited')".formatted(name));
    }

    private void restartWorker(int threadCount) {
        cluster.getProcess("worker").kill();
        cluster.startWorker("worker", threadCount);
    }
}

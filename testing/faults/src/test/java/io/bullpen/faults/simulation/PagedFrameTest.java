package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Generation;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.faults.promise.PagedFrameFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Frames of thousands of rows, which are in the logs of the state store. A task has 256 KiB of memory, and pages of 256 bytes. */
class PagedFrameTest extends PagedFrameFixture implements ClusterInternals {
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
        assertThat(explainState("sums")).contains("neither the memory nor the disk");

        repairDisk();
        execute("ALTER QUERY sums RESUME");
        runTrades(20_000);
        assertOutputIsComplete();
    }

    private Generation getGeneration() {
        return getProgress("sums").progress().dataflow().generation();
    }

    private long sumMetric(TaskMetric metric) {
        return cluster.findLeader().orElseThrow().getStatus().workers().stream()
                .flatMap(worker -> worker.tasks().stream())
                .mapToLong(task -> task.metrics().get(metric))
                .sum();
    }
}

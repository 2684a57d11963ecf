package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GrowthTest {
    @Test
    void coordinationPerWorkerDoesNotGrowWithTheCluster() {
        GrowthBenchmark.Figures small = GrowthBenchmark.measureCluster(100);
        GrowthBenchmark.Figures large = GrowthBenchmark.measureCluster(200);

        assertThat(large.messagesPerWorker()).isLessThan(small.messagesPerWorker());
        assertThat(large.busiestWorkerMessages()).isLessThan(small.busiestWorkerMessages());
        assertThat(large.bytesPerWorker()).isLessThan(small.bytesPerWorker());
        assertThat(large.linkCount()).isLessThan(5 * large.workerCount());
    }
}

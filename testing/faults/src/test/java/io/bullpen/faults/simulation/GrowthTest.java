package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GrowthTest {
    @Test
    void costsPerWorkerGrowAtMostWithTheSideOfTheGrid() {
        GrowthBenchmark.Figures small = GrowthBenchmark.measureCluster(100);
        GrowthBenchmark.Figures large = GrowthBenchmark.measureCluster(200);

        assertThat(large.messagesPerWorker()).isLessThan(small.messagesPerWorker());
        assertThat(large.busiestWorkerMessages()).isLessThan(small.busiestWorkerMessages());
        assertThat(large.bytesPerWorker()).isLessThan(small.bytesPerWorker());
        // A worker has links to its 18 or 27 neighbors in the grid, and one to and from the coordinator.
        assertThat(small.linkCount()).isLessThanOrEqualTo((18 + 2) * small.workerCount());
        assertThat(large.linkCount()).isLessThanOrEqualTo((27 + 2) * large.workerCount());
        assertThat(large.busiestWorkerLinks()).isLessThan(large.workerCount() / 3);
        assertThat(large.recoveryCatalogBytes()).isLessThan(small.recoveryCatalogBytes() * 3 / 2);
    }
}

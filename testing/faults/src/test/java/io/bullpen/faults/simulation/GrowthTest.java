package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GrowthTest {
    @Test
    void costsPerWorkerGrowAtMostWithTheSideOfTheGrid() {
        GrowthBenchmark.Figures small = GrowthBenchmark.measureCluster(100);
        GrowthBenchmark.Figures large = GrowthBenchmark.measureCluster(200);

        // The margin covers the rounding of the grid's side.
        assertThat(large.messagesPerWorker()).isLessThan(small.messagesPerWorker() * 11 / 10);
        assertThat(large.busiestWorkerMessages()).isLessThan(small.busiestWorkerMessages() * 11 / 10);
        assertThat(large.bytesPerWorker()).isLessThan(small.bytesPerWorker());
        assertThat(large.linkCount()).isLessThan(30 * large.workerCount());
        assertThat(large.busiestWorkerLinks()).isLessThan(large.workerCount() / 3);
        assertThat(large.recoveryCatalogBytes()).isLessThan(small.recoveryCatalogBytes() * 3 / 2);
    }
}

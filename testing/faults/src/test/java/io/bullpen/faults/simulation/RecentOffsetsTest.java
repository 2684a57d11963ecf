package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.ReplayMark;
import io.bullpen.cluster.control.RecentOffsets;
import io.bullpen.faults.fixture.ClusterFixture;
import org.junit.jupiter.api.Test;

class RecentOffsetsTest extends ClusterFixture implements ClusterInternals {
    @Test
    void keepsTheMarksOfRecentCheckpoints() {
        startCluster("off");
        runFeed(30_000);

        assertThat(getRecentOffsets().listMarks(getProgress("totals").entry().dataflowId(), "events"))
                .extracting(ReplayMark::timeNanos)
                .hasSizeGreaterThan(2)
                .isSorted();
    }

    @Test
    void samplesTheOffsetsOfAStreamWithoutQueries() {
        startClusterWithoutQuery("off");
        appendEvent(0, 0);
        simulator.runFor(70_000);

        assertThat(getRecentOffsets().findArrivalNanos(getCatalog().getStream("events"), 0, 1))
                .isLessThanOrEqualTo(simulator.getEpochMillis() * 1_000_000);
    }

    private RecentOffsets getRecentOffsets() {
        return cluster.findLeader().orElseThrow().getRecentOffsets();
    }
}

package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.faults.fixture.ClusterFixture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A merge stops the primary dataflow, so it waits while slow commits already raise that dataflow's latency. */
class MergeDeferralTest extends ClusterFixture implements ClusterInternals {
    @BeforeEach
    void startCatchUpWithSlowCommits() {
        startCluster("off");
        cluster.getProcess("worker").delayCommits("bullpen.output", 600);
        runFeed(5000);
        execute("CREATE QUERY history WITH ('start' = 'earliest') AS " + TOTALS);
    }

    @Test
    void mergesOnceLatencyHasFallen() {
        assertThat(runFeedUntilMergeStarts(20_000)).isFalse();
        assertThat(countRecords("bullpen.results.history")).isGreaterThan(400);

        cluster.getProcess("worker").delayCommits("bullpen.output", 0);
        runFeed(6000);

        assertThat(getCatalog().dataflows()).hasSize(1);
        assertOutputEqualsReference();
    }

    @Test
    void pausesBetweenTwoMerges() {
        runFeed(5000);
        execute("CREATE QUERY other WITH ('start' = 'earliest') AS " + TOTALS);
        runFeed(5000);
        assertThat(getCatalog().dataflows()).hasSize(3);
        assertThat(simulator.runUntil(() -> getCatalog().dataflows().size() < 3, 10_000))
                .isTrue();

        assertThat(simulator.runUntil(() -> getCatalog().dataflows().size() == 1, 1900))
                .isFalse();
        assertThat(simulator.runUntil(() -> getCatalog().dataflows().size() == 1, 2000))
                .isTrue();
    }

    @Test
    void startsMergeAfterThreeMinutesIfLatencyStaysHigh() {
        assertThat(runFeedUntilMergeStarts(180_000)).isFalse();
        assertThat(runFeedUntilMergeStarts(10_000)).isTrue();
    }

    private boolean runFeedUntilMergeStarts(int timeoutMillis) {
        int primaryId = getProgress("totals").entry().dataflowId();
        for (int elapsedMillis = 0; elapsedMillis < timeoutMillis; elapsedMillis += 100) {
            runFeed(100);
            if (!getCatalog().listMerges(primaryId).isEmpty()) {
                return true;
            }
        }
        return false;
    }
}

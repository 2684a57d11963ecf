package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Merge;
import io.bullpen.catalog.Namespace;
import io.bullpen.faults.fixture.ClusterFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Output continues after the only coordinator has failed while the dataflow waited for it. */
class HoldExpiryTest extends ClusterFixture implements ClusterInternals {
    private static final String RESULTS = Namespace.DEFAULT.getResultTopic("totals");

    /** The delays fall before, in and after the statement's hold. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 4, 8, 16, 32, 64})
    void endsHoldOfFailedLeader(int delayMillis) {
        startCluster("off");
        execute("CREATE QUERY dropped AS " + TOTALS);
        runFeed(2000);
        var _ = cluster.executeStatement("DROP QUERY dropped");
        simulator.runFor(delayMillis);
        cluster.getProcess("coordinator").kill();

        assertOutputContinues();
    }

    @Test
    void cancelsMergeOfFailedLeader() {
        startCluster("off");
        runFeed(2000);
        execute("CREATE QUERY history WITH ('start' = 'earliest') AS " + TOTALS);
        assertThat(simulator.runUntil(
                        () -> getCatalog().dataflows().values().stream()
                                .flatMap(dataflow -> dataflow.merges().stream())
                                .anyMatch(Merge::isPending),
                        10_000))
                .isTrue();
        cluster.getProcess("coordinator").kill();

        assertOutputContinues();
    }

    private void assertOutputContinues() {
        runFeed(19_000);
        assertThat(countRecords(RESULTS)).isGreaterThan(400);

        cluster.restartNode("coordinator");
        runFeed(10_000);
        assertOutputEqualsReference();
    }
}

package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.faults.fixture.ClusterFixture;
import org.junit.jupiter.api.BeforeEach;

/** The set-up of {@link QuerySuspensionTest}, and of the tests of its mechanisms. */
public abstract class QuerySuspensionFixture extends ClusterFixture {
    protected static final String RESUME = "ALTER QUERY actual RESUME WITH ('max-state' = 'unlimited')";

    @BeforeEach
    protected void startCluster() {
        startClusterWithoutQuery("off");
    }

    protected void assertResultsAreComplete() {
        runFeed(25_000);
        simulator.runFor(1000);
        assertThat(readResults("actual")).isNotEmpty().isEqualTo(readResults("expected"));
    }
}

package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.faults.fixture.ClusterFixture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AddedPartitionAdvanceTest extends ClusterFixture {
    private static final String ADVANCE = "ALTER TABLE events ADVANCE WATERMARK TO TIMESTAMP '2027-01-09' FORCE";

    @BeforeEach
    void runQuery() {
        startCluster("off");
        runFeed(3000);
    }

    @Test
    void advancesAPartitionThatIsNotYetInTheCatalog() {
        log.ensureTopic("events", 3);
        appendEvent(2, 0);
        execute(ADVANCE);

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.results.totals")).isEqualTo(61);
    }

    @Test
    void joinsAtAnAdvanceThatTheReadersHaveNotReached() {
        cluster.getProcess("worker").delayRequests("events", 4000);
        runFeed(1000);
        execute(ADVANCE);
        log.ensureTopic("events", 3);
        simulator.runFor(3000);

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.results.totals")).isEqualTo(80);
    }
}

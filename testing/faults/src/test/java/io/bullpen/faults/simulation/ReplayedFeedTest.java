package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.faults.promise.ReplayedFeedFixture;
import org.junit.jupiter.api.Test;

/** Producers that set each Kafka timestamp to an event time other than the present. Every complete window has 200 rows. */
class ReplayedFeedTest extends ReplayedFeedFixture implements ClusterInternals {
    @Test
    void needsFewTransactionsForRecordsThatAreEverFurtherAhead() {
        startClusterWithoutQuery("off");
        execute(COUNTS);
        runLiveFeed(3000);
        long version = getCatalog().version();

        appendRows(simulator.getEpochMillis(), 500);
        runLiveFeed(10_000);

        assertThat(getCatalog().version() - version).isLessThan(20);
        assertOutputIsCurrent("counts");
        assertThat(countRecords("bullpen.late.events")).isZero();
        assertOutputEqualsReference();
    }

    @Test
    void recordsNoAdvanceWhileAFastProducerRunsOrAfterItsLastTime() {
        startClusterWithoutQuery("off");
        execute(COUNTS);
        for (int elapsedMillis = 0; elapsedMillis < 20_000; elapsedMillis += 100) {
            appendRows(simulator.getEpochMillis() + 3000, 1);
            simulator.runFor(100);
        }
        assertThat(getCatalog().getStream("events").advances()).isEmpty();
        simulator.runFor(8000);
        var advances = getCatalog().getStream("events").advances();

        simulator.runFor(20_000);

        assertThat(getCatalog().getStream("events").advances()).isNotEmpty().isEqualTo(advances);
    }
}

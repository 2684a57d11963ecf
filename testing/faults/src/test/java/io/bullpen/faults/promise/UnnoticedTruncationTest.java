package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.environment.log.LogPartition;
import io.bullpen.faults.fixture.CatchUpFixture;
import org.junit.jupiter.api.Test;

/** A new query follows a truncation of which no remaining dataflow of its stream has failed. */
class UnnoticedTruncationTest extends CatchUpFixture {
    private static final LogPartition PARTITION = new LogPartition("events", 0);

    @Test
    void refusesANewQueryBeforeARunningReaderNoticesTheTruncation() {
        startCluster("off");
        runFeed(10_000);
        simulator.runFor(2000);
        cluster.getProcess("worker").delayRequests("events", 5000);
        simulator.runFor(500);
        String start = formatTime(-3000);
        log.truncateRecords(PARTITION, 10);
        appendNewRows();

        assertThatThrownBy(() -> createQuery(start)).hasMessageContaining("RESUME AFTER GAP");
    }

    @Test
    void ignoresTheMarksOfADroppedQueryBesideADataflowThatHadReadLess() {
        startClusterWithoutQuery("off");
        createStream("quotes");
        execute("CREATE QUERY merged AS SELECT name FROM events UNION ALL SELECT name FROM quotes");
        execute("CREATE QUERY totals AS " + TOTALS);
        // The union waits for quotes, and stops reading within these rows.
        for (int round = 0; round < 100; round++) {
            for (int row = 0; row < 300; row++) {
                appendEvent(0, 0);
            }
            runFeed(100);
        }
        long syncedOffset = log.listOffsets("events").getFirst().end();
        runFeed(10_000);
        execute("DROP QUERY totals");
        simulator.runFor(5000);
        String start = formatTime(0);
        log.truncateRecords(PARTITION, syncedOffset);
        appendNewRows();

        createQuery(start);
        runFeed(10_000);

        assertThat(countRecords("bullpen.results.names")).isEqualTo(300);
    }

    private void appendNewRows() {
        for (int row = 0; row < 300; row++) {
            appendEvent(0, "new", 0);
        }
    }

    private void createQuery(String start) {
        execute("CREATE QUERY names WITH ('start' = '%s') AS SELECT name FROM events WHERE name = 'new'"
                .formatted(start));
    }
}

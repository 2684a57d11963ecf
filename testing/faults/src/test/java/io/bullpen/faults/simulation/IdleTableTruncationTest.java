package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.ReplayMark;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.expectation.ExpectedFailure;
import io.bullpen.faults.fixture.ClusterFixture;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A source that is truncated after the last query of its table was dropped. */
class IdleTableTruncationTest extends ClusterFixture implements ClusterInternals {
    private static final LogPartition PARTITION = new LogPartition("events", 0);

    @BeforeEach
    void dropQueryAfterMark() {
        startClusterWithoutQuery("off");
        runFeed(10_000);
        execute("CREATE QUERY totals WITH ('start' = 'earliest') AS " + TOTALS);
        appendEvent(0, 5000);
        runFeed(2000);
        simulator.runFor(600_000);
        runFeed(10_000);
        execute("DROP QUERY totals");
        simulator.runFor(10_000);
        assertThat(getCatalog().dataflows()).isEmpty();
        assertThat(getCatalog().getStream("events").marks()).anyMatch(mark -> mark.getOffset(0) > 50);
    }

    @Test
    void readsTheRecordsThatReplaceTruncatedOnes() {
        log.truncateRecords(PARTITION, 10);

        assertNewQueryReadsAllNewRecords();
    }

    @Test
    void keepsTheMarksWithoutATruncation() {
        ReplayMark mark = getCatalog().getStream("events").marks().getLast();
        log.electLeaders("events");

        assertNewQueryReadsAllNewRecords();
        assertThat(getCatalog().getStream("events").marks()).contains(mark);
    }

    @Test
    void readsTheRecordsOfARestoredAndRefilledSource() {
        log.restoreBackup(PARTITION, 10);

        assertNewQueryReadsAllNewRecords();
    }

    @Test
    void reportsALateRecordAtATruncatedOffset() {
        log.truncateRecords(PARTITION, 10);

        assertNewLateRecordIsReported();
    }

    @Test
    void reportsALateRecordAtAnOffsetThatARestoredBrokerUsesAgain() {
        log.restoreBackup(PARTITION, 10);

        assertNewLateRecordIsReported();
    }

    /** The late record is the first of the refill, and no newer than the records that it replaces. */
    @Test
    @ExpectedFailure(bug = "N150", message = "late records")
    void reportsALateRecordWithAnOldTimeThatBeginsARefill() {
        log.restoreBackup(PARTITION, 10);
        appendEvent(0, 3_600_000);
        runFeed(30_000);

        execute("CREATE QUERY names WITH ('start' = 'earliest') AS SELECT name FROM events");
        runFeed(5000);

        assertThat(countRecords("bullpen.late.events")).as("late records").isEqualTo(2);
    }

    private void assertNewLateRecordIsReported() {
        runFeed(1000);
        appendEvent(0, 5000);
        runFeed(30_000);

        execute("CREATE QUERY names WITH ('start' = 'earliest') AS SELECT name FROM events");
        runFeed(5000);

        assertThat(countRecords("bullpen.late.events")).as("late records").isEqualTo(2);
    }

    private void assertNewQueryReadsAllNewRecords() {
        String start = Instant.ofEpochMilli(simulator.getEpochMillis())
                .truncatedTo(ChronoUnit.SECONDS)
                .toString()
                .replace('T', ' ')
                .replace("Z", "");
        for (int index = 0; index < 300; index++) {
            appendEvent(0, "new", 0);
        }
        runFeed(1000);

        execute("CREATE QUERY names WITH ('start' = '%s') AS SELECT name FROM events WHERE name = 'new'"
                .formatted(start));
        runFeed(5000);

        assertThat(countRecords("bullpen.results.names")).as("new rows").isEqualTo(300);
    }
}

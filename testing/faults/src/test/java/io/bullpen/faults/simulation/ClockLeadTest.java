package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.ClockLead;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RecordCursor;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records that are ahead of their arrival by less than {@code 'max-future-skew'}, on a topic that keeps the producers' timestamps. */
class ClockLeadTest extends ClusterFixture {
    private static final LogPartition PARTITION = new LogPartition("events", 0);

    private int earlyCount;

    ClockLeadTest() {
        log.useCreateTime("events");
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 1000, 5000, 30_000, 59_900})
    void makesNoRecordLateAndKeepsOutputCurrent(int leadMillis) {
        startCluster("off");
        runFeed(3000);

        appendEarlyEvent(leadMillis);
        runFeedWithCurrentOutput("totals", 5000);

        assertThat(listLeads()).hasSize(1).noneMatch(ClockLead::isOpen);
        assertAllRecordsAreAccepted("totals");
    }

    @Test
    void makesNoRecordLateAfterAHeartbeat() {
        startCluster("off");
        runFeed(3000);
        Instant time = Instant.ofEpochMilli(simulator.getEpochMillis() + 30_000);
        log.appendRecord(
                PARTITION,
                time.toEpochMilli(),
                null,
                null,
                Map.of(RecordCursor.HEARTBEAT_HEADER, ByteSlice.ofUtf8(time.toString())));
        runFeedWithCurrentOutput("totals", 3000);

        assertAllRecordsAreAccepted("totals");
    }

    @Test
    void needsNoTransactionWhileAProducerStaysAheadAndEndsItsLeadAfterwards() {
        startCluster("off");
        runFeed(3000);
        runMixedFeed(20_000, 5000);
        List<ClockLead> leads = listLeads();
        cluster.getProcess("coordinator").kill();
        int resultCount = countRecords("bullpen.results.totals");

        runMixedFeed(20_000, 10_000);

        assertThat(countRecords("bullpen.results.totals")).isGreaterThan(resultCount + 180);
        cluster.restartNode("coordinator");
        runMixedFeed(20_000, 10_000);
        assertThat(listLeads()).isEqualTo(leads).anyMatch(ClockLead::isOpen);
        runFeed(3000);
        runFeedWithCurrentOutput("totals", 2000);
        assertThat(listLeads()).noneMatch(ClockLead::isOpen);
        assertAllRecordsAreAccepted("totals");
    }

    @Test
    void advancesTheWatermarkIfEveryProducerIsAhead() {
        startCluster("off");
        for (int round = 0; round < 100; round++) {
            appendEarlyEvent(5000);
            appendEvent(1, 0);
            simulator.runFor(100);
        }

        assertOutputIsCurrent("totals");
        assertThat(listLeads()).hasSizeLessThan(5);
    }

    @Test
    void recordsNoLeadBecauseAWorkerIsBehind() {
        startCluster("off");
        runFeed(3000);
        cluster.getProcess("worker").setClockErrorMillis(-20_000);

        runFeedWithCurrentOutput("totals", 5000);

        assertThat(listLeads()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {700, 5000, 30_000})
    void makesNoRecordLateInATableWithoutQueries(int leadMillis) {
        startClusterWithoutQuery("off");
        runFeed(3000);
        appendEarlyEvent(leadMillis);
        runFeed(3000);
        appendEarlyEvent(700);
        runFeed(3000);
        runMixedFeed(leadMillis, 10_000);
        runFeed(40_000);
        assertThat(listLeads()).noneMatch(ClockLead::isOpen);

        execute("CREATE QUERY totals WITH ('start' = 'earliest') AS " + TOTALS);
        runFeed(5000);

        assertOutputIsCurrent("totals");
        assertThat(listLeads()).hasSizeLessThan(10);
        assertAllRecordsAreAccepted("totals");
    }

    @ParameterizedTest
    @ValueSource(ints = {5000, 70_000})
    void makesNoRecordLateIfTheLeaderHasHeardFromNoOtherNode(int leadMillis) {
        startCluster("off");
        runFeed(5000);
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        cluster.restartNode("coordinator");
        runFeed(30_000);
        appendEarlyEvent(leadMillis);
        runFeed(80_000);

        cluster.restartNode("worker");
        runFeed(20_000);

        assertAllRecordsAreAccepted("totals");
    }

    @Test
    void makesNoRecordLateInATableWithoutQueriesWhileOnlyAWorkerRuns() {
        startClusterWithoutQuery("off");
        runFeed(3000);
        cluster.getProcess("coordinator").kill();
        appendEarlyEvent(5000);
        runFeed(10_000);
        appendEarlyEvent(1000);
        runFeed(5000);
        runMixedFeed(10_000, 5000);
        runFeed(15_000);

        cluster.restartNode("coordinator");
        while (cluster.findLeader().isEmpty()) {
            runFeed(100);
        }
        runFeed(1000);
        execute("CREATE QUERY totals WITH ('start' = 'earliest') AS " + TOTALS);
        runFeed(5000);

        assertOutputIsCurrent("totals");
        assertAllRecordsAreAccepted("totals");
    }

    @Test
    void startsANewQueryBeforeTheTimeOfAnEarlyRecord() {
        startClusterWithoutQuery("off");
        runFeed(3000);
        appendEarlyEvent(30_000);
        runFeed(100);

        execute("CREATE QUERY totals AS " + TOTALS);
        runFeed(5000);

        assertOutputIsCurrent("totals");
        assertThat(countRecords("bullpen.results.totals")).isPositive();
        assertAllRecordsAreAccepted("totals");
    }

    @ParameterizedTest
    @ValueSource(strings = {"worker", "coordinator"})
    void makesNoRecordLateWhileOneNodeIsDown(String node) {
        startCluster("off");
        runFeed(5000);
        cluster.getProcess(node).kill();
        appendEarlyEvent(10_000);
        runFeed(15_000);
        appendEarlyEvent(1000);
        runFeed(15_000);

        cluster.restartNode(node);
        runFeed(20_000);

        assertOutputIsCurrent("totals");
        assertAllRecordsAreAccepted("totals");
    }

    @Test
    void makesNoRecordLateIfItsReaderIsBehind() {
        startCluster("off");
        runFeed(3000);
        cluster.getProcess("worker").delayRequests("events", 25_000);
        runFeed(2000);

        appendEarlyEvent(10_000);
        runFeed(40_000);

        assertAllRecordsAreAccepted("totals");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 300, 1000})
    void makesNoRecordLateAcrossATakeoverAndAChangeOfLeader(int delayMillis) {
        startCluster("off");
        cluster.startCoordinator("second-coordinator");
        cluster.startWorker("second-worker", 2);
        execute("ALTER TABLE events SET ('replicas' = '2', 'parallelism' = '2', 'checkpoint-interval' = '1 h')");
        runFeed(15_000);
        assertThat(getProgress("totals").progress().dataflow().listCopies()).hasSize(2);

        for (String node : cluster.listNodes()) {
            appendEarlyEvent(30_000);
            runFeed(delayMillis);
            cluster.getProcess(node).kill();
            runMixedFeed(20_000, 10_000);
            cluster.restartNode(node);
            runFeed(15_000);
        }
        execute("CREATE QUERY history WITH ('start' = 'earliest') AS " + TOTALS);

        assertAllRecordsAreAccepted("totals");
        assertThat(readResults("history")).isEqualTo(readResults("totals"));
    }

    /** With this many partitions, the hold time doubles with every 25 leads of one. */
    @Test
    void boundsTheLeadsOfAProducerThatIsAheadAtIntervals() {
        log.ensureTopic("events", 256);
        startCluster("off");
        for (int round = 0; round < 100; round++) {
            appendEarlyEvent(10_000);
            runFeed(3000);
        }

        assertThat(listLeads()).hasSizeLessThan(70);
        assertAllRecordsAreAccepted("totals");
    }

    private void appendEarlyEvent(long leadMillis) {
        long timeMillis = simulator.getEpochMillis() + leadMillis;
        String row = "{\"name\":\"early\",\"event_time\":%d}".formatted(timeMillis);
        log.appendRecord(PARTITION, timeMillis, null, ByteSlice.ofUtf8(row), Map.of());
        earlyCount++;
    }

    private void runMixedFeed(long leadMillis, int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            appendEarlyEvent(leadMillis);
            runFeed(100);
        }
    }

    private List<ClockLead> listLeads() {
        return getCatalog().getStream("events").listClockLeads();
    }

    private void assertAllRecordsAreAccepted(String query) {
        execute("ALTER TABLE events ADVANCE WATERMARK TO TIMESTAMP '2027-01-08 01:00:00' FORCE");
        simulator.runFor(10_000);
        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.late.events")).as("late records").isZero();
        assertThat(countRecords("bullpen.rejected.events"))
                .as("rejected records")
                .isZero();
        assertThat(readResults(query)).filteredOn(row -> row.contains("early")).hasSize(earlyCount);
    }
}

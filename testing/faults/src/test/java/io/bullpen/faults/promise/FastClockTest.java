package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RecordCursor;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Producers whose clocks are ahead, on a topic that keeps their timestamps. */
class FastClockTest extends FastClockFixture {
    @Test
    void rejectsARecordAndAgreesOnceTheClockHasPassedIt() {
        startCluster("off");
        runFeed(3000);
        execute("ALTER TABLE events SET ('checkpoint-interval' = '1 h')");
        runFeed(1000);
        appendFastEvent(70_000);
        runFeed(15_000);

        cluster.getProcess("worker").kill();
        cluster.restartNode("worker");
        execute("CREATE QUERY history WITH ('start' = 'earliest') AS " + TOTALS);
        runFeed(10_000);

        assertOnlyRejected(1);
        assertThat(countRecords("bullpen.results.history"))
                .isEqualTo(countRecords("bullpen.results.totals"))
                .isGreaterThan(570);
    }

    @Test
    void rejectsAHeartbeat() {
        startCluster("off");
        runFeed(3000);
        Instant time = Instant.ofEpochMilli(simulator.getEpochMillis() + FIFTY_MINUTES);
        log.appendRecord(
                new LogPartition("events", 0),
                time.toEpochMilli(),
                null,
                null,
                Map.of(RecordCursor.HEARTBEAT_HEADER, ByteSlice.ofUtf8(time.toString())));
        runFeed(3000);

        assertOnlyRejected(1);
    }

    @Test
    void startsNewQueriesAtThePresent() {
        startClusterWithoutQuery("off");
        runFeed(1000);
        appendFastEvent(FIFTY_MINUTES);
        runFeed(1000);
        execute("CREATE QUERY older AS " + TOTALS);
        runFeed(6000);
        appendFastEvent(FIFTY_MINUTES);
        execute("CREATE QUERY newer AS " + TOTALS);
        runFeed(4000);

        assertOnlyRejected(2);
        assertThat(countRecords("bullpen.results.older")).isGreaterThan(170);
        assertThat(countRecords("bullpen.results.newer")).isGreaterThan(50);
    }

    @Test
    void keepsARecordThatAWorkerWithAFastClockHasAccepted() {
        startCluster("off");
        runFeed(3000);
        execute("ALTER TABLE events SET ('checkpoint-interval' = '1 h')");
        cluster.getProcess("worker").setClockErrorMillis(FIFTY_MINUTES);
        runFeed(1000);
        appendFastEvent(FIFTY_MINUTES);
        runFeed(1000);

        cluster.getProcess("worker").kill();
        cluster.restartNode("worker");
        runFeed(5000);

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.rejected.events")).isZero();
    }

    /** With 256 partitions, the search for the start time scans 1,024 records of each. */
    @Test
    void readsARowAfterTheStartThatPrecedesTheNewestRecords() {
        log.ensureTopic("events", 256);
        startClusterWithoutQuery("off");
        appendEvent(0, -10_000);
        for (int index = 0; index < 2000; index++) {
            appendEvent(0, 0);
            simulator.runFor(1);
        }
        execute("CREATE QUERY totals AS " + TOTALS);
        execute("ALTER TABLE events ADVANCE WATERMARK TO TIMESTAMP '2027-01-08 01:00:00' FORCE");
        simulator.runFor(15_000);

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.results.totals")).isEqualTo(1);
    }

    @Test
    void makesNoRecordLateIfAFastClockIsWithinTheSkewWhenTheTableIsCreated() {
        log.ensureTopic("events", 2);
        appendFastEvent(70_000);
        runFeed(15_000);
        startClusterWithoutQuery("off");

        execute("CREATE QUERY totals WITH ('start' = 'earliest') AS " + TOTALS);
        simulator.runFor(5000);

        assertThat(countRecords("bullpen.late.events")).as("late records").isZero();
    }

    @Test
    void makesNoRecordLateIfAReaderIsBehindAFastClock() {
        startCluster("off");
        runFeed(3000);
        cluster.getProcess("worker").delayRequests("events", 25_000);
        runFeed(2000);

        appendFastEvent(70_000);
        runFeed(40_000);

        assertOnlyRejected(1);
    }

    @Test
    void makesNoRecordLateIfTheFirstQueryWaitsForAWorker() {
        startClusterWithoutQuery("off");
        runFeed(3000);
        cluster.getProcess("worker").kill();
        runFeed(15_000);
        appendFastEvent(80_000);
        execute("CREATE QUERY totals AS " + TOTALS);
        runFeed(25_000);

        cluster.restartNode("worker");
        runFeed(10_000);

        assertOnlyRejected(1);
    }

    @Test
    void makesNoRecordLateIfAFastClockIsFirstReadAfterItsTime() {
        startClusterWithoutQuery("off");
        appendFastEvent(70_000);
        runFeed(15_000);
        execute("CREATE QUERY totals WITH ('start' = 'earliest') AS " + TOTALS);
        simulator.runFor(5000);

        assertThat(countRecords("bullpen.late.events")).as("late records").isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 15_000})
    void makesNoRecordLateWhileTheWorkersOfATableAreDown(int delayMillis) {
        startCluster("off");
        runFeed(5000);
        cluster.getProcess("worker").kill();
        runFeed(delayMillis);
        appendFastEvent(70_000);
        runFeed(25_000);

        cluster.restartNode("worker");
        runFeed(15_000);

        assertOnlyRejected(1);
    }

    /** Without workers the coordinators take the lead in turn, so the leader has never heard from a worker. */
    @Test
    void makesNoRecordLateWhileTheWorkersAreDownBesideAStandbyCoordinator() {
        startCluster("off");
        cluster.startCoordinator("standby");
        runFeed(5000);
        cluster.getProcess("worker").kill();
        runFeed(14_000);
        appendFastEvent(75_000);
        runFeed(25_000);

        cluster.restartNode("worker");
        runFeed(25_000);

        assertOnlyRejected(1);
    }

    @Test
    void boundsAFutureRecordIfTheCheckpointOffsetIsOnlyInTheArchive() {
        startCluster("off");
        log.enforceRetention("events", 30_000, Long.MAX_VALUE);
        runFeed(15_500);
        cluster.getProcess("worker").kill();
        simulator.runFor(45_000);
        assertThat(log.listOffsets("events")).allMatch(range -> range.start() == range.end());
        appendFastEvent(70_000);
        runFeed(25_000);

        cluster.restartNode("worker");
        runFeed(15_000);

        assertThat(countRecords("bullpen.late.events")).isZero();
        assertThat(countRecords("bullpen.rejected.events")).isEqualTo(1);
        assertOutputIsCurrent("totals");
    }

    /** The longer outage exceeds the number of end offsets that a reader keeps. */
    @ParameterizedTest
    @ValueSource(ints = {25, 300})
    void rejectsTheFutureRecordsOfACoordinatorOutage(int outageSeconds) {
        startCluster("off");
        runFeed(5000);
        cluster.getProcess("coordinator").kill();
        for (int second = 0; second < outageSeconds; second++) {
            appendFastEvent(70_000);
            runFeed(1000);
        }

        cluster.restartNode("coordinator");
        runFeed(20_000);

        assertOnlyRejected(outageSeconds);
    }

    @ParameterizedTest
    @ValueSource(strings = {"worker", "coordinator"})
    void rejectsNoPunctualRecordOfACoordinatorOutageIfOneClockIsBehind(String slowNode) {
        startCluster("off");
        runFeed(5000);
        cluster.getProcess("coordinator").kill();
        cluster.getProcess(slowNode).setClockErrorMillis(-FIFTY_MINUTES);
        appendFastEvent(70_000);
        runFeed(90_000);

        cluster.restartNode("coordinator");
        cluster.getProcess(slowNode).setClockErrorMillis(-FIFTY_MINUTES);
        runFeed(20_000);

        assertOnlyRejected(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 1500, 2000, 2500})
    void boundsARecordJustBeyondTheSkewBeforeTheFirstQuery(int delayMillis) {
        startClusterWithoutQuery("off");
        runFeed(delayMillis);
        appendFastEvent(62_500);
        runFeed(2500);

        execute("CREATE QUERY totals WITH ('start' = 'earliest') AS " + TOTALS);
        runFeed(5000);

        assertOnlyRejected(1);
    }

    @Test
    void rejectsNothingBecauseTheCoordinatorIsBehindAtTheFirstQuery() {
        startClusterWithoutQuery("off");
        appendEvent(0, 2 * FIFTY_MINUTES);
        appendEvent(1, 2 * FIFTY_MINUTES);
        runFeed(2000);
        cluster.getProcess("coordinator").setClockErrorMillis(-FIFTY_MINUTES);
        execute("CREATE QUERY totals AS " + TOTALS);
        execute("CREATE QUERY history WITH ('start' = 'earliest') AS " + TOTALS);
        runFeed(5000);

        assertThat(countRecords("bullpen.rejected.events"))
                .as("rejected records")
                .isZero();
    }
}

package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.ArrivalBound;
import io.bullpen.catalog.ArrivalBounds;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.PartitionAddition;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.plan.table.SchemaHistory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Producers whose clocks are ahead, on a topic that keeps their timestamps. */
class FastClockTest extends ClusterFixture {
    private static final long FIFTY_MINUTES = Duration.ofMinutes(50).toMillis();

    FastClockTest() {
        log.useCreateTime("events");
    }

    @Test
    void recordsNothingForPunctualProducers() {
        startCluster("off");
        runFeed(8000);
        long version = getCatalog().version();
        int markCount = getCatalog().getStream("events").marks().size();

        runFeed(5000);

        StreamEntry stream = getCatalog().getStream("events");
        assertThat(stream.arrivalBounds()).isEmpty();
        assertThat(getCatalog().version() - version).isEqualTo(stream.marks().size() - markCount);
    }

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
    void scansAgainIfABoundRejectsARecordDuringTheSearchForTheStart() {
        startCluster("off");
        log.ensureTopic("quotes", 1);
        execute("""
                CREATE TABLE quotes (name VARCHAR, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time)
                WITH ('connector' = 'kafka', 'topic' = 'quotes', 'format' = 'json')""");
        runFeed(3000);
        cluster.getProcess("worker").delayRequests("events", 5000);
        runFeed(500);
        long offset = log.listOffsets("events").getFirst().end();
        var bound = new ArrivalBound(
                0,
                new OffsetRange(offset, offset + 1),
                Duration.ofMillis(simulator.getEpochMillis()).toNanos());
        appendFastEvent(60_500);
        runFeed(1000);

        // The bound is recorded after the statement has taken its catalog.
        recordAfterDelay(List.of(new CatalogChange.AddArrivalBounds("events", List.of(bound))));
        execute("CREATE QUERY names AS SELECT name FROM events UNION ALL SELECT name FROM quotes");

        assertThat(getProgress("names").progress().dataflow().startPoints())
                .allMatch(point -> point.watermarkNanos()
                        < Duration.ofMillis(simulator.getEpochMillis()).toNanos());
    }

    @Test
    void scansNoPartitionThatTheCatalogLacks() {
        startClusterWithoutQuery("off");
        runFeed(1000);
        log.ensureTopic("events", 3);
        appendEvent(2, 0);

        recordAfterDelay(PartitionAddition.listChanges(getCatalog(), "events", 3, Long.MIN_VALUE));
        execute("CREATE QUERY totals AS " + TOTALS);

        assertThat(getProgress("totals").progress().dataflow().startPoints())
                .contains(new SourcePoint(2, 0, Long.MIN_VALUE));
    }

    @Test
    void keepsOneBoundAndCurrentOutputWhileAProducerStaysAhead() {
        startCluster("off");
        runFeed(3000);
        for (int round = 0; round < 200; round++) {
            appendFastEvent(FIFTY_MINUTES);
            runFeed(100);
        }

        assertThat(countRecords("bullpen.results.totals")).isGreaterThan(420);
        assertOnlyRejected(200);
        assertThat(getCatalog().getStream("events").arrivalBounds()).hasSize(1);
    }

    @Test
    void rejectsNothingBecauseOneWorkerIsBehind() {
        startCluster("off");
        runFeed(3000);
        cluster.getProcess("worker").setClockErrorMillis(-FIFTY_MINUTES);
        execute("CREATE QUERY history WITH ('start' = 'earliest') AS " + TOTALS);
        runFeed(10_000);

        assertOnlyRejected(0);
        assertThat(getCatalog().getStream("events").arrivalBounds()).hasSizeLessThan(10);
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

    @Test
    void keepsARecordThatAnotherDataflowHasAccepted() {
        startCluster("off");
        cluster.getProcess("worker").setClockErrorMillis(FIFTY_MINUTES);
        runFeed(8000);
        appendFastEvent(FIFTY_MINUTES);
        runFeed(1000);

        cluster.getProcess("worker").setClockErrorMillis(0);
        execute("CREATE QUERY history WITH ('start' = 'earliest') AS " + TOTALS);
        runFeed(5000);

        assertOutputEqualsReference();
        assertThat(getCatalog().getStream("events").arrivalBounds())
                .extracting(ArrivalBound::timeNanos)
                .containsExactly(Long.MAX_VALUE);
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
    void boundsNoRecordThatPrecedesTheUpgradeFromTheFirstRelease() {
        startClusterWithoutQuery("off");
        runFeed(1000);
        appendFastEvent(FIFTY_MINUTES);
        List<Long> endOffsets =
                log.listOffsets("events").stream().map(OffsetRange::end).toList();
        simulator.awaitResult(cluster.findLeader()
                .orElseThrow()
                .recordChanges(_ ->
                        List.of(new CatalogChange.AddSchemaHistory("events", SchemaHistory.ofLegacyEnd(endOffsets)))));
        appendFastEvent(FIFTY_MINUTES);
        execute("CREATE QUERY totals WITH ('start' = 'earliest') AS " + TOTALS);
        simulator.runFor(5000);

        assertOnlyRejected(1);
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
    void boundsAProducerThatStaysAheadOfATableWithoutQueries() {
        startClusterWithoutQuery("off");
        for (int second = 0; second < 100; second++) {
            appendFastEvent(90_000);
            runFeed(1000);
        }
        runFeed(100_000);

        execute("CREATE QUERY totals WITH ('start' = 'earliest') AS " + TOTALS);
        simulator.runFor(5000);

        assertOnlyRejected(100);
        assertThat(getCatalog().getStream("events").arrivalBounds()).hasSizeLessThan(10);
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
    void keepsTheHistoryOfAProducerJustBeyondTheSkew() {
        startCluster("off");
        int roundCount = 532;
        runFeed(3000);
        for (int round = 0; round < roundCount; round++) {
            appendFastEvent(61_500);
            runFeed(100);
            simulator.runFor(1500);
        }

        execute("CREATE QUERY history WITH ('start' = 'earliest') AS " + TOTALS);
        runFeed(10_000);

        assertOnlyRejected(roundCount);
        assertThat(readResults("history")).isEqualTo(readResults("totals"));
        assertThat(getCatalog().getStream("events").arrivalBounds()).hasSizeLessThan(20);
    }

    @Test
    void refusesAStartWhoseArrivalBoundsWereRemoved() {
        startClusterWithoutQuery("off");
        runFeed(60_000);
        int rejectedCount = 532;
        List<ArrivalBound> bounds = LongStream.range(0, ArrivalBounds.MAX_COUNT + 20)
                .mapToObj(offset -> new ArrivalBound(
                        0, new OffsetRange(offset, offset + 1), offset < rejectedCount ? 0 : Long.MAX_VALUE))
                .toList();
        simulator.awaitResult(cluster.findLeader()
                .orElseThrow()
                .recordChanges(_ -> List.of(new CatalogChange.AddArrivalBounds("events", bounds))));

        assertThat(getCatalog().getStream("events").arrivalBounds()).hasSize(ArrivalBounds.MAX_COUNT);
        assertThatThrownBy(() -> execute("CREATE QUERY history WITH ('start' = '2027-01-08 00:00:00') AS " + TOTALS))
                .hasMessageContaining("arrival bounds");

        execute("CREATE QUERY history WITH ('start' = 'earliest') AS SELECT name FROM events WHERE name = 'k0'");
        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.results.history")).isBetween(60, 600 - rejectedCount);
    }

    @Test
    void neitherVerifiesNorAcceptsARecordWhoseArrivalBoundWasRemoved() {
        startCluster("off");
        runFeed(3000);
        appendFastEvent(65_000);
        runFeed(70_000);
        ArrivalBound first = getCatalog().getStream("events").arrivalBounds().getFirst();
        long nowNanos = simulator.getEpochMillis() * 1_000_000;
        List<ArrivalBound> bounds = LongStream.range(100, 100 + ArrivalBounds.MAX_COUNT)
                .mapToObj(offset ->
                        new ArrivalBound(first.partition(), new OffsetRange(offset, offset + 1), nowNanos + offset))
                .toList();
        simulator.awaitResult(cluster.findLeader()
                .orElseThrow()
                .recordChanges(_ -> List.of(new CatalogChange.AddArrivalBounds("events", bounds))));
        assertThatThrownBy(this::assertOutputEqualsReference).hasMessageContaining("cannot repeat query \"totals\"");

        execute("CREATE QUERY history WITH ('start' = 'earliest') AS SELECT name FROM events WHERE name = 'fast'");
        runFeed(10_000);

        assertThat(countRecords("bullpen.results.history")).isZero();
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

    @Test
    void boundsAFutureRecordIfTheCheckpointOffsetIsLost() {
        startCluster("off");
        runFeed(5500);
        cluster.getProcess("worker").kill();
        runFeed(15_000);
        expireEvents(100);
        appendFastEvent(70_000);
        runFeed(5000);

        assertThat(getCatalog().getStream("events").arrivalBounds()).hasSize(1);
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

    @Test
    void recordsADeferredBoundForAStatement() {
        startClusterWithoutQuery("off");
        for (int round = 0; round < 2; round++) {
            appendFastEvent(FIFTY_MINUTES);
            runFeed(3000);
        }
        assertThat(getCatalog().getStream("events").arrivalBounds()).hasSize(1);

        simulator.awaitResult(
                cluster.findLeader().orElseThrow().getRecentOffsets().recordDeferredBounds("events"));

        assertThat(getCatalog().getStream("events").arrivalBounds())
                .hasSize(2)
                .last()
                .matches(bound -> bound.offsets().end()
                        == log.listOffsets("events").getFirst().end());
    }

    @Test
    void boundsAFutureRecordThatFollowsOneWithALaterTimestamp() {
        startClusterWithoutQuery("off");
        appendFastEvent(FIFTY_MINUTES);
        runFeed(10_000);
        appendFastEvent(80_000);
        runFeed(60_000);

        execute("CREATE QUERY totals WITH ('start' = 'earliest') AS " + TOTALS);
        simulator.runFor(5000);

        assertOnlyRejected(2);
        assertThat(getCatalog().getStream("events").arrivalBounds()).hasSize(2);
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
    void keepsRecordsReplayableWithOneBoundPerMinuteForAWeek() {
        startClusterWithoutQuery("off");
        List<ArrivalBound> bounds = LongStream.range(0, Duration.ofDays(7).toMinutes())
                .mapToObj(minute -> new ArrivalBound(
                        0,
                        new OffsetRange(minute, minute + 1),
                        Duration.ofMinutes(minute).toNanos()))
                .toList();
        StreamEntry stream = getCatalog()
                .apply(List.of(new CatalogChange.AddArrivalBounds("events", bounds)))
                .getStream("events");

        List<OffsetRange> retained = List.of(new OffsetRange(0, bounds.size()));
        assertThat(stream.listReplayableOffsets(retained)).isEqualTo(retained);
    }

    @Test
    void keepsRetainedRecordsReplayableBeyondTheLimitOfBounds() {
        startClusterWithoutQuery("off");
        List<ArrivalBound> bounds = new ArrayList<>();
        for (long offset = 0; offset < ArrivalBounds.MAX_COUNT; offset++) {
            appendEvent(0, "old", 0);
            bounds.add(new ArrivalBound(0, new OffsetRange(offset, offset + 1), Long.MAX_VALUE));
        }
        simulator.awaitResult(cluster.findLeader()
                .orElseThrow()
                .recordChanges(_ -> List.of(new CatalogChange.AddArrivalBounds("events", bounds))));
        String select = "WITH ('start' = 'earliest') AS SELECT name FROM events WHERE name <> 'old'";
        execute("CREATE QUERY names " + select);
        runFeed(5000);

        for (int round = 0; round < 3; round++) {
            appendFastEvent(61_500);
            runFeedWithCurrentOutput("names", 3000);
        }
        execute("CREATE QUERY history " + select);
        runFeed(70_000);

        List<OffsetRange> retained = log.listOffsets("events");
        assertThat(getCatalog().getStream("events").listReplayableOffsets(retained))
                .isEqualTo(retained);
        assertOnlyRejected(0);
        assertThat(readResults("history")).isEqualTo(readResults("names")).contains("{\"name\":\"fast\"}");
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

    private void appendFastEvent(long clockErrorMillis) {
        long timeMillis = simulator.getEpochMillis() + clockErrorMillis;
        String row = "{\"name\":\"fast\",\"event_time\":%d}".formatted(timeMillis);
        log.appendRecord(new LogPartition("events", 0), timeMillis, null, ByteSlice.ofUtf8(row), Map.of());
    }

    private void assertOnlyRejected(int expectedCount) {
        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.late.events")).isZero();
        assertThat(countRecords("bullpen.rejected.events")).isEqualTo(expectedCount);
    }
}

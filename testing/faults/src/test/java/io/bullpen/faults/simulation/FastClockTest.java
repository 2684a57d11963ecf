package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.ArrivalBound;
import io.bullpen.catalog.ArrivalBounds;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.PartitionAddition;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.faults.promise.FastClockFixture;
import io.bullpen.plan.table.SchemaHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Producers whose clocks are ahead, on a topic that keeps their timestamps. */
class FastClockTest extends FastClockFixture implements ClusterInternals {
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
}

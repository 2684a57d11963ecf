package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.DataflowEntry;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.faults.promise.SeveralStreamsFixture;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The query {@code spreads} joins {@code events} to {@code quotes}, and is the first to read either. */
class SeveralStreamsTest extends SeveralStreamsFixture implements ClusterInternals {
    /** More rows than the reader of one partition buffers. */
    private static final int BACKLOG_ROW_COUNT = 20_000;

    @Test
    void sharesOneDataflowAmongQueriesWithTheSameStreams() {
        runBothFeeds(5000);
        execute(
                "CREATE QUERY names WITH ('start' = 'earliest') AS SELECT name FROM quotes UNION ALL SELECT name FROM events");
        cluster.getProcess("worker").kill();
        cluster.startWorker("worker", 3);
        runBothFeeds(15_000);

        assertThat(getCatalog().dataflows().values())
                .map(DataflowEntry::listTables)
                .containsExactly(List.of("events", "quotes"));
        assertOutputIsCurrent("names");
        assertThat(countRecords("bullpen.late.events")).isEqualTo(2);
        assertThat(countRecords("bullpen.late.quotes")).isEqualTo(2);
        assertOutputEqualsReference();
    }

    @Test
    void leavesTheStreamThatIsAheadInTheLog() {
        stallJoin();

        assertThat(explainState("spreads")).contains("ALTER TABLE \"quotes\" ADVANCE WATERMARK");
        assertThat(getProgress("spreads").progress().listPartitions())
                .filteredOn(partition -> partition.table().equals("events"))
                .allMatch(partition -> partition.nextOffset() < BACKLOG_ROW_COUNT);
        assertOutputEqualsReference();

        runBothFeeds(5000);
        assertThat(countRecords("bullpen.results.spreads")).isGreaterThan(BACKLOG_ROW_COUNT);
        assertOutputEqualsReference();
    }

    @Test
    void commitsTheLateRecordsOfAnotherQueryWhileTheJoinIsStalled() {
        stallJoin();
        execute("CREATE QUERY totals WITH ('start' = 'earliest') AS " + TOTALS);
        for (int second = 0; second < 15; second++) {
            appendEvent(0, 5000);
            runFeed(1000);
        }

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.late.events")).isEqualTo(17);
        assertThat(getCatalog().dataflows()).hasSize(2);

        runBothFeeds(5000);
        assertOutputIsCurrent("spreads");
        assertOutputEqualsReference();
    }

    @Test
    void commitsTheLateRecordsThatARemovedJoinHadNotRead() {
        stallJoin();
        execute("CREATE QUERY totals WITH ('start' = 'earliest') AS " + TOTALS);
        assertThatThrownBy(() -> execute("DROP TABLE quotes")).hasMessageContaining("is read by spreads");
        execute("DROP QUERY spreads");
        simulator.runUntil(() -> getCatalog().listDataflows("quotes").isEmpty(), 2000);
        execute("DROP TABLE quotes");
        runFeed(5000);
        appendEvent(0, 5000);

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.late.events")).isEqualTo(3);
        assertThat(getCatalog().dataflows()).hasSize(1);
    }

    @Test
    void takesTheLateRecordsOfARemovedJoinFromItsArchive() {
        execute("CREATE QUERY totals AS " + TOTALS);
        runBothFeeds(3000);
        simulator.runFor(10_000);
        log.expireRecords("events");
        simulator.awaitResult(cluster.findLeader()
                .orElseThrow()
                .removeDataflow(getProgress("spreads").entry().dataflowId(), _ -> true));
        appendEvent(0, 60_000);
        runFeed(5000);

        assertThat(countRecords("bullpen.late.events")).isEqualTo(2);
        assertThat(getCatalog().dataflows()).hasSize(1);
        assertThat(log.listOffsets("bullpen.archive.2")).isEmpty();
    }

    @Test
    void takesTheLateRecordsOfTheSecondStreamFromTheArchive() {
        execute("CREATE QUERY bids AS SELECT bid FROM quotes");
        runBothFeeds(3000);
        simulator.runFor(10_000);
        log.expireRecords("quotes");

        simulator.awaitResult(cluster.findLeader()
                .orElseThrow()
                .removeDataflow(getProgress("spreads").entry().dataflowId(), _ -> true));
        appendQuote(2, "k0", 60_000);
        simulator.runFor(5000);

        assertThat(countRecords("bullpen.late.quotes")).isEqualTo(2);
    }

    @Test
    void keepsTheRecordsOfASideOutputPassWhileNoWorkerRuns() {
        execute("CREATE QUERY totals AS " + TOTALS);
        runBothFeeds(3000);
        log.enforceRetention("events", 40_000, -1);
        cluster.getProcess("worker").kill();
        simulator.awaitResult(cluster.findLeader()
                .orElseThrow()
                .removeDataflow(getProgress("spreads").entry().dataflowId(), _ -> true));
        appendEvent(0, 60_000);
        runFeed(50_000);
        cluster.startWorker("worker", 2);
        runFeed(15_000);

        assertThat(countRecords("bullpen.late.events")).isEqualTo(2);
        assertThat(getCatalog().gaps()).isEmpty();
    }

    @Test
    void commitsTheRetainedLateRecordsOfAPassThatHasLostOthers() {
        execute("CREATE QUERY totals AS " + TOTALS);
        runBothFeeds(3000);
        cluster.getProcess("worker").kill();
        runFeed(1000);
        simulator.awaitResult(client.deleteRecords(
                new LogPartition("events", 0),
                log.listOffsets("events").getFirst().end()));
        appendEvent(0, 60_000);
        appendEvent(1, 60_000);
        simulator.awaitResult(cluster.findLeader()
                .orElseThrow()
                .removeDataflow(getProgress("spreads").entry().dataflowId(), _ -> true));
        // A pass that still has the future offsets when all queries fail waits for RESUME AFTER GAP with them.
        assertThat(simulator.runUntil(
                        () -> getProgress("totals").progress().dataflow().ownsFutureOffsets("events"), 10_000))
                .isTrue();
        cluster.startWorker("worker", 2);
        runFeed(15_000);
        assertThat(countRecords("bullpen.late.events")).isEqualTo(3);
        assertThat(getCatalog().gaps()).anyMatch(gap -> gap.toString().contains("side-output pass"));
        assertThat(getCatalog().dataflows().values()).noneMatch(DataflowEntry::isSideOutputPass);
    }

    @Test
    void recordsNoMarkAgainThatALaterOneHasSuperseded() {
        execute("CREATE QUERY totals WITH ('start' = '2027-01-07 23:00:00') AS " + TOTALS);
        runBothFeeds(15_000);
        simulator.runFor(10_000);
        // Adding a mark removes the start marks of both dataflows, once retention has passed a later one.
        log.expireRecords("events");
        for (String table : List.of("events", "quotes")) {
            execute("ALTER TABLE %s ADVANCE WATERMARK TO TIMESTAMP '2027-01-08 01:00:00' FORCE".formatted(table));
        }
        simulator.runFor(20_000);
        long expectedVersion = getCatalog().version();

        simulator.runFor(20_000);

        assertThat(getCatalog().version()).isEqualTo(expectedVersion);
    }

    @Test
    void recordsAGapIfTheLateRecordsOfARemovedJoinAreLost() {
        execute("CREATE QUERY totals AS " + TOTALS);
        runBothFeeds(3000);
        log.expireRecords("events");
        simulator.awaitResult(cluster.findLeader()
                .orElseThrow()
                .removeDataflow(getProgress("spreads").entry().dataflowId(), _ -> true));
        runFeed(8000);

        assertThat(getCatalog().listGaps("events"))
                .singleElement()
                .matches(gap -> !gap.affectsResults() && gap.cause().contains("offset"));
        assertThat(getCatalog().dataflows()).hasSize(1);
    }

    @Test
    void followsAddedPartitionsAndColumns() {
        runBothFeeds(3000);
        log.ensureTopic("quotes", 4);
        execute("ALTER TABLE quotes ADD COLUMN ask BIGINT");
        runBothFeeds(8000);

        assertThat(getCatalog().getStream("quotes").partitionCount()).isEqualTo(4);
        assertOutputIsCurrent("spreads");
        assertOutputEqualsReference();
    }

    @Test
    void recoversFromTheArchiveOfBothStreams() {
        runBothFeeds(3000);
        runFeed(3000);
        simulator.runFor(10_000);
        log.expireRecords("events");
        log.expireRecords("quotes");
        cluster.getProcess("worker").kill();
        cluster.startWorker("worker", 2);
        runBothFeeds(8000);

        assertOutputIsCurrent("spreads");
        assertOutputEqualsReference(new SimulatedStore(log, /* includesExpired= */ true));
    }

    /** Leaves a late event behind a backlog, which the join does not read while there are no quotes. */
    private void stallJoin() {
        runBothFeeds(3000);
        for (int index = 0; index < BACKLOG_ROW_COUNT; index++) {
            appendEvent(0, 0);
            simulator.runFor(index % 5 == 0 ? 1 : 0);
        }
        appendEvent(0, 5000);
        runFeed(3000);
    }
}

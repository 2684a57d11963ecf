package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.Namespace;
import io.bullpen.data.ByteSlice;
import io.bullpen.dataflow.archive.ArchiveTopic;
import io.bullpen.dataflow.archive.ArchiveWriter;
import io.bullpen.dataflow.archive.FallbackReader;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.expectation.ExpectedFailure;
import io.bullpen.faults.promise.RetentionFixture;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionTest extends RetentionFixture implements ClusterInternals {
    private static final String RESULT_TOPIC = "bullpen.results.totals";

    @Test
    void confirmsOnlyTheReadPositionsThatRetentionHasKept() {
        expireEvents(10);
        var reader = new FallbackReader(client, new ArchiveTopic(ARCHIVE_TOPIC), new DataflowInput(0, "events"));
        PartitionFetch expired = new PartitionFetch(new LogPartition("events", 0), null, 5, 1);
        PartitionFetch truncated = new PartitionFetch(new LogPartition("events", 1), null, 1000, 1);

        assertThatNoException().isThrownBy(() -> simulator.awaitResult(reader.confirmPositions(List.of(expired))));
        assertThatThrownBy(() -> simulator.awaitResult(reader.confirmPositions(List.of(expired, truncated))))
                .hasMessageContaining("events-1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1 s", "1 h"})
    void keepsRowsAboveTheWatermarkOfAQuietFeed(String checkpointInterval) {
        execute("ALTER TABLE events SET ('checkpoint-interval' = '%s')".formatted(checkpointInterval));
        runFeed(2000);
        appendEvent(0, 5000);
        expireSourceAfter(10_000);
        restartNodes();
        runFeed(10_000);

        assertNothingIsLost();
        assertThat(countRecords("bullpen.late.events")).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheUnreadBacklogBehindASilentPartition(boolean restart) {
        for (int round = 0; round < 40; round++) {
            IntStream.range(0, 500).forEach(_ -> appendEvent(0, 0));
            simulator.runFor(250);
        }
        expireSourceAfter(5000);
        assertThat(getProgress("totals").progress().listPartitions().getFirst().nextOffset())
                .isLessThan(15_000);
        if (restart) {
            restartNodes();
        }
        runFeed(15_000);

        assertNothingIsLost();
        assertThat(countRecords(RESULT_TOPIC)).isGreaterThan(20_000);
    }

    @Test
    void keepsTheRecordsThatArriveWhileNoWorkerRuns() {
        cluster.getProcess("worker").kill();
        runFeed(10_000);
        expireSourceAfter(5000);
        cluster.restartNode("worker");
        runFeed(10_000);

        assertNothingIsLost();
    }

    @Test
    void keepsTheRecordsOfACheckpointIntervalAboveTheRetention() {
        execute("ALTER TABLE events SET ('checkpoint-interval' = '1 h')");
        log.setRetention("events", 30_000);
        runFeed(60_000);
        restartNodes();
        runFeed(15_000);

        assertNothingIsLost();
    }

    @Test
    void continuesTheArchiveOfAnEarlierLeader() {
        expireSourceAfter(10_000);
        restartNodes();
        appendEvent(0, 0);
        expireSourceAfter(15_000);
        restartNodes();
        runFeed(10_000);

        assertNothingIsLost();
    }

    @Test
    void replacesTheCopiesOfTruncatedRecords() {
        cluster.getProcess("worker").kill();
        runFeed(15_000);
        log.truncateRecords(new LogPartition("events", 1), 100);
        appendEvent(1, "replacement", 0);
        runFeed(20_000);
        expireSourceAfter(5000);
        cluster.restartNode("worker");
        runFeed(10_000);

        assertNothingIsLost();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheRecordsBehindAnOpenTransaction(boolean committed) {
        log.enforceRetention("events", 30_000, -1);
        appendTransaction(70_000, committed);
        runFeed(2000);
        appendTransaction(1000, !committed);
        runFeed(40_000);
        restartNodes();
        runFeed(40_000);

        assertOutputIsCurrent("totals");
        assertNothingIsLost();
    }

    @Test
    void keepsTheRecordsOfAStreamWhileAnotherIsUnreachable() {
        createUnionWithBids();
        log.enforceRetention("events", 30_000, -1);
        cluster.getProcess("coordinator").delayRequests("bids", 600_000);
        appendBid();
        runFeed(60_000);
        restartNodes();
        runFeed(15_000);
        appendBid();
        runFeed(2000);

        assertThat(getState("names")).isEqualTo("running");
        assertNothingIsLost();
    }

    @Test
    void keepsTheRecordsThatASizeLimitRemovesFromARunningQuery() {
        execute("ALTER TABLE events SET ('checkpoint-interval' = '1 h')");
        log.enforceRetention("events", WEEK_MILLIS, 50_000);
        runFeed(90_000);
        restartNodes();
        runFeed(15_000);

        assertNothingIsLost();
    }

    @Test
    void keepsTheRecordsWithOldTimestampsOfARunningQuery() {
        execute("ALTER TABLE events SET ('checkpoint-interval' = '1 h')");
        runFeed(150_000);
        log.enforceRetention("events", 180_000, -1);
        cluster.getProcess("coordinator").kill();
        cluster.restartNode("coordinator");
        runFeed(50_000);
        restartNodes();
        runFeed(15_000);

        assertNothingIsLost();
    }

    @Test
    void keepsTheRecordsThatExpireDuringARecovery() {
        log.enforceRetention("events", 30_000, -1);
        cluster.getProcess("coordinator")
                .delayRequests(Namespace.DEFAULT.getPositionPartition(2).topic(), 50_000);
        cluster.getProcess("worker").kill();
        runFeed(45_000);
        restartNodes();
        runFeed(15_000);

        assertNothingIsLost();
    }

    @Test
    void keepsTheRecordsOfAPartitionWhileAnotherHasNoLeader() {
        log.enforceRetention("events", 30_000, -1);
        simulator.runFor(10_000);
        LogPartition offline = new LogPartition("events", 1);
        log.setOnline(offline, false);
        for (int second = 0; second < 50; second++) {
            appendEvent(0, 0);
            simulator.runFor(1000);
        }
        log.setOnline(offline, true);
        restartNodes();
        runFeed(20_000);

        assertNothingIsLost();
    }

    @Test
    void repairsASplitTransactionBeforeItOpensTheArchive() {
        List<String> calls = new ArrayList<>();
        var recorder = (LogService) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {LogService.class}, (_, method, arguments) -> {
                    calls.add(method.getName() + Arrays.toString(arguments));
                    return method.invoke(client, arguments);
                });

        simulator
                .awaitResult(ArchiveWriter.open(recorder, createArchive(), Runnable::run))
                .close();

        assertThat(calls).startsWith("fenceWriters[[copies], [copies]]", "openWriter[copies]");
    }

    @Test
    void keepsTheRecordsThatExpireWhileNoCoordinatorRuns() {
        log.enforceRetention("events", 30_000, -1);
        cluster.getProcess("coordinator").kill();
        simulator.runFor(40_000);

        restartNodes();
        runFeed(15_000);

        assertNothingIsLost();
    }

    @Test
    void keepsTheRecordsThatExpireWhileOnlyWorkersWithoutTasksRun() {
        log.enforceRetention("events", 30_000, -1);
        cluster.getProcess("coordinator").kill();
        cluster.startWorker("second", 2);
        cluster.startWorker("third", 2);
        runFeed(20_000);
        cluster.getProcess("worker").kill();
        runFeed(40_000);
        for (String worker : List.of("second", "third")) {
            cluster.getProcess(worker).kill();
            runFeed(40_000);
            cluster.restartNode(worker);
        }

        restartNodes();
        runFeed(15_000);

        assertNothingIsLost();
    }

    @Test
    void keepsTheRecordsThatExpireWhileTheLeaseHolderCannotReachTheSource() {
        log.enforceRetention("events", 60_000, -1);
        cluster.getProcess("coordinator").kill();
        runFeed(20_000);
        cluster.startWorker("second", 2);
        runFeed(10_000);
        cluster.getProcess("worker").disconnectTopic("events", 600_000);
        runFeed(120_000);

        restartNodes();
        runFeed(20_000);

        assertNothingIsLost();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void keepsTheRecordsOfAStreamWhileNoCoordinatorRunsAndNoWorkerReachesAnother(int addedWorkerCount) {
        createUnionWithBids();
        log.enforceRetention("events", 30_000, -1);
        cluster.getProcess("coordinator").kill();
        IntStream.range(0, addedWorkerCount).forEach(index -> cluster.startWorker("added-" + index, 2));
        cluster.listNodes().forEach(node -> cluster.getProcess(node).disconnectTopic("bids", 600_000));
        appendBid();
        runFeed(150_000);

        restartNodes();
        runFeed(15_000);
        appendBid();
        runFeed(2000);

        assertThat(getState("names")).isEqualTo("running");
        assertNothingIsLost();
    }

    @Test
    @ExpectedFailure(bug = "N185", message = "but was: \"failed\"")
    void keepsTheRecordsThatExpireWhileOnlyTheLeaderCannotReachTheSource() {
        log.enforceRetention("events", 60_000, -1);
        cluster.getProcess("coordinator").disconnectTopic("events", 600_000);
        for (int second = 0; second < 120; second++) {
            appendEvent(0, 0);
            simulator.runFor(1000);
        }

        restartNodes();
        runFeed(20_000);

        assertNothingIsLost();
    }

    @Test
    void keepsTheRecordsThatExpireUnderAFetchQuotaWhileNoWorkerRuns() {
        log.enforceRetention("events", 30_000, -1);
        runFeed(10_000);
        cluster.getProcess("coordinator").setMaxFetchRecordCount(10);
        log.throttleClients(10, 100_000);
        cluster.getProcess("worker").kill();
        runFeed(100_000);

        restartNodes();
        runFeed(15_000);

        assertNothingIsLost();
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 100, 200, 400})
    void keepsTheRecordsThatExpireWhileADataflowReadsItsArchiveUnderAFetchQuota(int throttleMillis) {
        log.enforceRetention("events", 30_000, -1);
        runFeed(10_000);
        cluster.getProcess("coordinator").setMaxFetchRecordCount(10);
        log.throttleClients(throttleMillis, 280_000);
        cluster.getProcess("worker").kill();
        runFeed(180_000);
        cluster.restartNode("worker");
        cluster.getProcess("worker").setMaxFetchRecordCount(1);
        runFeed(100_000);

        restartNodes();
        runFeed(20_000);

        assertNothingIsLost();
    }

    @Test
    void resumesCopyingAfterTheArchiveHasRefusedBatches() {
        log.enforceRetention("events", 60_000, -1);
        cluster.getProcess("worker").kill();
        runFeed(15_000);
        log.setWritable(ARCHIVE_TOPIC, false);
        List<OffsetRange> archived = log.listOffsets(ARCHIVE_TOPIC);
        runFeed(40_000);
        assertThat(log.readCommitted(
                                new LogPartition(ARCHIVE_TOPIC, 1),
                                archived.get(1).end())
                        .records()
                        .advance())
                .isFalse();
        log.setWritable(ARCHIVE_TOPIC, true);
        runFeed(70_000);

        restartNodes();
        runFeed(20_000);

        assertNothingIsLost();
    }

    @ParameterizedTest
    @ValueSource(ints = {Integer.MAX_VALUE, 10})
    void keepsTheRecordsThatExpireUnderARequestQuota(int segmentRecordCount) {
        log.enforceRetention("events", 30_000, -1);
        runFeed(10_000);
        cluster.getProcess("coordinator").setMaxFetchRecordCount(segmentRecordCount);
        cluster.getProcess("coordinator").setRequestQuotaExceeded(true);
        cluster.getProcess("worker").kill();
        runFeed(100_000);

        restartNodes();
        runFeed(15_000);

        assertNothingIsLost();
    }

    /** Kafka answers no fetch while a request quota is exceeded. */
    @Test
    @ExpectedFailure(bug = "N94", message = "but was: \"failed\"")
    void keepsTheRecordsThatExpireWhileARequestQuotaRefusesFetches() {
        log.enforceRetention("events", 30_000, -1);
        for (String node : cluster.listNodes()) {
            cluster.getProcess(node).setRequestQuotaExceeded(true);
            cluster.getProcess(node).delayRequests("events", 70_000);
        }
        runFeed(60_000);

        restartNodes();
        runFeed(15_000);

        assertNothingIsLost();
    }

    @Test
    void sharesOneArchiveAcrossRepeatedOutagesOfTheCoordinator() {
        log.enforceRetention("events", 30_000, -1);
        for (int second = 0; second < 240; second++) {
            if (second % 80 == 20) {
                cluster.getProcess("coordinator").kill();
            } else if (second % 80 == 60) {
                cluster.restartNode("coordinator");
            }
            appendEvent(0, 0);
            simulator.runFor(1000);
        }

        restartNodes();
        runFeed(30_000);

        assertOutputIsCurrent("totals");
        assertNothingIsLost();
    }

    @Test
    void keepsTheRecordsBeforeABurstOfLargeOnesThatFollowsSmallOnes() {
        execute("ALTER TABLE events SET ('checkpoint-interval' = '1 h')");
        log.enforceRetention("events", WEEK_MILLIS, 1_000_000);
        for (int burst = 0; burst < 6; burst++) {
            IntStream.range(0, 300).forEach(_ -> appendEvent(0, 0));
            IntStream.range(0, 25).forEach(_ -> appendEvent(0, "x".repeat(10_000), 0));
            runFeed(5000);
        }

        restartNodes();
        runFeed(15_000);

        assertNothingIsLost();
    }

    @Test
    @ExpectedFailure(bug = "K1", message = "but was: \"failed\"")
    void keepsTheRecordsThatExpireWhileNoNodeRuns() {
        log.enforceRetention("events", 30_000, -1);
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        simulator.runFor(40_000);
        restartNodes();
        runFeed(15_000);

        assertNothingIsLost();
    }

    @Test
    @ExpectedFailure(bug = "L3", message = "but was: \"failed\"")
    void keepsTheRecordsThatExpireWhileTheirBrokersAreDown() {
        LogPartition partition = new LogPartition("events", 0);
        appendEvent(0, 0);
        log.setOnline(partition, false);
        expireSourceAfter(40_000);
        log.setOnline(partition, true);
        runFeed(40_000);

        assertNothingIsLost();
    }

    private ArchiveTopic createArchive() {
        log.ensureTopic("copies", ArchiveTopic.PARTITION_COUNT);
        return new ArchiveTopic("copies");
    }

    private void createUnionWithBids() {
        log.ensureTopic("bids", 1);
        execute("""
                CREATE TABLE bids (name VARCHAR, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time)
                WITH ('connector' = 'kafka', 'topic' = 'bids', 'format' = 'json')""");
        execute(
                "CREATE QUERY names AS SELECT name, event_time FROM events UNION ALL SELECT name, event_time FROM bids");
        runFeed(2000);
    }

    private void appendBid() {
        log.appendRecord(new LogPartition("bids", 0), null, createRow(), Map.of());
    }

    private void appendTransaction(int durationMillis, boolean committed) {
        log.appendTransaction(new LogPartition("events", 0), createRow(), durationMillis, committed);
    }

    private ByteSlice createRow() {
        return ByteSlice.ofUtf8("{\"name\":\"t%d\",\"event_time\":%1$d}".formatted(simulator.getEpochMillis()));
    }

    private void assertNothingIsLost() {
        assertThat(getState("totals")).isEqualTo("running");
        assertOutputEqualsReference(new SimulatedStore(log, /* includesExpired= */ true));
    }
}

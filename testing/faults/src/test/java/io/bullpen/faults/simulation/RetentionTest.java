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
import io.bullpen.environment.log.StoredBatch;
import io.bullpen.expectation.ExpectedFailure;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionTest extends ClusterFixture {
    private static final String ARCHIVE_TOPIC = "bullpen.archive.2";
    private static final long WEEK_MILLIS = Duration.ofDays(7).toMillis();
    private static final String RESULT_TOPIC = "bullpen.results.totals";

    /** A reader of this heap stops fetching a partition at about 8,000 waiting rows. */
    RetentionTest() {
        super(1 << 24);
    }

    @BeforeEach
    void runUntilCheckpointed() {
        startCluster("off");
        runFeed(5000);
    }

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
    void copiesNothingWhileTheFeedRuns() {
        log.setRetention("events", 30_000);
        runFeed(60_000);

        assertThat(log.listOffsets(ARCHIVE_TOPIC)).isEmpty();
    }

    @Test
    void deletesCopiesThatNoReplayNeeds() {
        simulator.runFor(10_000);
        assertThat(countRecords(ARCHIVE_TOPIC)).as("two blocks and the summary").isEqualTo(3);

        restartNodes();
        runFeed(15_000);
        assertThat(countRecords(ARCHIVE_TOPIC)).isOne();

        execute("DROP QUERY totals");
        simulator.runFor(5000);
        assertThat(log.listOffsets(ARCHIVE_TOPIC)).isEmpty();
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
    @ValueSource(ints = {10, 49})
    void failsIfTheCopiesReplaceRecordsThatWereRead(int truncatedOffset) {
        simulator.runFor(2000);
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        log.truncateRecords(new LogPartition("events", 0), truncatedOffset);
        log.truncateRecords(new LogPartition("events", 1), truncatedOffset);
        runFeed(10_000);
        cluster.restartNode("coordinator");
        expireSourceAfter(30_000);
        cluster.restartNode("worker");
        runFeed(10_000);

        assertThat(getProgress("totals").formatState()).isEqualTo("failed");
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

        assertThat(getProgress("names").formatState()).isEqualTo("running");
        assertNothingIsLost();
    }

    @Test
    void limitsTheDecompressedSizeOfATransaction() {
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        String name = "x".repeat(100_000);
        IntStream.range(0, 200).forEach(_ -> appendEvent(0, name, 0));
        cluster.restartNode("coordinator");
        simulator.runFor(30_000);

        Map<Long, Integer> bytesByTransaction =
                log.readCommitted(new LogPartition(ARCHIVE_TOPIC, 1), 0).batches().stream()
                        .collect(Collectors.toMap(StoredBatch::producerId, StoredBatch::byteCount, Integer::sum));
        assertThat(bytesByTransaction.values()).allMatch(byteCount -> byteCount < 5 << 20);
        assertThat(bytesByTransaction.values().stream().reduce(0, Integer::sum)).isGreaterThan(20_000_000);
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
    void doesNotCopyALargeBacklogThatIsFarFromExpiry() {
        log.declareRetention("events", WEEK_MILLIS);
        cluster.getProcess("worker").kill();
        LogPartition partition = new LogPartition("events", 0);
        IntStream.range(0, 1_000_001).forEach(_ -> log.appendRecord(partition, null, null, Map.of()));
        simulator.runFor(20_000);

        assertThat(log.listOffsets(ARCHIVE_TOPIC)).isEmpty();
    }

    @Test
    void copiesALargeBacklogOnceTheStallHasLasted() {
        log.declareRetention("events", WEEK_MILLIS);
        cluster.getProcess("worker").kill();
        LogPartition partition = new LogPartition("events", 0);
        IntStream.range(0, 1_000_001).forEach(_ -> log.appendRecord(partition, null, null, Map.of()));

        assertThat(simulator.runUntil(() -> !log.listOffsets(ARCHIVE_TOPIC).isEmpty(), 140_000))
                .isTrue();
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

        assertThat(getProgress("names").formatState()).isEqualTo("running");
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
    void copiesNothingWhileTheFeedRunsWithoutACoordinator() {
        log.enforceRetention("events", 30_000, -1);
        cluster.getProcess("coordinator").kill();
        runFeed(60_000);

        assertThat(log.listOffsets(ARCHIVE_TOPIC)).isEmpty();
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
    void copiesALargeBacklogAtOnceUnderASizeLimit() {
        cluster.getProcess("worker").kill();
        LogPartition partition = new LogPartition("events", 0);
        IntStream.range(0, 1_000_001).forEach(_ -> log.appendRecord(partition, null, null, Map.of()));
        log.enforceRetention("events", WEEK_MILLIS, 1L << 30);

        assertThat(simulator.runUntil(() -> !log.listOffsets(ARCHIVE_TOPIC).isEmpty(), 20_000))
                .isTrue();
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

    @Test
    void failsIfARestoredBrokerHasReplacedRecordsThatWereRead() {
        restoreAndRefillSource();
        restartNodes();
        runFeed(15_000);
        assertThat(getProgress("totals").formatState()).isEqualTo("failed");

        execute("ALTER TABLE events RESUME AFTER GAP");
        runFeed(MAX_FUTURE_SKEW_MILLIS + 10_000);
        assertOutputIsCurrent("totals");
    }

    @Test
    @ExpectedFailure(bug = "N87", message = "but was: \"running\"")
    void failsIfTheReplacedRecordsOfARestoredBrokerHaveExpired() {
        restoreAndRefillSource();
        cluster.restartNode("coordinator");
        expireSourceAfter(30_000);
        cluster.restartNode("worker");
        runFeed(10_000);

        assertThat(getProgress("totals").formatState()).isEqualTo("failed");
    }

    private void restoreAndRefillSource() {
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        log.restoreBackup(new LogPartition("events", 0), 10);
        runFeed(10_000);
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

    private void expireSourceAfter(int durationMillis) {
        simulator.runFor(durationMillis);
        log.expireRecords("events");
    }

    private void restartNodes() {
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        cluster.listNodes().forEach(cluster::restartNode);
    }

    private void assertNothingIsLost() {
        assertThat(getProgress("totals").formatState()).isEqualTo("running");
        assertOutputEqualsReference(new SimulatedStore(log, /* includesExpired= */ true));
    }
}

package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.StoredBatch;
import io.bullpen.expectation.ExpectedFailure;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionTest extends RetentionFixture {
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

        assertThat(getState("totals")).isEqualTo("failed");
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
    void copiesNothingWhileTheFeedRunsWithoutACoordinator() {
        log.enforceRetention("events", 30_000, -1);
        cluster.getProcess("coordinator").kill();
        runFeed(60_000);

        assertThat(log.listOffsets(ARCHIVE_TOPIC)).isEmpty();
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
    void failsIfARestoredBrokerHasReplacedRecordsThatWereRead() {
        restoreAndRefillSource();
        restartNodes();
        runFeed(15_000);
        assertThat(getState("totals")).isEqualTo("failed");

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

        assertThat(getState("totals")).isEqualTo("failed");
    }

    private void restoreAndRefillSource() {
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        log.restoreBackup(new LogPartition("events", 0), 10);
        runFeed(10_000);
    }
}

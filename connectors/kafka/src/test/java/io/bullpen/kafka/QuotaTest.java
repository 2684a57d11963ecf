package io.bullpen.kafka;

import static io.bullpen.kafka.BrokerCluster.assertFails;
import static io.bullpen.kafka.TestRecord.encodeValues;
import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.broker.BrokerSettings;
import io.bullpen.environment.log.LogException.Reason;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.expectation.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The broker measures rates over two seconds, so that a few seconds of traffic exceed a quota repeatedly. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QuotaTest {
    private static BrokerCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = new BrokerCluster(List.of(BrokerSettings.forLoopback(directory, 1)
                .getFirst()
                .withProperties(Map.of(
                        "quota.window.num",
                        "2",
                        "controller.quota.window.num",
                        "2",
                        "transaction.max.timeout.ms",
                        "300000"))));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"consumer_byte_rate,100000", "request_percentage,2"})
    void readsEveryRecordWhileThrottled(String quota, double limit) throws Exception {
        LogPartition partition = cluster.createPartition(quota);
        String value = "x".repeat(60_000);
        try (var log = openThrottledService(quota, limit);
                LogReader reader = log.openReader()) {
            log.openAppender()
                    .join()
                    .append(List.of(encodeValues(partition, List.of(value))))
                    .join();
            for (int throttledCount = 0; throttledCount < 2; throttledCount += reader.isThrottled() ? 1 : 0) {
                RecordCursor records = reader.fetch(List.of(new PartitionFetch(partition, null, 0, 1 << 20)), 0)
                        .join()
                        .getFirst()
                        .records();
                assertThat(records.advance()).isTrue();
                assertThat(records.getValue().decodeUtf8()).isEqualTo(value);
            }
        }
    }

    @Test
    @ExpectedFailure(bug = "K45", message = "partitions without a record after 10 s")
    void advancesEveryPartitionWithinTenSecondsUnderAFetchQuota() throws Exception {
        List<LogPartition> partitions = new ArrayList<>(cluster.createPartitions("backlog", 40));
        // One batch of each partition takes less than 3 s of the quota.
        try (var log = openThrottledService("consumer_byte_rate", 8000);
                LogReader reader = log.openReader()) {
            var appender = log.openAppender().join();
            for (int index = 0; index < 20; index++) {
                appender.append(partitions.stream()
                                .map(partition -> encodeValues(partition, List.of("x".repeat(400))))
                                .toList())
                        .join();
            }
            long startNanos = System.nanoTime();
            while (!partitions.isEmpty() && System.nanoTime() - startNanos < 10_000_000_000L) {
                List<PartitionFetch> fetches = partitions.stream()
                        .map(partition -> new PartitionFetch(partition, null, 0, 1 << 20))
                        .toList();
                var results = reader.fetch(fetches, 0)
                        .completeOnTimeout(List.of(), 10, TimeUnit.SECONDS)
                        .join();
                for (int index = 0; index < results.size(); index++) {
                    if (results.get(index).nextOffset() > 0) {
                        partitions.remove(fetches.get(index).partition());
                    }
                }
            }
            assertThat(partitions).as("partitions without a record after 10 s").isEmpty();
        }
    }

    @Test
    @ExpectedFailure(bug = "N200", message = "share of the priority reader", intermittent = true)
    void leavesAThirdOfAFetchQuotaToAPriorityReader() throws Exception {
        LogPartition partition = cluster.createPartition("contended");
        List<PartitionFetch> fetches = List.of(new PartitionFetch(partition, null, 0, 1 << 20));
        try (var log = openThrottledService("consumer_byte_rate", 200_000)) {
            log.openAppender()
                    .join()
                    .append(List.of(encodeValues(partition, List.of("x".repeat(20_000)))))
                    .join();
            long endNanos = System.nanoTime() + 6_000_000_000L;
            List<CompletableFuture<Integer>> fetchCounts = IntStream.range(0, 8)
                    .mapToObj(index -> CompletableFuture.supplyAsync(
                            () -> {
                                try (LogReader reader = index == 0 ? log.openPriorityReader() : log.openReader()) {
                                    int fetchCount = 0;
                                    while (System.nanoTime() < endNanos) {
                                        fetchCount += reader.fetch(fetches, 0)
                                                                .join()
                                                                .getFirst()
                                                                .nextOffset()
                                                        > 0
                                                ? 1
                                                : 0;
                                    }
                                    return fetchCount;
                                }
                            },
                            Thread::startVirtualThread))
                    .toList();
            int totalCount =
                    fetchCounts.stream().mapToInt(CompletableFuture::join).sum();

            assertThat((double) fetchCounts.getFirst().join() / totalCount)
                    .as("share of the priority reader")
                    .isGreaterThanOrEqualTo(1.0 / 3);
        }
    }

    @Test
    void exemptsAPriorityReaderFromTheRequestBackoff() throws Exception {
        LogPartition partition = cluster.createPartition("expiring");
        List<PartitionFetch> fetches = List.of(new PartitionFetch(partition, null, 0, 1 << 20));
        try (var log = openThrottledService("request_percentage", 0.001);
                LogReader reader = log.openPriorityReader()) {
            // Three delays of 1 s raise the backoff to its maximum of 16 s.
            for (int index = 0; index < 3; index++) {
                log.listOffsets("expiring").join();
            }
            setQuota("request_percentage0.001", "request_percentage", 1000);
            reader.fetch(fetches, 0).join();

            assertThat(log.isRequestQuotaExceeded()).isTrue();
            assertThat(reader.fetch(fetches, 0)).succeedsWithin(Duration.ofSeconds(5));
        }
    }

    @Test
    void writesOnceAndRaisesItsTransactionTimeoutWhileThrottled() throws Exception {
        LogPartition partition = cluster.createPartition("written");
        List<String> expected = new ArrayList<>();
        try (var log = openThrottledService("producer_byte_rate", 100_000);
                var admin = cluster.openAdmin()) {
            LogWriter writer = log.openWriter("written").join();
            for (int throttledCount = 0; throttledCount < 2; throttledCount += writer.getThrottleMillis() > 0 ? 1 : 0) {
                expected.add(expected.size() + "x".repeat(200_000));
                writer.commit(List.of(encodeValues(partition, List.of(expected.getLast()))))
                        .join();
            }
            assertThat(admin.describeTransactions(List.of("written"))
                            .description("written")
                            .get()
                            .transactionTimeoutMs())
                    .isEqualTo(225_000);
        }
        assertThat(cluster.readValues(partition)).isEqualTo(expected);
    }

    @Test
    void commitsAMarkerWhileRecordsMustWait() throws Exception {
        LogPartition partition = cluster.createPartition("lease");
        try (var log = openThrottledService("producer_byte_rate", 10)) {
            LogWriter writer = log.openWriter("lease").join();
            writer.commit(List.of(encodeValues(partition, List.of("x".repeat(100_000)))))
                    .join();
            writer.commitMarker(partition).join();
            assertThat(writer.getThrottleMillis()).isGreaterThan(1_000_000);
            log.awaitCommits(List.of("lease")).join();
            assertThat(log.listOffsets("lease").join()).containsExactly(new OffsetRange(0, 3));
        }
    }

    @Test
    void failsAReaderThatMayNotWait() throws Exception {
        LogPartition partition = cluster.createPartition("scanned");
        try (var log = openThrottledService("consumer_byte_rate", 10);
                LogReader reader = log.openReader(10_000)) {
            log.openAppender()
                    .join()
                    .append(List.of(encodeValues(partition, List.of("x".repeat(60_000)))))
                    .join();
            assertFails(
                    reader.fetch(List.of(new PartitionFetch(partition, null, 0, 1000)), 0),
                    Reason.UNAVAILABLE,
                    "consumer_byte_rate");
        }
    }

    @Test
    void createsTopicsUnderAMutationQuota() throws Exception {
        try (var log = openThrottledService("controller_mutation_rate", 4)) {
            IntStream.range(0, 8)
                    .mapToObj(index -> log.createTopic("created-" + index, 1, Map.of()))
                    .toList()
                    .forEach(CompletableFuture::join);
            assertThat(log.describeTopic("created-7").join()).isPresent();
        }
    }

    private static KafkaLogService openThrottledService(String quota, double limit) throws Exception {
        String clientId = quota + limit;
        setQuota(clientId, quota, limit);
        return cluster.openService(Map.of("client.id", clientId, "compression.type", "none"));
    }

    private static void setQuota(String clientId, String quota, double limit) throws Exception {
        try (var admin = cluster.openAdmin()) {
            var entity = new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, clientId));
            admin.alterClientQuotas(List.of(
                            new ClientQuotaAlteration(entity, List.of(new ClientQuotaAlteration.Op(quota, limit)))))
                    .all()
                    .get();
        }
        cluster.awaitMetadata();
    }
}

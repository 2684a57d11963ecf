package io.bullpen.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.broker.BrokerSettings;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.kafka.batch.ProducerIdentity;
import io.bullpen.kafka.client.BrokerSession;
import io.bullpen.kafka.client.PartitionLeader;
import io.bullpen.kafka.producer.TransactionCoordinatorClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A prototype of output without transactions, which records what real brokers do with it. The rows of a partition have a
 * canonical order, and a row's ordinal is its sequence number under a stored producer ID. A row's value is its ordinal.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class IdempotentAppendTest {
    private static final int EXPIRATION_MILLIS = 8000;

    private static BrokerCluster cluster;

    /** One process that computes the rows of {@code partition}. */
    private record Replica(BrokerSession session, ProducerIdentity producer, LogPartition partition) {
        Errors appendRows(int start, int end) {
            return session.callWithRetries(() -> {
                session.getMetadata().loadLeaders(List.of(partition));
                PartitionLeader leader = session.getMetadata().getLeader(partition);
                var topic = new ProduceRequestData.TopicProduceData()
                        .setName(partition.topic())
                        .setTopicId(leader.topicId());
                topic.partitionData()
                        .add(new ProduceRequestData.PartitionProduceData()
                                .setIndex(partition.index())
                                .setRecords(TestRecord.encodeBatch(listRows(start, end))
                                        .sealRecords(producer, start)));
                var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(10_000);
                request.topicData().add(topic);
                Errors error = session.getClient()
                        .executeCall(leader.broker(), ProduceRequest.builder(request, false), ProduceResponse.class)
                        .errorCounts()
                        .keySet()
                        .iterator()
                        .next();
                if (error == Errors.NOT_LEADER_OR_FOLLOWER) {
                    error.maybeThrow();
                }
                return error;
            });
        }

        Replica withEpoch(int epoch) {
            return new Replica(session, new ProducerIdentity(null, producer.id(), (short) epoch, false), partition);
        }

        Replica connectCopy(BrokerCluster brokers) {
            return new Replica(brokers.openSession(), producer, partition);
        }
    }

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = new BrokerCluster(BrokerSettings.forLoopback(directory, 3).stream()
                .map(broker -> broker.withProperties(Map.of(
                        "controlled.shutdown.enable", "false",
                        "producer.id.expiration.ms", Integer.toString(EXPIRATION_MILLIS),
                        "producer.id.expiration.check.interval.ms", "200")))
                .toList());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void storesEachRowOnceWhenTwoReplicasWriteDifferentBatches() {
        Replica first = openReplica(cluster, "replicas");
        assertThat(first.appendRows(0, 1)).isEqualTo(Errors.NONE);

        Stream.of(first, first.connectCopy(cluster))
                .map(replica -> CompletableFuture.runAsync(
                        () -> {
                            Random random = new Random(replica.equals(first) ? 1 : 2);
                            for (int next = 1; next < 300; ) {
                                int end = Math.min(300, next + 1 + random.nextInt(9));
                                next = replica.appendRows(next, end) == Errors.NONE ? end : getEndOffset(replica);
                            }
                        },
                        Thread.ofPlatform()::start))
                .toList()
                .forEach(CompletableFuture::join);

        assertThat(cluster.readValues(first.partition())).isEqualTo(listRows(0, 300));
    }

    @Test
    void refusesAPausedWriterWhileTheBrokerKnowsTheProducer() {
        Replica paused = openReplica(cluster, "paused");
        Replica successor = paused.connectCopy(cluster);
        IntStream.range(0, 10).forEach(row -> successor.appendRows(row, row + 1));

        assertThat(paused.appendRows(0, 1)).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(paused.appendRows(9, 10)).as("one of the last five batches").isEqualTo(Errors.NONE);
        assertThat(cluster.readValues(paused.partition())).isEqualTo(listRows(0, 10));
    }

    @Test
    void refusesTheHalvesOfABatchThatIsStoredWhole() {
        Replica replica = openReplica(cluster, "split");
        replica.appendRows(0, 10);

        assertThat(replica.appendRows(0, 5)).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(replica.appendRows(5, 10)).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(replica.appendRows(20, 25))
                .as("a gap has the same error")
                .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(cluster.readValues(replica.partition())).isEqualTo(listRows(0, 10));
    }

    /** The successor has fenced the writer with a new epoch, which the broker forgets too. */
    @Test
    void repeatsTheRowsOfAPausedWriterAfterTheProducerHasExpired() throws Exception {
        Replica paused = openReplica(cluster, "expired");
        paused.appendRows(0, 2);
        paused.appendRows(2, 4);
        assertThat(paused.withEpoch(1).appendRows(0, 1)).isEqualTo(Errors.NONE);
        assertThat(paused.appendRows(2, 4)).isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
        waitUntilForgotten(paused.partition());

        assertThat(paused.appendRows(2, 4)).isEqualTo(Errors.NONE);
        assertThat(cluster.readValues(paused.partition())).containsExactly("0", "1", "2", "3", "0", "2", "3");
    }

    /** Both replicas are current, and have seen that the partition ends at 2. Their batches differ only in size. */
    @Test
    void protectsTwoCurrentReplicasAfterTheProducerHasExpired() throws Exception {
        Replica first = openReplica(cluster, "idle");
        first.appendRows(0, 2);
        waitUntilForgotten(first.partition());

        assertThat(first.appendRows(2, 4)).isEqualTo(Errors.NONE);
        assertThat(first.connectCopy(cluster).appendRows(2, 5)).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @Test
    void keepsTheProducerWhenItsRecordsAreDeletedUntilTheBrokerRestarts(@TempDir Path directory) {
        BrokerSettings settings = BrokerSettings.forLoopback(directory, 1).getFirst();
        try (BrokerCluster single = new BrokerCluster(List.of(settings))) {
            Replica paused = openReplica(single, "retention");
            IntStream.range(0, 10).forEach(row -> paused.appendRows(row, row + 1));
            single.log.deleteRecords(paused.partition(), 10).join();
            assertThat(paused.appendRows(1, 2)).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);

            single.stopBroker(0);
            single.startBroker(0);

            assertThat(paused.appendRows(1, 2)).isEqualTo(Errors.NONE);
        }
    }

    @Test
    void skipsRowsAfterARestoreToBeforeTheFirstBatch(@TempDir Path directory) throws Exception {
        BrokerSettings settings = BrokerSettings.forLoopback(directory, 1).getFirst();
        Path backup = directory.resolve("backup");
        try (BrokerCluster single = new BrokerCluster(List.of(settings))) {
            Replica known = openReplica(single, "known");
            Replica unknown = openReplica(single, "unknown");
            known.appendRows(0, 2);
            openReplica(single, "unknown").appendRows(0, 1);
            single.stopBroker(0);
            try (Stream<Path> files = Files.walk(settings.dataDirectory())) {
                for (Path file : files.toList()) {
                    Files.copy(file, backup.resolve(settings.dataDirectory().relativize(file)));
                }
            }
            single.startBroker(0);
            known.appendRows(2, 4);
            unknown.appendRows(0, 4);
            single.stopBroker(0);
            Files.move(settings.dataDirectory(), directory.resolve("lost"));
            Files.move(backup, settings.dataDirectory());
            single.startBroker(0);

            assertThat(known.appendRows(4, 6)).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
            assertThat(unknown.appendRows(4, 6)).isEqualTo(Errors.NONE);
            assertThat(single.readValues(unknown.partition())).containsExactly("0", "4", "5");
        }
    }

    @Test
    void showsAReaderAPartOfAStep() {
        Replica first = openReplica(cluster, "part-1");
        LogPartition second = cluster.createPartition("part-2");

        first.appendRows(0, 2);

        assertThat(cluster.readValues(first.partition())).isEqualTo(listRows(0, 2));
        assertThat(cluster.readValues(second)).isEmpty();
    }

    @Test
    void losesTheOrdinalOfAPartitionWithAForeignRecord() throws Exception {
        Replica replica = openReplica(cluster, "foreign");
        replica.appendRows(0, 2);
        openReplica(cluster, "foreign").appendRows(0, 1);
        waitUntilForgotten(replica.partition());

        assertThat(replica.appendRows(getEndOffset(replica), 5)).isEqualTo(Errors.NONE);
        assertThat(cluster.readValues(replica.partition())).doesNotContain("2");
    }

    private static Replica openReplica(BrokerCluster brokers, String topic) {
        LogPartition partition = brokers.createPartition(topic);
        BrokerSession session = brokers.openSession();
        return new Replica(session, new TransactionCoordinatorClient(session, null).initializeProducer(), partition);
    }

    private static int getEndOffset(Replica replica) {
        return (int) cluster.log
                .listOffsets(replica.partition().topic())
                .join()
                .getFirst()
                .end();
    }

    private static void waitUntilForgotten(LogPartition partition) throws Exception {
        TopicPartition described = new TopicPartition(partition.topic(), partition.index());
        try (var admin = cluster.openAdmin()) {
            while (!admin.describeProducers(List.of(described))
                    .partitionResult(described)
                    .get()
                    .activeProducers()
                    .isEmpty()) {
                Thread.sleep(200);
            }
        }
    }

    private static List<String> listRows(int start, int end) {
        return IntStream.range(start, end).mapToObj(Integer::toString).toList();
    }
}

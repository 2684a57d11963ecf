package io.bullpen.kafka;

import static io.bullpen.kafka.BrokerCluster.assertFails;
import static io.bullpen.kafka.TestRecord.encodeValues;
import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.broker.BrokerSettings;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogAppender;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogException.Reason;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.expectation.ExpectedFailure;
import io.bullpen.kafka.client.RetryPolicy;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Tests that each need a cluster of their own. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BrokerFailureTest {
    @TempDir
    Path directory;

    @Test
    void reportsMissingBrokersAsUnavailableAndNotAsARefusal() {
        BrokerSettings settings = BrokerSettings.forLoopback(directory, 1)
                .getFirst()
                .withProperties(Map.of("default.replication.factor", "3"));
        try (var _ = new BrokerCluster(List.of(settings));
                var log = new KafkaLogService(
                        settings.getAddress(), Map.of(), new RetryPolicy(Duration.ofSeconds(1), Duration.ZERO))) {
            BrokerCluster.assertFails(
                    log.createTopic("replicated", 1, Map.of()),
                    LogException.Reason.UNAVAILABLE,
                    "replication factor of 3");
        }
    }

    @Test
    void fencesWritersWhoseMarkersAwaitTheReplicasOfOneTopic() throws Exception {
        try (BrokerCluster cluster = new BrokerCluster(BrokerSettings.forLoopback(directory, 3))) {
            LogPartition healthy = cluster.createPartition("healthy");
            LogPartition strict = new LogPartition("strict", 0);
            try (var admin = cluster.openAdmin()) {
                var topic =
                        new NewTopic("strict", Map.of(0, List.of(2, 0, 1))).configs(Map.of("min.insync.replicas", "3"));
                admin.createTopics(List.of(topic)).all().get();
            }
            cluster.awaitMetadata();
            Map<String, LogWriter> writers = new HashMap<>();
            for (String id : List.of("committed", "aborted")) {
                writers.put(id, cluster.log.openWriter(id).join());
                writers.get(id)
                        .append(List.of(encodeValues(healthy, List.of(id)), encodeValues(strict, List.of(id))))
                        .join();
            }
            cluster.stopBroker(2);
            writers.get("committed").commit(List.of()).join();

            assertThat(cluster.log
                            .fenceWriters(List.copyOf(writers.keySet()), List.of("healthy", "strict"))
                            .join())
                    .containsExactly("strict");
            assertThat(cluster.readValues(healthy)).containsExactly("committed");

            cluster.startBroker(2);
            assertThat(cluster.readValues(strict)).containsExactly("committed");
            writers.forEach((id, writer) ->
                    assertFails(writer.commit(List.of(encodeValues(healthy, List.of("stale")))), Reason.FENCED, id));
            assertThat(cluster.readValues(healthy)).containsExactly("committed");
        }
    }

    @Test
    @ExpectedFailure(bug = "F52", message = "fencing beside a partition without a leader")
    void fencesAWriterWhileOneTopicHasNoLeader() throws Exception {
        try (BrokerCluster cluster = new BrokerCluster(BrokerSettings.forLoopback(directory, 3))) {
            LogPartition healthy = cluster.createPartition("healthy");
            try (var admin = cluster.openAdmin()) {
                admin.createTopics(List.of(new NewTopic("single", Map.of(0, List.of(2)))))
                        .all()
                        .get();
            }
            cluster.log
                    .openWriter("writer")
                    .join()
                    .commit(List.of(encodeValues(healthy, List.of("first"))))
                    .join();
            cluster.stopBroker(2);
            assertThat(cluster.log.fenceWriters(List.of("writer"), List.of("healthy", "single")))
                    .as("fencing beside a partition without a leader")
                    .succeedsWithin(Duration.ofSeconds(15));
        }
    }

    /** The topic's limit divides each commit into more batches than one round has. */
    @Test
    void commitsManyBatchesOfAPartitionExactlyOnceWhileItsLeaderMoves() throws Exception {
        try (BrokerCluster cluster = new BrokerCluster(BrokerSettings.forLoopback(directory, 3))) {
            try (var admin = cluster.openAdmin()) {
                var topic = new NewTopic("batched", 3, (short) 3).configs(Map.of("max.message.bytes", "2000"));
                admin.createTopics(List.of(topic)).all().get();
            }
            cluster.awaitMetadata();
            List<LogPartition> partitions = Stream.of(0, 1, 2)
                    .map(index -> new LogPartition("batched", index))
                    .toList();
            LogWriter writer = cluster.log.openWriter("batching").join();
            var restarts = CompletableFuture.runAsync(() -> {
                for (int id = 0; id < 3; id++) {
                    cluster.stopBroker(id);
                    cluster.startBroker(id);
                }
            });
            Random random = new Random(1);
            List<String> expected = new ArrayList<>();
            while (!restarts.isDone()) {
                List<String> values = Stream.generate(() -> new BigInteger(2000, random).toString(36))
                        .limit(5 + random.nextInt(40))
                        .toList();
                expected.addAll(values);
                writer.commit(encodeForEach(partitions, values)).join();
            }
            restarts.join();

            assertThat(expected).isNotEmpty();
            partitions.forEach(
                    partition -> assertThat(cluster.readValues(partition)).isEqualTo(expected));
        }
    }

    @Test
    void writesExactlyOnceWhileLeadersAndCoordinatorsMove() {
        try (BrokerCluster cluster = new BrokerCluster(BrokerSettings.forLoopback(directory, 3))) {
            List<LogPartition> committed = cluster.createPartitions("committed", 3);
            List<LogPartition> appended = cluster.createPartitions("appended", 3);
            LogWriter writer = cluster.log.openWriter("moving").join();
            List<LogPartition> alternated = cluster.createPartitions("alternated", 3);
            List<LogWriter> turns = Stream.of("turn", "turn.1")
                    .map(id -> cluster.log.openWriter(id).join())
                    .toList();
            LogAppender appender = cluster.log.openAppender().join();
            LogReader reader = cluster.log.openReader();
            var restarts = CompletableFuture.runAsync(() -> {
                for (int id = 0; id < 3; id++) {
                    cluster.stopBroker(id);
                    cluster.startBroker(id);
                }
            });
            List<String> expected = new ArrayList<>();
            long[] offsets = new long[3];
            int readCount = 0;
            while (!restarts.isDone()) {
                List<String> values = List.of("a" + expected.size(), "b" + expected.size());
                expected.addAll(values);
                var append = appender.append(encodeForEach(appended, values));
                var turn = turns.get(expected.size() / values.size() % 2).commit(encodeForEach(alternated, values));
                writer.commit(encodeForEach(committed, values)).join();
                turn.join();
                append.join();
                readCount += countNewRecords(reader, committed, offsets);
            }
            restarts.join();
            while (readCount < 3 * expected.size()) {
                readCount += countNewRecords(reader, committed, offsets);
            }
            assertThat(readCount).isPositive().isEqualTo(3 * expected.size());
            Stream.of(committed, alternated, appended)
                    .flatMap(List::stream)
                    .forEach(partition ->
                            assertThat(cluster.readValues(partition)).isEqualTo(expected));
        }
    }

    @Test
    @Timeout(120)
    void describesTopicThatLacksInSyncReplicas() throws InterruptedException {
        try (BrokerCluster cluster = new BrokerCluster(BrokerSettings.forLoopback(directory, 3))) {
            cluster.log
                    .createTopic("strict", 1, Map.of("min.insync.replicas", "3"))
                    .join();
            cluster.createPartition("tolerant");
            cluster.awaitMetadata();
            assertThat(cluster.log.describeTopic("strict").join().orElseThrow().inSync())
                    .isTrue();

            cluster.stopBroker(0);
            while (cluster.log.describeTopic("strict").join().orElseThrow().inSync()) {
                Thread.sleep(100);
            }
            assertThat(cluster.log
                            .describeTopic("tolerant")
                            .join()
                            .orElseThrow()
                            .inSync())
                    .isTrue();
        }
    }

    @Test
    void continuesAfterRestartAndDetectsLogThatLostItsEnd() throws IOException {
        List<BrokerSettings> settings = BrokerSettings.forLoopback(directory, 1);
        try (BrokerCluster cluster = new BrokerCluster(settings)) {
            LogPartition intact = cluster.createPartition("intact");
            LogPartition truncated = cluster.createPartition("truncated");
            Path segment = settings.getFirst().dataDirectory().resolve("truncated-0/00000000000000000000.log");
            LogWriter writer = cluster.log.openWriter("restart").join();
            writer.commit(List.of(encodeValues(intact, List.of("before")))).join();
            appendValues(cluster, truncated, "synced");
            byte[] syncedBytes = Files.readAllBytes(segment);
            appendValues(cluster, truncated, "lost");
            LogReader reader = cluster.log.openReader();
            assertThat(countNewRecords(reader, List.of(truncated), new long[1])).isEqualTo(2);
            int epoch = cluster.log
                    .openReader()
                    .fetch(List.of(new PartitionFetch(truncated, null, 0, 1000)), 0)
                    .join()
                    .getFirst()
                    .lastLeaderEpoch();

            cluster.stopBroker(0);
            var commit = writer.commit(List.of(encodeValues(intact, List.of("during"))));
            Files.write(segment, syncedBytes);
            cluster.startBroker(0);
            commit.join();
            appendValues(cluster, truncated, "replacement", "next");

            assertThat(cluster.readValues(intact)).containsExactly("before", "during");
            assertFails(
                    reader.fetch(List.of(new PartitionFetch(truncated, null, 2, 1000)), 0),
                    Reason.DATA_MISSING,
                    "offset 2",
                    "truncation");
            assertFails(
                    cluster.log.openReader().fetch(List.of(new PartitionFetch(truncated, null, 2, 1, epoch)), 0),
                    Reason.DATA_MISSING,
                    "offset 2 in partition 0 of topic \"truncated\"");
            assertThat(cluster.log
                            .openReader()
                            .fetch(List.of(new PartitionFetch(truncated, null, 1, 1, epoch)), 0)
                            .join()
                            .getFirst()
                            .lastLeaderEpoch())
                    .isGreaterThan(epoch);
        }
    }

    @Test
    void completesTransactionInPartitionThatHadNoLeaderAtItsCommit() throws Exception {
        try (BrokerCluster cluster = new BrokerCluster(BrokerSettings.forLoopback(directory, 3));
                var producer = beginTransactionInNewTopic(cluster, "offline", List.of(0))) {
            cluster.stopBroker(0);
            producer.commitTransaction();
            cluster.startBroker(0);

            assertThat(cluster.readValues(new LogPartition("offline", 0))).containsExactly("first");
        }
    }

    /** Neither a clean leader change nor the deletion of every record that was read is a truncation. */
    @Test
    void confirmsReadPositionWhoseEpochHasEndedAndBeenDeleted() {
        try (BrokerCluster cluster = new BrokerCluster(BrokerSettings.forLoopback(directory, 1))) {
            LogPartition partition = cluster.createPartition("expired");
            LogAppender appender = cluster.log.openAppender().join();
            appender.append(List.of(encodeValues(partition, List.of("before")))).join();
            int firstEpoch = fetchWithNewReader(cluster, new PartitionFetch(partition, null, 0, 1024))
                    .lastLeaderEpoch();
            PartitionFetch resumed = new PartitionFetch(partition, null, 1, 1024, firstEpoch);

            cluster.stopBroker(0);
            cluster.startBroker(0);
            assertThat(fetchWithNewReader(cluster, resumed).nextOffset()).isEqualTo(1);

            cluster.log.deleteRecords(partition, 1).join();
            assertThat(fetchWithNewReader(cluster, resumed).nextOffset()).isEqualTo(1);

            appender.append(List.of(encodeValues(partition, List.of("after")))).join();
            FetchedRecords fetched = fetchWithNewReader(cluster, resumed);
            assertThat(fetched.nextOffset()).isEqualTo(2);
            assertThat(fetched.lastLeaderEpoch()).isGreaterThan(firstEpoch);
        }
    }

    /** The position topic is shortened like this, so an offline replica can miss the marker of a transaction. */
    @Test
    @EnabledIfSystemProperty(
            named = "bullpen.slowTests",
            matches = "true",
            disabledReason = "tests Kafka rather than the client")
    void endsTransactionInReplicaThatMissedItsDeletedMarker() throws Exception {
        try (BrokerCluster cluster = new BrokerCluster(BrokerSettings.forLoopback(directory, 3));
                var admin = cluster.openAdmin()) {
            LogPartition partition = new LogPartition("positions", 0);
            var producer = beginTransactionInNewTopic(cluster, partition.topic(), List.of(0, 1, 2));
            cluster.stopBroker(0);
            LogWriter writer = cluster.log.openWriter("task").join();
            producer.close(Duration.ZERO);
            long endOffset =
                    cluster.log.listOffsets(partition.topic()).join().getFirst().end();
            writer.commit(List.of(encodeValues(partition, List.of("copy")))).join();
            cluster.log.deleteRecords(partition, endOffset).join();

            cluster.startBroker(0);
            var elected = Set.of(new TopicPartition(partition.topic(), 0));
            while (admin.electLeaders(ElectionType.PREFERRED, elected).partitions().get().values().stream()
                    .anyMatch(Optional::isPresent)) {
                Thread.sleep(100);
            }

            assertThat(cluster.readValues(partition)).containsExactly("copy");
        }
    }

    private static FetchedRecords fetchWithNewReader(BrokerCluster cluster, PartitionFetch request) {
        try (LogReader reader = cluster.log.openReader()) {
            return reader.fetch(List.of(request), 0).join().getFirst();
        }
    }

    private static KafkaProducer<String, String> beginTransactionInNewTopic(
            BrokerCluster cluster, String topic, List<Integer> replicaIds) throws Exception {
        try (var admin = cluster.openAdmin()) {
            admin.createTopics(List.of(new NewTopic(topic, Map.of(0, replicaIds))))
                    .all()
                    .get();
        }
        var producer = cluster.openStockProducer(Map.of("transactional.id", "task"));
        producer.initTransactions();
        producer.beginTransaction();
        producer.send(new ProducerRecord<>(topic, "first")).get();
        return producer;
    }

    private static void appendValues(BrokerCluster cluster, LogPartition partition, String... values) {
        try (LogAppender appender = cluster.log.openAppender().join()) {
            appender.append(List.of(encodeValues(partition, List.of(values)))).join();
        }
    }

    private static List<RecordChunk> encodeForEach(List<LogPartition> partitions, List<String> values) {
        return partitions.stream()
                .map(partition -> encodeValues(partition, values))
                .toList();
    }

    private static int countNewRecords(LogReader reader, List<LogPartition> partitions, long[] offsets) {
        var requests = partitions.stream()
                .map(partition -> new PartitionFetch(partition, null, offsets[partition.index()], 1 << 20))
                .toList();
        List<FetchedRecords> results = reader.fetch(requests, 20).join();
        int recordCount = 0;
        for (int index = 0; index < offsets.length; index++) {
            offsets[index] = results.get(index).nextOffset();
            while (results.get(index).records().advance()) {
                recordCount++;
            }
        }
        return recordCount;
    }
}

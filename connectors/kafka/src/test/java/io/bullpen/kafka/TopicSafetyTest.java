package io.bullpen.kafka;

import static io.bullpen.kafka.BrokerCluster.assertFails;
import static io.bullpen.kafka.TestRecord.encodeValues;
import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.broker.BrokerSettings;
import io.bullpen.environment.log.LogException.Reason;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.environment.log.TopicDescription;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Uses brokers whose defaults can lose acknowledged records. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TopicSafetyTest {
    private static BrokerCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        Map<String, String> properties = Map.of(
                "controlled.shutdown.enable", "false",
                "default.replication.factor", "1",
                "min.insync.replicas", "1",
                "unclean.leader.election.enable", "true",
                "log.cleaner.backoff.ms", "100");
        cluster = new BrokerCluster(BrokerSettings.forLoopback(directory, 3).stream()
                .map(settings -> settings.withProperties(properties))
                .toList());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void createsSafeTopics() throws Exception {
        cluster.createPartition("created");
        assertIsSafe("created");
    }

    @Test
    void reportsAndCorrectsOnlyItsOwnUnsafeTopics() throws Exception {
        try (var admin = cluster.openAdmin()) {
            admin.createTopics(List.of(new NewTopic("old.catalog", 2, (short) 1), new NewTopic("source", 1, (short) 1)))
                    .all()
                    .get();
        }
        cluster.awaitMetadata();
        LogPartition partition = new LogPartition("old.catalog", 0);
        cluster.log
                .openWriter("old")
                .join()
                .commit(List.of(encodeValues(partition, List.of("stored"))))
                .join();

        cluster.log.correctTopics("old.", _ -> Map.of("retention.ms", "-1")).join();

        cluster.awaitMetadata();
        assertIsSafe("old.catalog");
        assertThat(describeTopic("old.catalog").retentionMillis()).isEqualTo(-1);
        assertThat(cluster.readValues(partition)).containsExactly("stored");
        assertThat(describeTopic("source").missingSafeguards())
                .containsExactly(
                        "replication.factor=3", "min.insync.replicas=2", "unclean.leader.election.enable=false");
    }

    @Test
    void failsAReplayOfCompactedRecords() throws Exception {
        cluster.log
                .createTopic(
                        "compacted",
                        1,
                        Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0"))
                .join();
        LogPartition partition = new LogPartition("compacted", 0);
        try (var producer = cluster.openStockProducer(Map.of());
                LogReader reader = cluster.log.openReader()) {
            RecordCursor records;
            do {
                producer.send(new ProducerRecord<>("compacted", "key", "value")).get();
                records = reader.fetch(List.of(new PartitionFetch(partition, null, 0, 1000)), 0)
                        .join()
                        .getFirst()
                        .records();
            } while (records.advance() && records.getOffset() == 0);
            assertFails(
                    reader.fetch(List.of(new PartitionFetch(partition, null, 0, 1000, ReadPosition.UNKNOWN_EPOCH)), 0),
                    Reason.DATA_MISSING,
                    "compaction",
                    "cleanup.policy=delete");

            cluster.log
                    .configureTopics("compacted"::equals, Map.of("cleanup.policy", "delete"))
                    .join();
            while (describeTopic("compacted").compacted()) {
                Thread.sleep(10);
            }
            assertFails(
                    reader.fetch(List.of(new PartitionFetch(partition, null, 0, 1000, ReadPosition.UNKNOWN_EPOCH)), 0),
                    Reason.DATA_MISSING,
                    "compaction");
        }
    }

    private static TopicDescription describeTopic(String topic) {
        return cluster.log.describeTopic(topic).join().orElseThrow();
    }

    private static void assertIsSafe(String topic) throws Exception {
        try (var admin = cluster.openAdmin()) {
            assertThat(admin.describeTopics(List.of(topic))
                            .allTopicNames()
                            .get()
                            .get(topic)
                            .partitions())
                    .allMatch(partition -> partition.replicas().size() == 3);
        }
        assertThat(cluster.readSettings(topic))
                .containsEntry("min.insync.replicas", "2")
                .containsEntry("unclean.leader.election.enable", "false");
        assertThat(describeTopic(topic).missingSafeguards()).isEmpty();
    }
}

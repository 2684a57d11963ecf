package io.bullpen.kafka;

import static io.bullpen.kafka.TestRecord.encodeValues;
import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.broker.BrokerSettings;
import io.bullpen.environment.log.LogAppender;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.kafka.client.ReceiveArena;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.replica.RackAwareReplicaSelector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FollowerReadTest {
    @Test
    void readsInItsRackAndReturnsToTheLeaderWhenThatFails(@TempDir Path directory) throws Exception {
        var brokers = BrokerSettings.forLoopback(directory, 3).stream()
                .map(broker -> broker.withProperties(Map.of(
                        "controlled.shutdown.enable",
                        "false",
                        "broker.rack",
                        "zone-" + broker.id(),
                        "replica.selector.class",
                        RackAwareReplicaSelector.class.getName())))
                .toList();
        try (BrokerCluster cluster = new BrokerCluster(brokers);
                var admin = cluster.openAdmin()) {
            admin.createTopics(List.of(new NewTopic("trades", Map.of(0, List.of(0, 1, 2)))))
                    .all()
                    .get();
            cluster.awaitMetadata();
            LogPartition partition = new LogPartition("trades", 0);
            LogAppender appender = cluster.log.openAppender().join();
            ReadReplicas replicas = new ReadReplicas(Map.of("client.rack", "zone-2"));
            try (LogReader reader =
                    new KafkaLogReader(cluster.openSession(), new ReceiveArena(), replicas, Long.MAX_VALUE)) {
                appender.append(List.of(encodeValues(partition, List.of("first"))))
                        .join();
                // A leader refers readers only to a follower that is in sync.
                while (replicas.findFollower(partition).isEmpty()) {
                    assertThat(readValue(reader, partition)).isEqualTo("first");
                }
                assertThat(replicas.findFollower(partition).map(Node::id)).contains(2);

                cluster.stopBroker(2);
                assertThat(readValue(reader, partition)).isEqualTo("first");
                assertThat(replicas.findFollower(partition)).isEmpty();
            }
        }
    }

    private static String readValue(LogReader reader, LogPartition partition) {
        var request = new PartitionFetch(partition, null, 0, 1000, ReadPosition.UNKNOWN_EPOCH);
        RecordCursor records =
                reader.fetch(List.of(request), 60_000).join().getFirst().records();
        assertThat(records.advance()).isTrue();
        return records.getValue().decodeUtf8();
    }
}

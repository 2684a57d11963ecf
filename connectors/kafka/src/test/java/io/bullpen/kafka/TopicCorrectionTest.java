package io.bullpen.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.broker.BrokerSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Corrects topics while the last of four brokers is down. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TopicCorrectionTest {
    private static final String MIN_IN_SYNC = "min.insync.replicas";

    private static BrokerCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = new BrokerCluster(BrokerSettings.forLoopback(directory, 4));
        try (Admin admin = cluster.openAdmin()) {
            admin.createTopics(List.of(
                            new NewTopic("moving.positions", Map.of(0, List.of(0, 1, 2))),
                            new NewTopic("raised.positions", Map.of(0, List.of(0, 1, 3)))
                                    .configs(Map.of(MIN_IN_SYNC, "3"))))
                    .all()
                    .get();
        }
        cluster.stopBroker(3);
        cluster.awaitMetadata();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void keepsMinimumOfInSyncReplicasDuringReassignment() throws Exception {
        try (Admin admin = cluster.openAdmin()) {
            admin.alterPartitionReassignments(Map.of(
                            new TopicPartition("moving.positions", 0),
                            Optional.of(new NewPartitionReassignment(List.of(0, 1, 3)))))
                    .all()
                    .get();
        }
        cluster.awaitMetadata();

        cluster.log.correctTopics("moving.", _ -> Map.of()).join();

        cluster.awaitMetadata();
        assertThat(cluster.readSettings("moving.positions")).containsEntry(MIN_IN_SYNC, "2");
    }

    @Test
    void lowersMinimumThatToleratesNoFailure() throws Exception {
        cluster.log.correctTopics("raised.", _ -> Map.of()).join();

        cluster.awaitMetadata();
        assertThat(cluster.readSettings("raised.positions")).containsEntry(MIN_IN_SYNC, "2");
    }
}

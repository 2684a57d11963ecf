package io.bullpen.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.broker.BrokerSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class JoiningBrokerTest {
    @Test
    void replicatesTopicsToBrokerThatRegistersLate(@TempDir Path directory) throws Exception {
        Map<String, String> properties =
                Map.of("controlled.shutdown.enable", "false", "default.replication.factor", "1");
        List<BrokerSettings> settings = BrokerSettings.forLoopback(directory, 3).stream()
                .map(broker -> broker.withProperties(properties))
                .toList();
        try (BrokerCluster cluster = new BrokerCluster(settings, 2);
                Admin admin = cluster.openAdmin()) {
            cluster.createPartition("own.early");
            var basis = cluster.log.correctTopics("own.", _ -> Map.of()).join();
            var correction = cluster.log.completeCorrection(basis, "own.", _ -> Map.of());
            assertThat(countReplicas(admin, "own.early")).isEqualTo(2);

            cluster.startBroker(2);
            correction.join();

            cluster.createPartition("late");
            assertThat(countReplicas(admin, "own.early")).isEqualTo(3);
            assertThat(countReplicas(admin, "late")).isEqualTo(3);
        }
    }

    private static int countReplicas(Admin admin, String topic) throws Exception {
        return admin.describeTopics(List.of(topic))
                .allTopicNames()
                .get()
                .get(topic)
                .partitions()
                .getFirst()
                .replicas()
                .size();
    }
}

package io.bullpen.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.kafka.client.BrokerHealth;
import io.bullpen.kafka.client.BrokerSession;
import io.bullpen.kafka.client.ClientDefaults;
import io.bullpen.kafka.client.RetryPolicy;
import io.bullpen.kafka.topic.TopicClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.memory.MemoryPool;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(50)
class ClientSettingsTest {
    @Test
    void retriesForLongerThanKafkaTakesToRemoveASilentReplica() {
        var configuration = new AdminClientConfig(ClientDefaults.addDefaults("127.0.0.1:1", Map.of()));
        assertThat(RetryPolicy.forConfiguration(configuration)).isEqualTo(RetryPolicy.DEFAULT);
        assertThat(RetryPolicy.DEFAULT.timeout()).isGreaterThan(Duration.ofSeconds(45));
    }

    @Test
    void reconnectsAfterTheUsersBackoffAndStopsAtTheUsersTimeout() throws IOException {
        AtomicInteger connectionCount = new AtomicInteger();
        try (var server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            Thread.startVirtualThread(() -> closeConnections(server, connectionCount));
            assertFailsToConnect(server, Map.of("reconnect.backoff.ms", "600000", "default.api.timeout.ms", "500"));
            assertThat(connectionCount).hasValue(1);
        }
    }

    /** The server never accepts the connection, so the handshake does not end. */
    @Test
    void waitsForAConnectionUntilTheUsersTimeout() throws IOException {
        try (var server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            long startNanos = System.nanoTime();
            assertFailsToConnect(
                    server,
                    Map.of(
                            "security.protocol",
                            "SSL",
                            "socket.connection.setup.timeout.ms",
                            "6000",
                            "default.api.timeout.ms",
                            "0"));
            // Kafka varies the timeout by a fifth.
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(4800));
        }
    }

    private static void assertFailsToConnect(ServerSocket server, Map<String, String> properties) {
        var configuration =
                new AdminClientConfig(ClientDefaults.addDefaults("127.0.0.1:" + server.getLocalPort(), properties));
        try (var session = new BrokerSession(
                configuration,
                RetryPolicy.forConfiguration(configuration),
                new BrokerHealth(configuration),
                MemoryPool.NONE,
                _ -> {})) {
            assertThatThrownBy(new TopicClient(session, "trades")::describeTopic)
                    .isInstanceOf(DisconnectException.class);
        }
    }

    private static void closeConnections(ServerSocket server, AtomicInteger connectionCount) {
        while (!server.isClosed()) {
            try (var _ = server.accept()) {
                connectionCount.incrementAndGet();
            } catch (IOException _) {
                // The test has ended.
            }
        }
    }
}

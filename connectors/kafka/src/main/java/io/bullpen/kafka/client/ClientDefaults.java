package io.bullpen.kafka.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.network.Selectable;

/** Bullpen's defaults for Kafka's standard client properties. They make a failover quicker than Kafka's own. */
public final class ClientDefaults {
    private static final Map<String, Object> DEFAULTS = Map.of(
            AdminClientConfig.CLIENT_ID_CONFIG, "bullpen",
            AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG, BrokerClient.REQUEST_TIMEOUT_MILLIS,
            AdminClientConfig.SEND_BUFFER_CONFIG, Selectable.USE_DEFAULT_BUFFER_SIZE,
            AdminClientConfig.RECEIVE_BUFFER_CONFIG, Selectable.USE_DEFAULT_BUFFER_SIZE,
            AdminClientConfig.METRIC_REPORTER_CLASSES_CONFIG, "");

    private static final List<DurationRange> RANGES = List.of(
            new DurationRange("reconnect.backoff", 20, 20),
            new DurationRange("socket.connection.setup.timeout", 3000, 3000),
            new DurationRange(
                    "retry.backoff", RetryPolicy.DEFAULT.minBackoffMillis(), RetryPolicy.DEFAULT.maxBackoffMillis()));

    /** The defaults of the properties {@code name.ms} and {@code name.max.ms}. */
    private record DurationRange(String name, long firstMillis, long maxMillis) {}

    private ClientDefaults() {}

    /** A duration that the user sets without its maximum is constant, so that a default maximum cannot shorten it. */
    public static Map<String, Object> addDefaults(String bootstrapServers, Map<String, String> userProperties) {
        Map<String, Object> properties = new HashMap<>(DEFAULTS);
        properties.putAll(userProperties);
        properties.put(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers);
        for (DurationRange range : RANGES) {
            properties.putIfAbsent(
                    range.name() + ".max.ms", properties.getOrDefault(range.name() + ".ms", range.maxMillis()));
            properties.putIfAbsent(range.name() + ".ms", range.firstMillis());
        }
        return properties;
    }
}

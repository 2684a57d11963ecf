package io.bullpen.broker;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import kafka.server.KafkaConfig;
import org.apache.kafka.common.Endpoint;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import scala.jdk.javaapi.CollectionConverters;

/** Derives Kafka's configuration from {@link BrokerSettings}. */
public final class BrokerProperties {
    static final String CONTROLLER_LISTENER = "CONTROLLER";

    private final Map<String, String> properties = new TreeMap<>();

    private BrokerProperties() {}

    public static Map<String, String> buildProperties(BrokerSettings settings) {
        BrokerProperties builder = new BrokerProperties();
        builder.configureNode(settings);
        builder.configureDurability(settings);
        builder.configureFailover();
        builder.configureTransactions();
        builder.configureStorage();
        builder.properties.putAll(settings.properties());
        return builder.properties;
    }

    /** Returns the names of the listeners that other machines can reach without both TLS and authentication. */
    public static List<String> listOpenListeners(BrokerSettings settings) throws UnknownHostException {
        KafkaConfig configuration = new KafkaConfig(buildProperties(settings), false);
        List<String> names = new ArrayList<>();
        for (Endpoint listener : CollectionConverters.asJava(configuration.listeners())) {
            Object clientAuthentication = configuration
                    .valuesWithPrefixOverride(
                            ListenerName.normalised(listener.listener()).configPrefix())
                    .get("ssl.client.auth");
            boolean secured = listener.securityProtocol() == SecurityProtocol.SASL_SSL
                    || (listener.securityProtocol() == SecurityProtocol.SSL && "required".equals(clientAuthentication));
            String host = Objects.requireNonNullElse(listener.host(), "");
            if (!secured
                    && (host.isBlank()
                            || !Arrays.stream(InetAddress.getAllByName(host))
                                    .allMatch(InetAddress::isLoopbackAddress))) {
                names.add(listener.listener());
            }
        }
        return names;
    }

    private void configureNode(BrokerSettings settings) {
        setProperty("process.roles", "broker,controller");
        setProperty("node.id", settings.id());
        setProperty("log.dirs", settings.dataDirectory().toAbsolutePath());
        setProperty(
                "listeners",
                "PLAINTEXT://%s,%s://%s:%d"
                        .formatted(
                                settings.getAddress(),
                                CONTROLLER_LISTENER,
                                settings.host(),
                                settings.controllerPort()));
        setProperty("controller.listener.names", CONTROLLER_LISTENER);
        setProperty("controller.quorum.voters", String.join(",", settings.quorum()));
        // Each topic creation would otherwise wait 25 ms for more metadata records.
        setProperty("controller.quorum.append.linger.ms", 0);
        setProperty("auto.create.topics.enable", false);
        // The operating system then sizes the buffers. Kafka's 100 KB would split each request into dozens of reads.
        setProperty("socket.send.buffer.bytes", -1);
        setProperty("socket.receive.buffer.bytes", -1);
        setProperty("replica.socket.receive.buffer.bytes", -1);
        setProperty(FetchPacer.INTERVAL_PROPERTY, 10);
        // With Kafka's 1 MiB, that interval would limit a partition to 100 MB/s.
        setProperty("replica.fetch.max.bytes", 4 << 20);
    }

    private void configureDurability(BrokerSettings settings) {
        boolean replicated = settings.quorum().size() >= 3;
        int replicaCount = replicated ? 3 : 1;
        int minInSyncCount = replicated ? 2 : 1;
        setProperty("default.replication.factor", replicaCount);
        setProperty("min.insync.replicas", minInSyncCount);
        setProperty("offsets.topic.replication.factor", replicaCount);
        setProperty("transaction.state.log.replication.factor", replicaCount);
        setProperty("transaction.state.log.min.isr", minInSyncCount);
        if (!replicated || settings.sync()) {
            // Bullpen makes a topic with one replica sync each write, unless the broker sets an interval.
            setProperty("log.flush.interval.messages", settings.sync() ? 1 : Long.MAX_VALUE);
        }
    }

    private void configureFailover() {
        setProperty("broker.heartbeat.interval.ms", 500);
        setProperty("broker.session.timeout.ms", 3000);
        setProperty("replica.lag.time.max.ms", 4000);
        setProperty("replica.fetch.backoff.ms", 100);
        // A transaction marker that was sent to a silent broker is sent to its successor only after these timeouts.
        setProperty("request.timeout.ms", 3000);
        setProperty("replica.socket.timeout.ms", 5000);
        setProperty("socket.connection.setup.timeout.ms", 1500);
        setProperty("socket.connection.setup.timeout.max.ms", 1500);
        // Changes of the in-sync replicas and topic creations wait this long for a silent controller, 30 s by default.
        setProperty("controller.socket.timeout.ms", 3000);
        // A follower adds a new partition only after its current fetch returns.
        setProperty("replica.fetch.wait.max.ms", 200);
        setProperty("group.initial.rebalance.delay.ms", 0);
    }

    private void configureTransactions() {
        setProperty("transaction.state.log.num.partitions", 6);
        setProperty("transaction.state.log.segment.bytes", 16 << 20);
        setProperty("offsets.topic.num.partitions", 3);
        setProperty("transaction.abort.timed.out.transaction.cleanup.interval.ms", 1000);
        // The first write of a transaction waits for the markers of the previous one, in multiples of this backoff.
        setProperty("add.partitions.to.txn.retry.backoff.ms", 2);
    }

    private void configureStorage() {
        // Every partition preallocates its indexes, 20 MB by default.
        setProperty("log.index.size.max.bytes", 256 << 10);
        // Deletion frees whole segments.
        setProperty("log.segment.bytes", 64 << 20);
        setProperty("log.initial.task.delay.ms", 5000);
        setProperty("log.retention.check.interval.ms", 5000);
        setProperty("log.segment.delete.delay.ms", 5000);
        setProperty("log.cleaner.backoff.ms", 2000);
        setProperty("log.cleaner.dedupe.buffer.size", 8 << 20);
    }

    private void setProperty(String name, Object value) {
        properties.put(name, value.toString());
    }
}

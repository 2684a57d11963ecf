package io.bullpen.broker;

import java.io.OutputStream;
import java.io.PrintStream;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.metadata.storage.Formatter;
import org.apache.kafka.server.common.MetadataVersion;
import org.apache.kafka.server.common.TransactionVersion;

/** A running Apache Kafka node. */
public final class Broker implements AutoCloseable {
    /** A constant lets the nodes of a quorum format their directories independently, and change addresses later. */
    private static final String CLUSTER_ID = "YnVsbHBlbi1jbHVzdGVyMQ";

    private final KafkaRaftServer server;

    private Broker(KafkaRaftServer server) {
        this.server = server;
    }

    /**
     * Formats the data directory if it is new, and returns when the broker accepts requests. That needs a majority of
     * the quorum, so its members must start concurrently.
     */
    public static Broker start(BrokerSettings settings) {
        KafkaConfig configuration = new KafkaConfig(BrokerProperties.buildProperties(settings), false);
        formatStorage(settings);
        KafkaRaftServer server = new KafkaRaftServer(configuration, Time.SYSTEM);
        server.startup();
        return new Broker(server);
    }

    public void awaitShutdown() {
        server.awaitShutdown();
    }

    @Override
    public void close() {
        server.shutdown();
        server.awaitShutdown();
    }

    private static void formatStorage(BrokerSettings settings) {
        String directory = settings.dataDirectory().toAbsolutePath().toString();
        try {
            new Formatter()
                    .setPrintStream(new PrintStream(OutputStream.nullOutputStream()))
                    .setNodeId(settings.id())
                    .setClusterId(CLUSTER_ID)
                    .addDirectory(directory)
                    .setMetadataLogDirectory(directory)
                    .setControllerListenerName(BrokerProperties.CONTROLLER_LISTENER)
                    .setReleaseVersion(MetadataVersion.LATEST_PRODUCTION)
                    .setFeatureLevel(TransactionVersion.FEATURE_NAME, TransactionVersion.TV_2.featureLevel())
                    .setIgnoreFormatted(true)
                    .run();
        } catch (Exception e) {
            throw new IllegalStateException("cannot format broker directory " + directory + ": " + e.getMessage(), e);
        }
    }
}

package io.bullpen.broker;

import io.bullpen.broker.wal.ProduceAcks;
import io.bullpen.broker.wal.WalLogManager;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import kafka.network.RequestChannel;
import kafka.server.BrokerServer;
import kafka.server.ControllerServer;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.server.KafkaRequestHandlerPoolFactory;
import kafka.server.Server;
import kafka.server.SharedServer;
import kafka.server.StandardFaultHandlerFactory;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.metadata.storage.Formatter;
import org.apache.kafka.network.Request;
import org.apache.kafka.raft.QuorumConfig;
import org.apache.kafka.server.ServerSocketFactory;
import org.apache.kafka.server.common.MetadataVersion;
import org.apache.kafka.server.common.TransactionVersion;
import org.slf4j.LoggerFactory;

/** A running Apache Kafka node. */
public final class Broker implements AutoCloseable {
    /** A constant lets the nodes of a quorum format their directories independently, and change addresses later. */
    private static final String CLUSTER_ID = "YnVsbHBlbi1jbHVzdGVyMQ";

    private final SharedServer shared;
    private final ControllerServer controller;
    private final BrokerServer broker;

    /** Assembles the node, because {@link KafkaRaftServer} cannot pause between the starts of its two roles. */
    private Broker(KafkaConfig configuration) {
        var storage =
                KafkaRaftServer.initializeLogDirs(configuration, LoggerFactory.getLogger(KafkaRaftServer.class), "");
        var handlerPools = new InterceptingPoolFactory(
                WalLogManager.isApplicable(configuration) ? Broker::admitWithAllAcks : new FetchPacer(configuration));
        shared =
                new SharedServer(
                        configuration,
                        storage._1(),
                        Time.SYSTEM,
                        Server.initializeMetrics(configuration, Time.SYSTEM, CLUSTER_ID),
                        CompletableFuture.completedFuture(QuorumConfig.parseVoterConnections(
                                configuration.quorumConfig().voters())),
                        /* bootstrapServers= */ List.of(),
                        new StandardFaultHandlerFactory(),
                        ServerSocketFactory.INSTANCE) {
                    @Override
                    public KafkaRequestHandlerPoolFactory requestHandlerPoolFactory() {
                        return handlerPools;
                    }
                };
        broker = new CorrectedBrokerServer(shared);
        controller = new ControllerServer(shared, KafkaRaftServer.configSchema(), storage._2());
    }

    /**
     * Formats the data directory if it is new, and returns when the broker accepts requests. That needs a majority of
     * the quorum, so its members must start concurrently.
     */
    public static Broker start(BrokerSettings settings) {
        KafkaConfig configuration = new KafkaConfig(BrokerProperties.buildProperties(settings), false);
        formatStorage(settings);
        Broker node = new Broker(configuration);
        node.controller.startup();
        if (settings.quorum().size() > 1) {
            FenceListener.waitUntilFenced(node.shared.loader(), settings.id());
        }
        node.broker.startup();
        return node;
    }

    public void awaitShutdown() {
        broker.awaitShutdown();
        controller.awaitShutdown();
    }

    @Override
    public void close() {
        broker.shutdown();
        controller.shutdown();
        awaitShutdown();
    }

    private static boolean admitWithAllAcks(Request request, RequestChannel channel) {
        ProduceAcks.upgradeRequest(request);
        return true;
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

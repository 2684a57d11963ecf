package io.bullpen.cluster.protocol;

import io.bullpen.catalog.LeaderEntry;
import io.bullpen.catalog.Namespace;
import io.bullpen.data.ByteSlice;
import io.bullpen.dataflow.checkpoint.CheckpointStorage;
import io.bullpen.environment.BlobStore;
import io.bullpen.environment.Scheduler;
import io.bullpen.environment.Transport;
import io.bullpen.environment.log.LogService;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Everything outside a coordinator or a worker.
 *
 * @param scheduler the node's control thread
 * @param blobs the store for new checkpoint files, or null if they go to {@code log}
 * @param fatalErrorHandler called once if the node cannot continue, for example because the catalog is corrupt
 */
public record NodeEnvironment(
        Scheduler scheduler,
        Transport transport,
        LogService log,
        @Nullable BlobStore blobs,
        Namespace namespace,
        Consumer<Throwable> fatalErrorHandler) {
    private static final int MIN_HEARTBEAT_INTERVAL_MILLIS = 200;

    private static final Logger LOGGER = LoggerFactory.getLogger(NodeEnvironment.class);

    /** Returns an interval at which the leader receives at most one heartbeat per millisecond. */
    public static int computeHeartbeatIntervalMillis(int workerCount) {
        return Math.max(MIN_HEARTBEAT_INTERVAL_MILLIS, workerCount);
    }

    public CheckpointStorage getCheckpointStorage() {
        return new CheckpointStorage(log, namespace, blobs);
    }

    public void sendMessage(String address, NodeMessage message) {
        transport.send(address, NodeCodec.encodeMessage(message));
    }

    public void sendToLeader(LeaderEntry leader, NodeMessage message) {
        sendMessage(leader.address(), new NodeMessage.LeaderEnvelope(leader.formatToken(), message));
    }

    /** Starts the transport. Both listeners run on its threads. */
    public void startTransport(Consumer<NodeMessage> messageListener, Consumer<String> linkFailureListener) {
        transport.start(new Transport.Listener() {
            @Override
            public void onMessage(ByteSlice bytes) {
                try {
                    messageListener.accept(NodeCodec.decodeMessage(bytes));
                } catch (RuntimeException failure) {
                    LOGGER.error("Ignoring a malformed message of {} bytes", bytes.length(), failure);
                }
            }

            @Override
            public void onLinkFailure(String address) {
                linkFailureListener.accept(address);
            }
        });
    }
}

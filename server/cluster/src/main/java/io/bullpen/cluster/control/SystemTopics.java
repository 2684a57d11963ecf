package io.bullpen.cluster.control;

import io.bullpen.catalog.Namespace;
import io.bullpen.dataflow.archive.ArchiveTopic;
import io.bullpen.dataflow.checkpoint.CheckpointStore;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogService;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Creates the topics in which Bullpen stores its own data. */
public final class SystemTopics {
    private static final Map<String, String> PERMANENT =
            Map.of("cleanup.policy", "delete", "retention.ms", "-1", "retention.bytes", "-1");
    private static final Map<String, String> SHORT_LIVED =
            Map.of("cleanup.policy", "delete", "segment.bytes", "1048576", "retention.ms", "3600000");
    private static final int POSITION_SEGMENT_BYTES = 4 << 20;
    private static final int CHECKPOINT_SEGMENT_BYTES = 32 << 20;

    private SystemTopics() {}

    public static CompletableFuture<Void> createClusterTopics(LogService log, Namespace namespace) {
        String catalogTopic = namespace.getCatalogPartition().topic();
        return CompletableFuture.allOf(
                // An empty one beside a catalog of formats 1 to 3 would make a recovery repeat committed output.
                log.createTopic(catalogTopic, 1, PERMANENT)
                        .thenCompose(_ -> log.listOffsets(catalogTopic))
                        .thenCompose(offsets -> offsets.getFirst().end() == 0
                                ? log.createTopic(
                                        namespace.getSharedPositionPartition().topic(),
                                        1,
                                        withSegmentBytes(POSITION_SEGMENT_BYTES))
                                : CompletableFuture.allOf()),
                log.createTopic(namespace.getErrorPartition().topic(), 1, PERMANENT),
                log.createTopic(namespace.getLeasePartition().topic(), 1, SHORT_LIVED));
    }

    /** Returns the settings of {@code topic} without which Kafka would delete records that a recovery needs. */
    public static Map<String, String> getRequiredSettings(Namespace namespace, String topic) {
        boolean permanent = topic.equals(namespace.getCatalogPartition().topic())
                || topic.equals(namespace.getSharedPositionPartition().topic())
                || topic.startsWith(namespace.getIndexTopic(""))
                || namespace.isDataflowTopic(topic);
        return permanent ? PERMANENT : Map.of();
    }

    /** Returns the ID of the topic. No generation may have committed in it yet. */
    public static CompletableFuture<String> createPositionTopic(LogService log, Namespace namespace, int dataflowId) {
        String topic = namespace.getPositionPartition(dataflowId).topic();
        return log.createTopic(topic, 1, withSegmentBytes(POSITION_SEGMENT_BYTES))
                .thenCompose(_ -> log.awaitTopic(topic))
                .thenApply(description -> description
                        .orElseThrow(() -> new LogException(
                                LogException.Reason.UNAVAILABLE,
                                "the brokers do not list the new topic \"%s\"".formatted(topic),
                                null))
                        .id());
    }

    public static CompletableFuture<Void> createCheckpointTopic(LogService log, Namespace namespace, int dataflowId) {
        return log.createTopic(
                namespace.getCheckpointTopic(dataflowId),
                CheckpointStore.PARTITION_COUNT,
                withSegmentBytes(CHECKPOINT_SEGMENT_BYTES));
    }

    public static CompletableFuture<Void> createArchiveTopic(LogService log, ArchiveTopic topic) {
        return log.createTopic(topic.name(), ArchiveTopic.PARTITION_COUNT, withSegmentBytes(CHECKPOINT_SEGMENT_BYTES));
    }

    public static CompletableFuture<Void> createIndexTopic(LogService log, Namespace namespace, String index) {
        return log.createTopic(namespace.getIndexTopic(index), 1, withSegmentBytes(CHECKPOINT_SEGMENT_BYTES));
    }

    public static CompletableFuture<Void> createWarmUpTopic(LogService log, String topic, int partitionCount) {
        return log.createTopic(topic, partitionCount, SHORT_LIVED);
    }

    public static CompletableFuture<Void> createArchiverLeaseTopic(LogService log, Namespace namespace) {
        return log.createTopic(namespace.getArchiverLeasePartition().topic(), 1, SHORT_LIVED);
    }

    /** Configures a topic whose old records Bullpen deletes, which frees disk space one segment at a time. */
    private static Map<String, String> withSegmentBytes(int segmentBytes) {
        Map<String, String> configuration = new HashMap<>(PERMANENT);
        configuration.put("segment.bytes", Integer.toString(segmentBytes));
        return configuration;
    }
}

package io.bullpen.cluster.coordinator;

import io.bullpen.catalog.Namespace;
import io.bullpen.dataflow.task.CheckpointStore;
import io.bullpen.environment.log.LogService;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Creates the topics in which Bullpen stores its own data. */
public final class SystemTopics {
    private static final Map<String, String> PERMANENT =
            Map.of("cleanup.policy", "delete", "retention.ms", "-1", "retention.bytes", "-1");

    private SystemTopics() {}

    public static CompletableFuture<Void> createClusterTopics(LogService log, Namespace namespace) {
        // Recovery reads the whole position topic, and the broker compacts only closed segments. Each
        // transaction leaves a marker, which compaction keeps for delete.retention.ms: one day by default.
        // A replica that is offline for longer can miss a marker and block all readers (journal/assumptions.md).
        Map<String, String> compacted = Map.of(
                "cleanup.policy",
                "compact",
                "segment.bytes",
                "1048576",
                "min.cleanable.dirty.ratio",
                "0.1",
                "delete.retention.ms",
                "3600000");
        Map<String, String> shortLived =
                Map.of("cleanup.policy", "delete", "segment.bytes", "1048576", "retention.ms", "3600000");
        String catalogTopic = namespace.getCatalogPartition().topic();
        return CompletableFuture.allOf(
                // An empty position topic beside an existing catalog would make a recovery repeat committed output.
                log.createTopic(catalogTopic, 1, PERMANENT)
                        .thenCompose(_ -> log.listOffsets(catalogTopic))
                        .thenCompose(offsets -> offsets.getFirst().end() == 0
                                ? log.createTopic(
                                        namespace.getPositionPartition().topic(), 1, compacted)
                                : CompletableFuture.allOf()),
                log.createTopic(namespace.getErrorPartition().topic(), 1, PERMANENT),
                log.createTopic(namespace.getLeasePartition().topic(), 1, shortLived));
    }

    static CompletableFuture<Void> createCheckpointTopic(LogService log, Namespace namespace, int dataflowId) {
        // Deleting old checkpoints frees disk space one segment at a time.
        Map<String, String> configuration = new HashMap<>(PERMANENT);
        configuration.put("segment.bytes", Integer.toString(32 << 20));
        return log.createTopic(
                namespace.getCheckpointTopic(dataflowId), CheckpointStore.PARTITION_COUNT, configuration);
    }
}

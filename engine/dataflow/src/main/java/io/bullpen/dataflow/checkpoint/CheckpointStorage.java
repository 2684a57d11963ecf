package io.bullpen.dataflow.checkpoint;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.Namespace;
import io.bullpen.data.SaturatingMath;
import io.bullpen.environment.BlobStore;
import io.bullpen.environment.log.LogService;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where a node finds the files of checkpoints. Each file belongs to an <em>owner</em>, a dataflow or a suspended query, and is
 * in that owner's checkpoint topic or under its prefix in the blob store.
 *
 * @param blobs takes all new files, or is null if they go to the log
 */
public record CheckpointStorage(
        LogService log, Namespace namespace, @Nullable BlobStore blobs) {
    private static final Pattern OWNER_PATTERN = Pattern.compile("(\\d{1,9})/");

    /** Exceeds the duration of a planned handover. A replica that lives longer would keep ever more garbage. */
    private static final long START_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(90);

    /** Returns the prefix of this cluster's blobs. The ID of the catalog topic keeps clusters with equal namespaces apart. */
    public CompletableFuture<String> findClusterPrefix() {
        return log.awaitTopic(namespace.getCatalogPartition().topic())
                .thenApply(
                        topic -> namespace.prefix() + "." + topic.orElseThrow().id() + "/");
    }

    /**
     * Returns true if the files of a standby's {@code start} are kept although {@code last} is complete, so that the standby need not
     * upload their pages again if it takes over. The leader and the standby both decide by this, and so need no message.
     */
    public static boolean retainsStart(Checkpoint start, Checkpoint last) {
        return last.position().timeNanos()
                <= SaturatingMath.addSaturated(start.position().timeNanos(), START_RETENTION_NANOS);
    }

    public static String formatOwnerPrefix(String clusterPrefix, int ownerId) {
        return clusterPrefix + ownerId + "/";
    }

    /** Returns the owner of a key that starts with {@code clusterPrefix}, or nothing if no task has written it. */
    public static Optional<Integer> parseOwnerId(String clusterPrefix, String key) {
        return Optional.of(OWNER_PATTERN.matcher(key.substring(clusterPrefix.length())))
                .filter(Matcher::lookingAt)
                .map(match -> Integer.valueOf(match.group(1)));
    }
}

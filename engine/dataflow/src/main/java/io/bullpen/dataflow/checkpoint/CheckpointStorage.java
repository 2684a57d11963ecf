package io.bullpen.dataflow.checkpoint;

import io.bullpen.catalog.Namespace;
import io.bullpen.environment.BlobStore;
import io.bullpen.environment.log.LogService;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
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

    /** Returns the prefix of this cluster's blobs. The ID of the catalog topic keeps clusters with equal namespaces apart. */
    public CompletableFuture<String> findClusterPrefix() {
        return log.awaitTopic(namespace.getCatalogPartition().topic())
                .thenApply(
                        topic -> namespace.prefix() + "." + topic.orElseThrow().id() + "/");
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

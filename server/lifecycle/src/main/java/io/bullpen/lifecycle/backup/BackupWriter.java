package io.bullpen.lifecycle.backup;

import io.bullpen.catalog.Backup;
import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.catalog.SavedState;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.checkpoint.BlobCalls;
import io.bullpen.dataflow.checkpoint.CheckpointCopier;
import io.bullpen.dataflow.checkpoint.CheckpointStorage;
import io.bullpen.environment.BlobStore;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scope;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Writes one backup of a cluster, which may be running. Nothing keeps the cluster from deleting a file that is being copied. The
 * copy then continues with the latest checkpoints, of which it already has most files.
 */
public final class BackupWriter {
    private static final int MAX_ATTEMPT_COUNT = 1000;

    private final CheckpointStorage cluster;
    private final BlobCalls target;
    private final Scope scope;
    private final CatalogLog catalogLog;
    private final CheckpointCopier copier;
    private int attemptCount;

    public BackupWriter(CheckpointStorage cluster, BlobStore target, Scope scope) {
        this.cluster = cluster;
        this.target = new BlobCalls(target, scope);
        this.scope = scope;
        catalogLog = new CatalogLog(cluster.log(), cluster.namespace(), scope, _ -> {});
        copier = new CheckpointCopier(
                cluster, new CheckpointStorage(cluster.log(), cluster.namespace(), target), scope, null);
    }

    /** Requires the thread of the scope. */
    public CompletableFuture<Backup> writeBackup() {
        return checkTarget()
                .thenComposeAsync(
                        _ -> {
                            catalogLog.start();
                            return readStarts();
                        },
                        scope)
                .thenCompose(this::copyCatalog)
                .thenCompose(backup -> target.startCall("write the backup", store -> {
                    store.writeBlob(Backup.KEY, backup.encodeBlob());
                    return backup;
                }));
    }

    /** The leader would delete a backup among the cluster's own files. */
    private CompletableFuture<Void> checkTarget() {
        String topic = cluster.namespace().getCatalogPartition().topic();
        return cluster.log()
                .describeTopic(topic)
                .thenCompose(description -> {
                    if (description.isEmpty()) {
                        throw new QueryException(
                                SqlState.UNDEFINED_OBJECT,
                                "topic \"%s\" does not exist; check --kafka and --prefix".formatted(topic));
                    }
                    return cluster.findClusterPrefix();
                })
                .thenCompose(prefix -> target.startCall(
                        "list files",
                        store -> store.listKeys(prefix).isEmpty()
                                && store.listKeys(Backup.KEY.substring(0, Backup.KEY.indexOf('/') + 1))
                                        .isEmpty()))
                .thenAccept(empty -> {
                    if (!empty
                            || (cluster.blobs() != null
                                    && cluster.blobs()
                                            .getUrl()
                                            .equals(target.store().getUrl()))) {
                        throw new QueryException(
                                SqlState.DUPLICATE_OBJECT,
                                "%s has a backup, or files of this cluster; choose an empty location"
                                        .formatted(target.store().getUrl()));
                    }
                });
    }

    /**
     * Returns the catalog in which each dataflow starts from its last checkpoint. A later checkpoint lets the catalog forget what a
     * replay from that one needs, and an earlier catalog may lack decisions below it. So the checkpoints are read before and after.
     */
    private CompletableFuture<Catalog> readStarts() {
        if (++attemptCount > MAX_ATTEMPT_COUNT) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the cluster replaces its checkpoints faster than they are copied; use a faster location, or raise 'checkpoint-interval'");
        }
        return catalogLog
                .readToEnd()
                .thenCompose(earlier -> readCheckpoints(earlier)
                        .thenCompose(before -> catalogLog
                                .readToEnd()
                                .thenCompose(catalog -> readCheckpoints(catalog)
                                        .thenComposeAsync(
                                                after -> after.equals(before)
                                                        ? CompletableFuture.completedFuture(applyStarts(catalog, after))
                                                        : readStarts(),
                                                scope)))
                        .exceptionallyCompose(failure -> catalogLog
                                .readToEnd()
                                .thenCompose(later -> later.dataflows()
                                                .keySet()
                                                .containsAll(earlier.dataflows().keySet())
                                        ? CompletableFuture.failedFuture(failure)
                                        : readStarts())));
    }

    /** A new generation has the checkpoints of its predecessor in the catalog, so an older catalog can yield an older checkpoint. */
    private CompletableFuture<Map<Integer, Checkpoint>> readCheckpoints(Catalog catalog) {
        return Futures.collectAll(catalog.dataflows().values().stream()
                        .map(dataflow -> readCheckpoint(dataflow).thenApply(last -> Map.entry(dataflow.id(), last)))
                        .toList())
                .thenApply(
                        entries -> entries.stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    }

    private CompletableFuture<Checkpoint> readCheckpoint(DataflowEntry dataflow) {
        return PositionLog.readRecovery(
                        cluster.log(), cluster.namespace(), dataflow.id(), dataflow.proposeGeneration(), List.of())
                .thenApply(recovery -> recovery.checkpoint());
    }

    private static Catalog applyStarts(Catalog catalog, Map<Integer, Checkpoint> checkpoints) {
        return catalog.apply(catalog.dataflows().values().stream()
                .<CatalogChange>map(dataflow ->
                        CatalogCopy.startAt(dataflow, Objects.requireNonNull(checkpoints.get(dataflow.id()))))
                .toList());
    }

    /** A failure is final unless the checkpoints or the queries have changed since {@code catalog} was read. */
    private CompletableFuture<Backup> copyCatalog(Catalog catalog) {
        long epochMillis = scope.getEpochMillis();
        return readSavedStates(catalog)
                .thenCompose(saved -> CatalogCopy.copyCheckpoints(catalog, saved, this::copyCheckpoint))
                .thenApply(copy ->
                        new Backup(cluster.namespace().prefix(), epochMillis, copy.catalog(), copy.savedStates()))
                .exceptionallyComposeAsync(
                        failure -> readStarts()
                                .thenCompose(later -> listStarts(later).equals(listStarts(catalog))
                                                && later.queries()
                                                        .keySet()
                                                        .equals(catalog.queries()
                                                                .keySet())
                                        ? CompletableFuture.failedFuture(failure)
                                        : copyCatalog(later)),
                        scope);
    }

    private CompletableFuture<Checkpoint> copyCheckpoint(int ownerId, Checkpoint checkpoint) {
        return CompletableFuture.allOf().thenComposeAsync(_ -> copier.copyCheckpoint(ownerId, checkpoint), scope);
    }

    private static List<Checkpoint> listStarts(Catalog catalog) {
        return catalog.dataflows().values().stream().map(CatalogCopy::getStart).toList();
    }

    /** The state of a query that ends after its dataflow's checkpoint is saved again by the replay. */
    private CompletableFuture<List<SavedState>> readSavedStates(Catalog catalog) {
        return Futures.collectAll(catalog.dataflows().values().stream()
                .flatMap(dataflow -> catalog.listQueries(dataflow.id()).stream()
                        .filter(entry -> isSuspendedBefore(catalog, entry, CatalogCopy.getStart(dataflow))))
                .map(entry -> PositionLog.readSavedState(cluster.log(), cluster.namespace(), entry))
                .toList());
    }

    private static boolean isSuspendedBefore(Catalog catalog, QueryEntry entry, Checkpoint checkpoint) {
        return entry.transfer().savedAtEnd()
                && entry.isFinishedAt(checkpoint.position().timeNanos())
                && QueryLineage.of(catalog, entry).getLastWriter().equals(entry);
    }
}

package io.bullpen.lifecycle.backup;

import io.bullpen.catalog.Backup;
import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryState.Event;
import io.bullpen.catalog.SavedState;
import io.bullpen.catalog.SourceGap;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.SystemTopics;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.checkpoint.BlobCalls;
import io.bullpen.dataflow.checkpoint.CheckpointCopier;
import io.bullpen.dataflow.checkpoint.CheckpointStorage;
import io.bullpen.environment.BlobStore;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.lifecycle.query.OutputTopics;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Restores one backup into a cluster that has had no table or query, and whose nodes may be running. The files are copied first, and
 * one transaction of the catalog then names them, so a restore that fails can be repeated.
 */
public final class BackupRestorer {
    private static final int POLL_MILLIS = 200;
    private static final int MAX_POLL_COUNT = 75;

    private final CheckpointStorage cluster;
    private final LogService log;
    private final Namespace namespace;
    private final BlobStore source;
    private final Scope scope;
    private final boolean repeatsResults;
    private final CatalogLog catalogLog;

    /** {@code repeatsResults} allows result topics that have records, to which the rows from the backup's time are added again. */
    public BackupRestorer(CheckpointStorage cluster, BlobStore source, Scope scope, boolean repeatsResults) {
        this.cluster = cluster;
        this.source = source;
        this.scope = scope;
        this.repeatsResults = repeatsResults;
        log = cluster.log();
        namespace = cluster.namespace();
        catalogLog = new CatalogLog(log, namespace, scope, _ -> {});
    }

    /** Returns the backup. Requires the thread of the scope. */
    public CompletableFuture<Backup> restoreBackup() {
        return readBackup()
                .thenCompose(backup -> checkSources(backup.catalog())
                        .thenCompose(_ -> SystemTopics.createClusterTopics(log, namespace))
                        .thenComposeAsync(
                                _ -> {
                                    catalogLog.start();
                                    return catalogLog.readToEnd();
                                },
                                scope)
                        .thenAccept(this::checkUnused)
                        .thenCompose(_ -> prepareOutputs(backup.catalog()))
                        .thenCompose(this::recordSideOutputGaps)
                        .thenCompose(catalog -> copyFiles(catalog, backup.savedStates()))
                        .thenCompose(this::commitCatalog)
                        .thenApply(_ -> backup));
    }

    /** Returns the event time from which {@code entry} writes its results after a restore of {@code catalog}. */
    public static long getStartNanos(Catalog catalog, QueryEntry entry) {
        DataflowEntry dataflow = Objects.requireNonNull(catalog.dataflows().get(entry.dataflowId()));
        return catalog.findRecoveryNanos(
                entry, CatalogCopy.getStart(dataflow).position().timeNanos());
    }

    private CompletableFuture<Backup> readBackup() {
        return new BlobCalls(source, scope).startCall("read the backup", store -> {
            Backup backup;
            try {
                backup = Backup.decodeBlob(store.readBlob(Backup.KEY), store.getUrl());
            } catch (NoSuchFileException _) {
                throw new QueryException(
                        SqlState.UNDEFINED_OBJECT, "%s has no complete backup".formatted(store.getUrl()));
            }
            if (!backup.prefix().equals(namespace.prefix())) {
                throw refuseRestore("the backup has the prefix \"%s\", and this cluster \"%s\"; use the former"
                        .formatted(backup.prefix(), namespace.prefix()));
            }
            return backup;
        });
    }

    private void checkUnused(Catalog catalog) {
        if (catalog.nextId() != Catalog.EMPTY.nextId()
                || !catalog.streams().isEmpty()
                || !catalog.references().isEmpty()
                || !catalog.definitions().isEmpty()) {
            throw refuseRestore("the cluster in topic \"%s\" has been used; restore into a new one"
                    .formatted(namespace.getCatalogPartition().topic()));
        }
    }

    /** A checkpoint names offsets, which mean nothing in a copy of the topic. */
    private CompletableFuture<?> checkSources(Catalog catalog) {
        return Futures.collectAll(catalog.dataflows().values().stream()
                .filter(dataflow -> !dataflow.isStopped())
                .flatMap(dataflow -> dataflow.listInputs().stream()
                        .map(input ->
                                checkSource(catalog.getStream(input.table()), input, CatalogCopy.getStart(dataflow))))
                .toList());
    }

    private CompletableFuture<Void> checkSource(StreamEntry stream, DataflowInput input, Checkpoint start) {
        String topic = stream.table().topic();
        return log.describeTopic(topic)
                .thenCompose(description -> {
                    if (description
                            .filter(found -> found.id().equals(stream.topicId()))
                            .isEmpty()) {
                        throw refuseRestore(
                                "the source topic of table \"%s\" with the ID %s does not exist, and a backup cannot continue on a copy of it"
                                        .formatted(input.table(), stream.topicId()));
                    }
                    return log.listOffsets(topic);
                })
                .thenAccept(offsets -> {
                    for (SourcePoint point : input.selectPoints(start.replayPoints())) {
                        OffsetRange retained = offsets.get(point.partition());
                        if (point.offset() < retained.start() || point.offset() > retained.end()) {
                            throw refuseRestore(
                                    "partition %d of table \"%s\" has the offsets %d to %d, but the backup continues at %d; use a later backup"
                                            .formatted(
                                                    point.partition(),
                                                    input.table(),
                                                    retained.start(),
                                                    retained.end(),
                                                    point.offset()));
                        }
                    }
                });
    }

    /** Creates the missing topics, and returns the catalog in which the output in an empty one starts at the checkpoint. */
    private CompletableFuture<Catalog> prepareOutputs(Catalog catalog) {
        List<QueryEntry> entries = List.copyOf(catalog.queries().values());
        return Futures.collectAll(
                        entries.stream().map(entry -> hasRecords(entry.topic())).toList())
                .thenCompose(written -> {
                    // An index is a function of all records of its topic.
                    List<CatalogChange> changes = new ArrayList<>(catalog.indexes().keySet().stream()
                            .map(CatalogChange.RemoveIndex::new)
                            .toList());
                    changes.add(new CatalogChange.SetFailedWorkers(List.of()));
                    for (int index = 0; index < entries.size(); index++) {
                        QueryEntry entry = entries.get(index);
                        if (!written.get(index)) {
                            long startNanos = getStartNanos(catalog, entry);
                            changes.add(entry.applyEvent(new Event.TakeOutput(
                                    Math.max(entry.outputStartNanos(), Math.min(startNanos, entry.endNanos())))));
                            changes.add(new CatalogChange.ResetFailurePositions(entry.topic()));
                        } else if (!repeatsResults) {
                            throw refuseRestore(
                                    "topic \"%s\" has records, which the restored query could write again; delete it, or pass --repeat-results"
                                            .formatted(entry.topic()));
                        }
                    }
                    return OutputTopics.createMissingTopics(log, namespace, catalog)
                            .thenCompose(_ -> createStateTopics(entries))
                            .thenApply(_ -> catalog.apply(changes));
                });
    }

    /** A version that ends after the checkpoint has yet to save its state, so the backup has no file that would create its topic. */
    private CompletableFuture<?> createStateTopics(List<QueryEntry> entries) {
        return Futures.collectAll(entries.stream()
                .filter(entry -> entry.transfer().savedAtEnd())
                .map(entry -> SystemTopics.createCheckpointTopic(
                        log, namespace, entry.query().id()))
                .toList());
    }

    private CompletableFuture<Catalog> recordSideOutputGaps(Catalog catalog) {
        return Futures.collectAll(catalog.streams().keySet().stream()
                        .map(table -> hasRecords(
                                        namespace.getLatePartition(table).topic())
                                .thenCombine(
                                        hasRecords(namespace
                                                .getRejectedPartition(table)
                                                .topic()),
                                        (hasLate, hasRejected) -> hasLate || hasRejected
                                                ? Optional.<SourceGap>empty()
                                                : LostSideOutputs.findGap(catalog, table)))
                        .toList())
                .thenApply(gaps -> catalog.apply(
                        gaps.stream().<CatalogChange>flatMap(Optional::stream).toList()));
    }

    private CompletableFuture<Boolean> hasRecords(String topic) {
        return log.describeTopic(topic)
                .thenCompose(description -> description.isEmpty()
                        ? CompletableFuture.completedFuture(false)
                        : log.listOffsets(topic)
                                .thenApply(offsets -> offsets.stream().anyMatch(range -> range.end() > 0)));
    }

    private CompletableFuture<CatalogCopy.Result> copyFiles(Catalog catalog, List<SavedState> savedStates) {
        return scope.adoptResource(log.openWriter(namespace.getRestoreWriterId()), LogWriter::close)
                .thenCompose(writer -> {
                    var copier =
                            new CheckpointCopier(new CheckpointStorage(log, namespace, source), cluster, scope, writer);
                    return CatalogCopy.copyCheckpoints(
                            catalog,
                            savedStates,
                            (ownerId, checkpoint) -> SystemTopics.createCheckpointTopic(log, namespace, ownerId)
                                    .thenComposeAsync(_ -> copier.copyCheckpoint(ownerId, checkpoint), scope));
                });
    }

    /** It fences the leader, which then starts a new term. */
    private CompletableFuture<?> commitCatalog(CatalogCopy.Result copy) {
        return scope.adoptResource(catalogLog.openWriter(namespace), LogWriter::close)
                .thenCompose(writer -> catalogLog.readToEnd().thenCompose(current -> {
                    checkUnused(current);
                    var transaction = new CatalogLog.Transaction(
                            current.version() + 1, List.of(new CatalogChange.RestoreCatalog(copy.catalog())));
                    return writer.commit(Stream.concat(
                                            Stream.of(catalogLog.encodeTransaction(transaction)),
                                            copy.savedStates().stream().map(this::encodeSavedState))
                                    .toList())
                            .thenCompose(_ ->
                                    awaitLeader(transaction.version(), current.leader() == null ? 0 : MAX_POLL_COUNT));
                }));
    }

    /** The fenced leader answers from its old catalog until it notices. The nodes may also be stopped, so the wait is bounded. */
    private CompletableFuture<Void> awaitLeader(long restoredVersion, int remainingPollCount) {
        if (remainingPollCount == 0 || catalogLog.getCatalog().version() > restoredVersion) {
            return CompletableFuture.allOf();
        }
        CompletableFuture<Void> delay = new CompletableFuture<>();
        scope.schedule(POLL_MILLIS, () -> delay.complete(null));
        return delay.thenCompose(_ -> awaitLeader(restoredVersion, remainingPollCount - 1));
    }

    private RecordChunk encodeSavedState(SavedState saved) {
        Checkpoint checkpoint = saved.checkpoint();
        return PositionLog.encodeProgress(
                namespace,
                saved.queryId(),
                new PositionLog.SavedPart(
                        0, 0, 1, null, checkpoint.replayPoints(), saved.readPositions(), checkpoint.taskStates()));
    }

    private static QueryException refuseRestore(String reason) {
        return new QueryException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "cannot restore: " + reason);
    }
}

package io.bullpen.cluster.storage;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PositionSnapshot;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.catalog.SavedState;
import io.bullpen.cluster.control.CatalogWriter;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.dataflow.checkpoint.BlobCalls;
import io.bullpen.dataflow.checkpoint.CheckpointStorage;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the positions, checkpoints and saved state that nothing can read again. */
public final class StorageCollector {
    private static final Logger LOGGER = LoggerFactory.getLogger(StorageCollector.class);
    private static final int POLL_MILLIS = 1000;
    private static final int BLOB_POLL_MILLIS = 30_000;

    private final CheckpointStorage storage;
    private final LogService log;
    private final Namespace namespace;
    private final CatalogWriter writer;
    private final Supplier<ClusterStatus> status;
    private final Scope term;
    private final PositionTruncator truncator;

    /** The dataflows and suspended queries that this leader has seen, and whose storage it has not deleted. */
    private final Set<Integer> knownIds = new TreeSet<>();

    /** The next ID of the catalog when the position topics were last listed. */
    private int listedNextId = -1;

    public StorageCollector(
            NodeEnvironment environment, CatalogWriter writer, Supplier<ClusterStatus> status, Scope term) {
        storage = environment.getCheckpointStorage();
        log = environment.log();
        namespace = environment.namespace();
        this.writer = writer;
        this.status = status;
        this.term = term;
        truncator = new PositionTruncator(log, namespace, writer, status, term);
    }

    public void start() {
        new CheckpointSweeper(storage, writer, status, term).start();
        if (storage.blobs() != null) {
            BlobCalls calls = new BlobCalls(storage.blobs(), term);
            term.repeatWithDelay(BLOB_POLL_MILLIS, () -> deleteUnusedBlobs(calls));
        }
        truncator.start();
        term.repeatWithDelay(
                () -> log.getPollDelayMillis(POLL_MILLIS),
                () -> addStoredDataflows()
                        .thenCompose(_ -> log.listOffsets(
                                namespace.getSharedPositionPartition().topic()))
                        .thenComposeAsync(offsets -> collectStorage(offsets.getFirst()), term)
                        .whenComplete((_, failure) -> {
                            if (failure != null) {
                                LOGGER.warn("Cannot delete old positions or checkpoints yet: {}", failure.getMessage());
                            }
                        }));
    }

    /** Finds the dataflows that were removed under an earlier leader, or between two polls. */
    private CompletableFuture<Void> addStoredDataflows() {
        Catalog catalog = writer.getCatalog();
        knownIds.addAll(listUsedIds(catalog));
        if (catalog.nextId() == listedNextId) {
            return CompletableFuture.allOf();
        }
        String prefix = namespace.getPositionTopicPrefix();
        return log.listTopics(prefix)
                .thenAcceptAsync(
                        topics -> {
                            topics.stream()
                                    .map(topic -> topic.substring(prefix.length()))
                                    .filter(suffix -> suffix.matches("\\d{1,9}"))
                                    .forEach(suffix -> knownIds.add(Integer.valueOf(suffix)));
                            listedNextId = catalog.nextId();
                        },
                        term);
    }

    private CompletableFuture<Void> collectStorage(OffsetRange sharedOffsets) {
        Catalog catalog = writer.getCatalog();
        Set<Integer> usedIds = listUsedIds(catalog);
        knownIds.addAll(usedIds);
        LogPartition shared = namespace.getSharedPositionPartition();
        if (catalog.dataflows().values().stream().anyMatch(StorageCollector::hasWritersOfSharedTopic)
                || (usedIds.containsAll(knownIds) && !truncator.isTruncationDue(shared, sharedOffsets))) {
            return CompletableFuture.allOf();
        }
        return PositionSnapshot.readSnapshot(log, shared)
                .thenComposeAsync(
                        snapshot -> {
                            Set<Integer> unusedIds = new TreeSet<>(knownIds);
                            unusedIds.addAll(snapshot.listKeys().keySet());
                            unusedIds.removeIf(id -> usedIds.contains(id) || id >= catalog.nextId());
                            // A query may have been suspended during the read.
                            unusedIds.removeAll(listUsedIds(writer.getCatalog()));
                            unusedIds.removeIf(id -> canBeSuspendedAgain(id) || truncator.isTruncating(id));
                            return deleteStorage(snapshot, unusedIds);
                        },
                        term);
    }

    /** Lists all blobs, because a task that has been replaced can write one after its owner has been deleted. */
    private CompletableFuture<?> deleteUnusedBlobs(BlobCalls calls) {
        Catalog catalog = writer.getCatalog();
        return storage.findClusterPrefix()
                .thenCompose(prefix -> calls.startCall("list state files", store -> store.listKeys(prefix))
                        .thenComposeAsync(
                                keys -> {
                                    Set<Integer> usedIds = listUsedIds(catalog);
                                    usedIds.addAll(listUsedIds(writer.getCatalog()));
                                    return calls.deleteBlobs(keys.stream()
                                            .filter(key -> CheckpointStorage.parseOwnerId(prefix, key)
                                                    .filter(id -> id < catalog.nextId()
                                                            && !usedIds.contains(id)
                                                            && !canBeSuspendedAgain(id))
                                                    .isPresent())
                                            .toList());
                                },
                                term));
    }

    /** Until a generation of formats 1 to 3 is fenced, only its position records may show a split transaction. */
    private static boolean hasWritersOfSharedTopic(DataflowEntry dataflow) {
        Generation next = dataflow.proposeGeneration();
        return !next.tasks().isEmpty() && next.recovery().positionTopicId() == null;
    }

    private Set<Integer> listUsedIds(Catalog catalog) {
        Set<Integer> usedIds = new TreeSet<>(catalog.dataflows().keySet());
        for (DataflowEntry dataflow : catalog.dataflows().values()) {
            usedIds.add(dataflow.getArchiveId());
            dataflow.merges().forEach(merge -> usedIds.add(merge.sourceId()));
            long checkpointNanos = status.get().findCheckpoint(dataflow).timeNanos();
            for (QueryEntry entry : catalog.listQueries(dataflow.id())) {
                if (entry.transfer().savedAtEnd()
                        && (!entry.isFinishedAt(checkpointNanos)
                                || QueryLineage.of(catalog, entry)
                                        .getLastWriter()
                                        .equals(entry))) {
                    usedIds.add(entry.query().id());
                }
                SavedState source = entry.transfer().source();
                if (source != null && checkpointNanos <= entry.getEntryNanos()) {
                    usedIds.add(source.queryId());
                }
            }
        }
        return usedIds;
    }

    /** A suspension creates its topic before the catalog records it, so a deletion could fall between the two. */
    private boolean canBeSuspendedAgain(int queryId) {
        Catalog catalog = writer.getCatalog();
        QueryEntry entry = catalog.queries().get(queryId);
        DataflowEntry dataflow = entry == null ? null : catalog.dataflows().get(entry.dataflowId());
        return entry != null
                && dataflow != null
                && !entry.isFinishedAt(status.get().findCheckpoint(dataflow).timeNanos());
    }

    /** The position topics and the keys of the shared one show what an earlier leader has left, so they are deleted last. */
    private CompletableFuture<Void> deleteStorage(PositionSnapshot shared, Set<Integer> unusedIds) {
        return deleteTopics(unusedIds.stream()
                        .flatMap(id -> Stream.of(namespace.getCheckpointTopic(id), namespace.getArchiveTopic(id))))
                .thenCompose(_ -> deleteTopics(unusedIds.stream()
                        .map(id -> namespace.getPositionPartition(id).topic())))
                .thenComposeAsync(_ -> truncator.replaceRecords(shared, unusedIds), term)
                .thenRunAsync(
                        () -> {
                            knownIds.removeAll(unusedIds);
                            unusedIds.forEach(truncator::forgetDataflow);
                        },
                        term);
    }

    private CompletableFuture<?> deleteTopics(Stream<String> topics) {
        return Futures.collectAll(topics.map(log::deleteTopic).toList());
    }
}

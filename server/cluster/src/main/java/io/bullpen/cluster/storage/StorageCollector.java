package io.bullpen.cluster.storage;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PositionSnapshot;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.catalog.SavedState;
import io.bullpen.cluster.control.CatalogWriter;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.membership.GenerationWriters;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.dataflow.checkpoint.BlobCalls;
import io.bullpen.dataflow.checkpoint.CheckpointStorage;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordChunk;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the position topic short, and deletes the checkpoints and saved state that nothing can read again. */
public final class StorageCollector {
    private static final Logger LOGGER = LoggerFactory.getLogger(StorageCollector.class);
    private static final int POLL_MILLIS = 1000;
    private static final int BLOB_POLL_MILLIS = 30_000;

    /** The position topic is truncated when it spans this many offsets, plus the next constant for each key. */
    private static final int MIN_OFFSET_COUNT = 500;

    private static final int OFFSETS_PER_KEY = 50;

    private final CheckpointStorage storage;
    private final LogService log;
    private final Namespace namespace;
    private final CatalogWriter writer;
    private final Supplier<ClusterStatus> status;
    private final Scope term;

    /** The dataflows and suspended queries that this leader has seen, and whose storage it has not deleted. */
    private final Set<Integer> knownIds = new TreeSet<>();

    /**
     * By dataflow ID, the last active generation before this term, until it runs or is replaced. Its transactional IDs may
     * have expired, and then only its position records show a split transaction.
     */
    private final Map<Integer, Integer> inheritedGenerations = new HashMap<>();

    /** Zero at first, so that a new leader deletes what its predecessor has left. */
    private long maxOffsetCount;

    public StorageCollector(
            NodeEnvironment environment, CatalogWriter writer, Supplier<ClusterStatus> status, Scope term) {
        storage = environment.getCheckpointStorage();
        log = environment.log();
        namespace = environment.namespace();
        this.writer = writer;
        this.status = status;
        this.term = term;
    }

    public void start() {
        new CheckpointSweeper(storage, writer, status, term).start();
        if (storage.blobs() != null) {
            BlobCalls calls = new BlobCalls(storage.blobs(), term);
            term.repeatWithDelay(BLOB_POLL_MILLIS, () -> deleteUnusedBlobs(calls));
        }
        for (DataflowEntry dataflow : writer.getCatalog().dataflows().values()) {
            if (!dataflow.proposeGeneration().tasks().isEmpty()) {
                inheritedGenerations.put(dataflow.id(), getLastActiveNumber(dataflow));
            }
        }
        term.repeatWithDelay(
                () -> log.getPollDelayMillis(POLL_MILLIS),
                () -> log.listOffsets(namespace.getPositionPartition().topic())
                        .thenComposeAsync(offsets -> collectStorage(offsets.getFirst()), term)
                        .whenComplete((_, failure) -> {
                            if (failure != null) {
                                LOGGER.warn("Cannot delete old positions or checkpoints yet: {}", failure.getMessage());
                            }
                        }));
    }

    private CompletableFuture<Void> collectStorage(OffsetRange positionOffsets) {
        Catalog catalog = writer.getCatalog();
        Set<Integer> usedIds = listUsedIds(catalog);
        knownIds.addAll(usedIds);
        inheritedGenerations.entrySet().removeIf(inherited -> {
            DataflowEntry dataflow = catalog.dataflows().get(inherited.getKey());
            return dataflow == null
                    || getLastActiveNumber(dataflow) != inherited.getValue()
                    || status.get().isRunning(dataflow);
        });
        if (!inheritedGenerations.isEmpty()) {
            return CompletableFuture.allOf();
        }
        if (usedIds.containsAll(knownIds) && positionOffsets.end() - positionOffsets.start() <= maxOffsetCount) {
            return CompletableFuture.allOf();
        }
        return PositionSnapshot.readSnapshot(log, namespace)
                .thenComposeAsync(
                        snapshot -> {
                            Set<Integer> unusedIds = new TreeSet<>(knownIds);
                            unusedIds.addAll(snapshot.listKeys().keySet());
                            unusedIds.removeIf(id -> usedIds.contains(id) || id >= catalog.nextId());
                            // A query may have been suspended during the read.
                            unusedIds.removeAll(listUsedIds(writer.getCatalog()));
                            unusedIds.removeIf(this::canBeSuspendedAgain);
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

    private static int getLastActiveNumber(DataflowEntry dataflow) {
        return dataflow.proposeGeneration().recovery().generationNumber();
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

    /** The keys of the position topic show what an earlier leader has left, so they are deleted last. */
    private CompletableFuture<Void> deleteStorage(PositionSnapshot snapshot, Set<Integer> unusedIds) {
        RecordChunk copies = snapshot.encodeCopies(unusedIds);
        return Futures.collectAll(unusedIds.stream()
                        .flatMap(id -> Stream.of(namespace.getCheckpointTopic(id), namespace.getArchiveTopic(id)))
                        .map(log::deleteTopic)
                        .toList())
                .thenCompose(_ -> new GenerationWriters(log, namespace).awaitCommits(writer.getCatalog()))
                .thenComposeAsync(
                        _ -> copies.records().length() == 0 ? CompletableFuture.allOf() : writer.commitChunk(copies),
                        term)
                .thenCompose(_ -> log.deleteRecords(copies.partition(), snapshot.getEndOffset()))
                .thenRunAsync(
                        () -> {
                            knownIds.removeAll(unusedIds);
                            maxOffsetCount = MIN_OFFSET_COUNT + (long) OFFSETS_PER_KEY * snapshot.getKeyCount();
                        },
                        term);
    }
}

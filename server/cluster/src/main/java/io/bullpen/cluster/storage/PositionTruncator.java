package io.bullpen.cluster.storage;

import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PositionSnapshot;
import io.bullpen.cluster.control.CatalogWriter;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.membership.GenerationWriters;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordChunk;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the position topic of each dataflow short, as {@link PositionSnapshot} describes. No dataflow waits for another. */
final class PositionTruncator {
    private static final Logger LOGGER = LoggerFactory.getLogger(PositionTruncator.class);
    private static final int POLL_MILLIS = 1000;

    /** A position topic is truncated when it spans this many offsets, plus the next constant for each key. */
    private static final int MIN_OFFSET_COUNT = 500;

    private static final int OFFSETS_PER_KEY = 50;

    private final LogService log;
    private final Namespace namespace;
    private final CatalogWriter writer;
    private final Supplier<ClusterStatus> status;
    private final Scope term;
    private final Map<LogPartition, Long> maxOffsetCounts = new HashMap<>();
    private final Set<Integer> truncatingIds = new HashSet<>();

    /**
     * By dataflow ID, the last active generation before this term, until it runs or is replaced. Its transactional IDs may
     * have expired, and then only its position records show a split transaction.
     */
    private final Map<Integer, Integer> inheritedGenerations = new HashMap<>();

    PositionTruncator(
            LogService log, Namespace namespace, CatalogWriter writer, Supplier<ClusterStatus> status, Scope term) {
        this.log = log;
        this.namespace = namespace;
        this.writer = writer;
        this.status = status;
        this.term = term;
    }

    void start() {
        // A new leader deletes what its predecessor has left.
        maxOffsetCounts.put(namespace.getSharedPositionPartition(), 0L);
        for (DataflowEntry dataflow : writer.getCatalog().dataflows().values()) {
            maxOffsetCounts.put(namespace.getPositionPartition(dataflow.id()), 0L);
            if (!dataflow.proposeGeneration().tasks().isEmpty()) {
                inheritedGenerations.put(dataflow.id(), getLastActiveNumber(dataflow));
            }
        }
        term.repeatForEach(
                () -> log.getPollDelayMillis(POLL_MILLIS),
                () -> writer.getCatalog().dataflows().keySet(),
                this::pollDataflow);
    }

    /** Returns true if copies may follow in the topic of {@code dataflowId}. Its deletion would then fail the catalog's writer. */
    boolean isTruncating(int dataflowId) {
        return truncatingIds.contains(dataflowId);
    }

    void forgetDataflow(int dataflowId) {
        maxOffsetCounts.remove(namespace.getPositionPartition(dataflowId));
        inheritedGenerations.remove(dataflowId);
    }

    boolean isTruncationDue(LogPartition partition, OffsetRange offsets) {
        return offsets.end() - offsets.start() > maxOffsetCounts.getOrDefault(partition, (long) MIN_OFFSET_COUNT);
    }

    /** Replaces the records of {@code snapshot} by copies of the latest ones, except for those of {@code omittedIds}. */
    CompletableFuture<Void> replaceRecords(PositionSnapshot snapshot, Set<Integer> omittedIds) {
        RecordChunk copies = snapshot.encodeCopies(omittedIds);
        return (copies.records().length() == 0 ? CompletableFuture.allOf() : writer.commitChunk(copies))
                .thenCompose(_ -> log.deleteRecords(copies.partition(), snapshot.getEndOffset()))
                .thenRunAsync(
                        () -> maxOffsetCounts.put(
                                copies.partition(), MIN_OFFSET_COUNT + (long) OFFSETS_PER_KEY * snapshot.getKeyCount()),
                        term);
    }

    private CompletableFuture<?> pollDataflow(int id) {
        DataflowEntry dataflow = writer.getCatalog().dataflows().get(id);
        if (dataflow == null || dataflow.error() != null || isInherited(dataflow)) {
            return CompletableFuture.allOf();
        }
        String topicId = dataflow.proposeGeneration().recovery().positionTopicId();
        if (topicId == null) {
            return CompletableFuture.allOf();
        }
        LogPartition partition = namespace.getPositionPartition(id);
        truncatingIds.add(id);
        return log.listOffsets(partition.topic())
                .thenComposeAsync(
                        // Without the ID, copies would hide that the topic has lost records.
                        offsets -> isTruncationDue(partition, offsets.getFirst())
                                ? PositionSnapshot.readSnapshot(log, partition, topicId)
                                        .thenComposeAsync(snapshot -> truncateTopic(id, snapshot), term)
                                : CompletableFuture.allOf(),
                        term)
                .whenCompleteAsync(
                        (_, failure) -> {
                            truncatingIds.remove(id);
                            if (failure != null) {
                                LOGGER.warn(
                                        "Cannot delete old positions of dataflow {} yet: {}",
                                        id,
                                        Scope.unwrapFailure(failure).getMessage());
                            }
                        },
                        term);
    }

    /** A deletion without copies would look like a loss. */
    private CompletableFuture<Void> truncateTopic(int dataflowId, PositionSnapshot snapshot) {
        DataflowEntry dataflow = writer.getCatalog().dataflows().get(dataflowId);
        if (dataflow == null || snapshot.listKeys().isEmpty()) {
            return CompletableFuture.allOf();
        }
        return new GenerationWriters(log, namespace)
                .awaitCommits(dataflow)
                .thenComposeAsync(_ -> replaceRecords(snapshot, Set.of()), term);
    }

    private boolean isInherited(DataflowEntry dataflow) {
        if (status.get().isRunning(dataflow)) {
            inheritedGenerations.remove(dataflow.id());
        }
        return inheritedGenerations.getOrDefault(dataflow.id(), -1) == getLastActiveNumber(dataflow);
    }

    private static int getLastActiveNumber(DataflowEntry dataflow) {
        return dataflow.proposeGeneration().recovery().generationNumber();
    }
}

package io.bullpen.catalog;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.RecordCursor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Follows the checkpoints in the position topics, for a node that receives no reports of tasks. Unlike a recovery, it does not wait
 * for an open transaction, so its checkpoints are complete but may be outdated. It runs on the thread of its scope.
 */
public final class CheckpointTracker {
    private static final int POLL_MILLIS = 1000;
    private static final int FETCH_BYTES = 4 << 20;

    private final LogService log;
    private final Namespace namespace;
    private final Supplier<Catalog> catalog;
    private final Scope scope;
    private final Map<LogPartition, Follower> followers = new HashMap<>();

    public CheckpointTracker(LogService log, Namespace namespace, Supplier<Catalog> catalog, Scope scope) {
        this.log = log;
        this.namespace = namespace;
        this.catalog = catalog;
        this.scope = scope;
    }

    public void start() {
        scope.addCloseAction(() -> followers.values().forEach(follower -> follower.reader.close()));
        scope.repeatForEach(
                () -> log.getPollDelayMillis(POLL_MILLIS),
                () -> catalog.get().dataflows().values().stream()
                        .map(this::getPartition)
                        .toList(),
                partition -> followers.computeIfAbsent(partition, Follower::new).fetchRecords());
    }

    /** Returns the last checkpoint of {@code dataflow} that has been read, or else the one from which its generation started. */
    public ReplayMark findCheckpoint(DataflowEntry dataflow) {
        Generation.Recovery recovery = dataflow.proposeGeneration().recovery();
        Checkpoint checkpoint = recovery.checkpoint();
        Follower follower = followers.get(getPartition(dataflow));
        List<ByteSlice> payloads = follower == null ? List.of() : follower.positions.decodePayloads(dataflow.id());
        for (ByteSlice payload : payloads) {
            if (PositionLog.decodeProgress(payload) instanceof PositionLog.CheckpointProgress progress
                    && progress.generation() == recovery.generationNumber()) {
                checkpoint = progress.checkpoint();
            }
        }
        return new ReplayMark(dataflow.id(), checkpoint.position().timeNanos(), checkpoint.replayPoints());
    }

    private LogPartition getPartition(DataflowEntry dataflow) {
        return namespace.getPositionPartition(
                dataflow.id(), dataflow.proposeGeneration().recovery());
    }

    /** Dataflows change only under a leader, which ends the scope, so a follower is never removed. */
    private final class Follower {
        final LogReader reader = log.openReader();
        final PositionSnapshot positions;
        private final LogPartition partition;
        private long nextOffset;

        Follower(LogPartition partition) {
            this.partition = partition;
            positions = new PositionSnapshot(partition, 0);
        }

        CompletableFuture<Void> fetchRecords() {
            return log.listOffsets(partition.topic())
                    .thenComposeAsync(
                            offsets -> {
                                long offset =
                                        Math.max(nextOffset, offsets.getFirst().start());
                                return reader.fetch(
                                        List.of(new PartitionFetch(partition, null, offset, FETCH_BYTES)), 0);
                            },
                            scope)
                    .thenAcceptAsync(
                            results -> {
                                RecordCursor records = results.getFirst().records();
                                while (records.advance()) {
                                    positions.addRecord(records);
                                }
                                nextOffset = results.getFirst().nextOffset();
                            },
                            scope);
        }
    }
}

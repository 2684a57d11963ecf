package io.bullpen.catalog;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.RecordCursor;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Follows the checkpoints in the position topic, for a node that receives no reports of tasks. Unlike a recovery, it does not wait
 * for an open transaction, so its checkpoints are complete but may be outdated. It runs on the thread of its scope.
 */
public final class CheckpointTracker {
    private static final int POLL_MILLIS = 1000;
    private static final int FETCH_BYTES = 4 << 20;

    private final LogService log;
    private final LogPartition partition;
    private final Scope scope;
    private final PositionSnapshot positions;
    private long nextOffset;

    public CheckpointTracker(LogService log, Namespace namespace, Scope scope) {
        this.log = log;
        partition = namespace.getPositionPartition();
        this.scope = scope;
        positions = new PositionSnapshot(partition, 0);
    }

    public void start() {
        LogReader reader = log.openReader();
        scope.addCloseAction(reader::close);
        scope.repeatWithDelay(() -> log.getPollDelayMillis(POLL_MILLIS), () -> fetchRecords(reader));
    }

    /** Returns the last checkpoint of {@code dataflow} that has been read, or else the one from which its generation started. */
    public ReplayMark findCheckpoint(DataflowEntry dataflow) {
        Generation.Recovery recovery = dataflow.proposeGeneration().recovery();
        Checkpoint checkpoint = recovery.checkpoint();
        for (ByteSlice payload : positions.decodePayloads(dataflow.id())) {
            if (PositionLog.decodeProgress(payload) instanceof PositionLog.CheckpointProgress progress
                    && progress.generation() == recovery.generationNumber()) {
                checkpoint = progress.checkpoint();
            }
        }
        return new ReplayMark(dataflow.id(), checkpoint.position().timeNanos(), checkpoint.replayPoints());
    }

    private CompletableFuture<Void> fetchRecords(LogReader reader) {
        return log.listOffsets(partition.topic())
                .thenComposeAsync(
                        offsets -> {
                            long offset =
                                    Math.max(nextOffset, offsets.getFirst().start());
                            return reader.fetch(List.of(new PartitionFetch(partition, null, offset, FETCH_BYTES)), 0);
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

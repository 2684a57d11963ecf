package io.bullpen.cluster.membership;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.environment.Scheduler;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Obtains the checkpoint for one planned generation. One that starts right after a checkpoint replays least.
 */
final class StartCheckpoint {
    /** The longest wait for a new checkpoint. It exceeds the default checkpoint interval. */
    private static final int CHECKPOINT_WAIT_MILLIS = 8000;

    private final Scheduler clock;
    private final GenerationPreparer preparer;
    private final BiConsumer<String, NodeMessage> sender;
    private @Nullable CheckpointWait checkpointWait;
    private @Nullable CompletableFuture<Checkpoint> checkpointRead;

    /** The generation starts when the dataflow has a checkpoint after {@code checkpointNanos}. */
    private record CheckpointWait(long checkpointNanos, long deadlineMillis) {}

    /** {@code sender} takes the address of a worker and a message. */
    StartCheckpoint(Scheduler clock, GenerationPreparer preparer, BiConsumer<String, NodeMessage> sender) {
        this.clock = clock;
        this.preparer = preparer;
        this.sender = sender;
    }

    /** Makes the next generation wait for a checkpoint of its own. */
    void reset() {
        checkpointWait = null;
        checkpointRead = null;
    }

    /** Requests a checkpoint, and returns true until it is complete or unnecessary. */
    boolean isAwaited(DataflowEntry dataflow, Generation active, ClusterStatus status) {
        long checkpointNanos = status.findLatestCheckpoint(dataflow).timeNanos();
        CheckpointWait wait = checkpointWait;
        if (wait == null) {
            wait = new CheckpointWait(checkpointNanos, clock.getElapsedMillis() + CHECKPOINT_WAIT_MILLIS);
            checkpointWait = wait;
            sender.accept(
                    active.tasks().getFirst().address(),
                    new NodeMessage.CheckpointRequest(TaskId.ofOwner(dataflow.id(), active, 0)));
        }
        return checkpointNanos == wait.checkpointNanos()
                && status.findCommittedNanos(dataflow) > checkpointNanos
                && clock.getElapsedMillis() < wait.deadlineMillis();
    }

    /** Reads again after a failure, and after a later checkpoint, below which the catalog may have been pruned. */
    Optional<Checkpoint> pollCheckpoint(DataflowEntry dataflow, ClusterStatus status) {
        if (checkpointRead == null) {
            checkpointRead = preparer.readCheckpoint(dataflow);
        }
        CompletableFuture<Checkpoint> read = checkpointRead;
        if (read.isDone()) {
            checkpointRead = null;
        }
        return Optional.of(read)
                .filter(result -> result.state() == Future.State.SUCCESS)
                .map(Future::resultNow)
                .filter(checkpoint -> checkpoint.position().timeNanos()
                        >= status.findLatestCheckpoint(dataflow).timeNanos());
    }
}

package io.bullpen.dataflow.checkpoint;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.data.Position;
import io.bullpen.dataflow.host.ShardLinks;
import io.bullpen.dataflow.protocol.CheckpointPart;
import io.bullpen.dataflow.protocol.ShardMessage;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.environment.Scope;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes checkpoints, one at a time, along the tree of the {@link ShardLinks}. The first shard of each row stores that
 * row's list of state files, and shard 0 commits the checkpoint. Recovery produces no row below a checkpoint again, so
 * that commit also waits for the output of every task.
 */
public final class CheckpointCollector {
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointCollector.class);

    private final ShardLinks links;
    private final Scope scope;
    private final CheckpointStore store;
    private final SortedMap<Integer, CheckpointPart> partsByShard = new TreeMap<>();
    private final Set<Integer> shardsWithCommittedOutput = new HashSet<>();
    private final CheckpointTimer timer;
    private long step;
    private TaskStatus.@Nullable CheckpointStatus lastComplete;

    public CheckpointCollector(ShardLinks links, Scope scope, CheckpointStore store, CheckpointTimer timer) {
        this.links = links;
        this.scope = scope;
        this.store = store;
        this.timer = timer;
    }

    /** A promotion abandons the open checkpoint, whose messages can then precede or follow those of the next. */
    public void onMessage(int sender, long messageStep, ShardMessage message) {
        if (messageStep < step) {
            return;
        }
        if (messageStep > step) {
            step = messageStep;
            partsByShard.clear();
            shardsWithCommittedOutput.clear();
        }
        switch (message) {
            case CheckpointPart part -> onPart(sender, part);
            case ShardMessage.OutputCommitted _ -> onOutputCommitted(sender);
        }
    }

    /** Takes the part of this shard, or of the subtree of one of its children. */
    private void onPart(int shard, CheckpointPart part) {
        partsByShard.put(shard, part);
        if (links.isRoot()) {
            tryCompleteCheckpoint();
        } else if (coversSubtree(partsByShard.keySet())) {
            CheckpointPart subtree = takeCombinedPart();
            long subtreeStep = step;
            scope.whenDone(
                    store.writeIndexFile(subtree.taskStates()),
                    file -> links.sendToRoot(subtreeStep, subtree.withIndexFile(file)));
        }
    }

    /** Takes the report of this shard, or of the subtree of one of its children. */
    private void onOutputCommitted(int shard) {
        shardsWithCommittedOutput.add(shard);
        if (links.isRoot()) {
            tryCompleteCheckpoint();
        } else if (coversSubtree(shardsWithCommittedOutput)) {
            shardsWithCommittedOutput.clear();
            links.sendToRoot(step, new ShardMessage.OutputCommitted());
        }
    }

    public TaskStatus.@Nullable CheckpointStatus getLastComplete() {
        return lastComplete;
    }

    private boolean coversSubtree(Set<Integer> senders) {
        return senders.size() > links.getChildCount();
    }

    private CheckpointPart takeCombinedPart() {
        CheckpointPart combined =
                partsByShard.values().stream().reduce(CheckpointPart::combine).orElseThrow();
        partsByShard.clear();
        return combined;
    }

    private void tryCompleteCheckpoint() {
        if (!coversSubtree(partsByShard.keySet()) || !coversSubtree(shardsWithCommittedOutput)) {
            return;
        }
        shardsWithCommittedOutput.clear();
        CheckpointPart whole = takeCombinedPart();
        if (!timer.tryStartCommit(step)) {
            return;
        }
        Position position = timer.getPosition();
        Checkpoint checkpoint = new Checkpoint(position, whole.replayPoints(), whole.taskStates(), whole.indexFiles());

        scope.whenDone(store.commitCheckpoint(checkpoint), _ -> {
            timer.completeCheckpoint(
                    whole.supersededBytes(),
                    checkpoint.replayPoints().stream()
                            .mapToLong(point -> point.counts().accepted())
                            .sum());
            LOGGER.debug(
                    "checkpoint_time={} end={}",
                    TimeUnit.NANOSECONDS.toMillis(position.timeNanos()),
                    scope.getEpochMillis());
            lastComplete = new TaskStatus.CheckpointStatus(
                    position.timeNanos(),
                    checkpoint.replayPoints(),
                    scope.getEpochMillis(),
                    timer.getAgeMillis(),
                    whole.uploadedBytes());
        });
    }
}

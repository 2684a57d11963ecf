package io.bullpen.dataflow.checkpoint;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.data.Position;
import io.bullpen.dataflow.host.TaskLinks;
import io.bullpen.dataflow.protocol.CheckpointPart;
import io.bullpen.dataflow.protocol.TaskMessage;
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
 * Completes checkpoints, one at a time, along the tree of the {@link TaskGrid}. The first task of each row stores that
 * row's list of state files, and task 0 commits the checkpoint. Recovery produces no row below a checkpoint again, so
 * that commit also waits for the output of every task.
 */
public final class CheckpointCollector {
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointCollector.class);

    private final TaskLinks links;
    private final Scope scope;
    private final CheckpointStore store;
    private final SortedMap<Integer, CheckpointPart> partsByTask = new TreeMap<>();
    private final Set<Integer> tasksWithCommittedOutput = new HashSet<>();
    private final CheckpointTimer timer;
    private TaskStatus.@Nullable CheckpointStatus lastComplete;

    public CheckpointCollector(TaskLinks links, Scope scope, CheckpointStore store, CheckpointTimer timer) {
        this.links = links;
        this.scope = scope;
        this.store = store;
        this.timer = timer;
    }

    /** Takes the part of this task, or of the subtree of one of its children. */
    public void onPart(int task, CheckpointPart part) {
        partsByTask.put(task, part);
        if (links.isSequencerTask()) {
            tryCompleteCheckpoint();
        } else if (coversSubtree(partsByTask.keySet())) {
            CheckpointPart subtree = takeCombinedPart();
            scope.whenDone(
                    store.writeIndexFile(subtree.taskStates()),
                    file -> links.sendMessage(TaskLinks.SEQUENCER_TASK, subtree.withIndexFile(file)));
        }
    }

    /** Takes the report of this task, or of the subtree of one of its children. */
    public void onOutputCommitted(int task) {
        tasksWithCommittedOutput.add(task);
        if (links.isSequencerTask()) {
            tryCompleteCheckpoint();
        } else if (coversSubtree(tasksWithCommittedOutput)) {
            tasksWithCommittedOutput.clear();
            links.sendMessage(TaskLinks.SEQUENCER_TASK, new TaskMessage.OutputCommitted());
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
                partsByTask.values().stream().reduce(CheckpointPart::combine).orElseThrow();
        partsByTask.clear();
        return combined;
    }

    private void tryCompleteCheckpoint() {
        if (!coversSubtree(partsByTask.keySet()) || !coversSubtree(tasksWithCommittedOutput)) {
            return;
        }
        tasksWithCommittedOutput.clear();
        CheckpointPart whole = takeCombinedPart();
        Position position = timer.getPosition();
        Checkpoint checkpoint = new Checkpoint(position, whole.replayPoints(), whole.taskStates(), whole.indexFiles());

        scope.whenDone(store.commitCheckpoint(checkpoint), _ -> {
            timer.completeCheckpoint(whole.serializedBytes() / checkpoint.countTasks());
            LOGGER.debug(
                    "checkpoint_time={} end={}",
                    TimeUnit.NANOSECONDS.toMillis(position.timeNanos()),
                    scope.getEpochMillis());
            lastComplete = new TaskStatus.CheckpointStatus(
                    position.timeNanos(),
                    checkpoint.replayPoints(),
                    scope.getEpochMillis(),
                    timer.getAgeMillis(),
                    whole.serializedBytes() + whole.pageBytes());
        });
    }
}

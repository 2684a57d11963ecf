package io.bullpen.dataflow.task;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.data.Position;
import io.bullpen.environment.Scope;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Completes checkpoints, one at a time, beside the sequencer. */
final class CheckpointCollector {
    private final TaskContext context;
    private final CheckpointStore store;
    private final SortedMap<Integer, TaskMessage.CheckpointPart> partsByTask = new TreeMap<>();
    private Position position;
    private long openedMillis;
    private boolean open;
    private TaskStatus.@Nullable CheckpointStatus lastComplete;

    CheckpointCollector(TaskContext context, CheckpointStore store) {
        this.context = context;
        this.store = store;
        position = context.getCheckpoint().position();
        openedMillis = context.scope().getElapsedMillis();
    }

    /** Returns true if a checkpoint at {@code end} is possible, and the last one began {@code intervalMillis} ago. */
    boolean isDue(Position end, long intervalMillis) {
        long elapsedMillis = context.scope().getElapsedMillis() - openedMillis;
        return !open && end.isAbove(position) && elapsedMillis >= intervalMillis;
    }

    /** Returns the position of the open checkpoint, or else of the last complete one. */
    Position getPosition() {
        return position;
    }

    void openCheckpoint(Position end) {
        open = true;
        position = end;
        openedMillis = context.scope().getElapsedMillis();
    }

    void onPart(int task, TaskMessage.CheckpointPart part) {
        partsByTask.put(task, part);
        if (partsByTask.size() < context.getTaskCount()) {
            return;
        }
        Checkpoint checkpoint = new Checkpoint(
                position,
                partsByTask.values().stream()
                        .flatMap(each -> each.replayPoints().stream())
                        .toList(),
                partsByTask.values().stream()
                        .map(TaskMessage.CheckpointPart::stateFiles)
                        .toList());
        partsByTask.clear();
        Scope scope = context.scope();
        scope.whenDone(store.commitCheckpoint(checkpoint), _ -> {
            open = false;
            lastComplete = new TaskStatus.CheckpointStatus(
                    position.timeNanos(),
                    checkpoint.replayPoints(),
                    scope.getEpochMillis(),
                    scope.getElapsedMillis() - openedMillis,
                    checkpoint.taskStates().stream()
                            .mapToLong(files -> files.getLast().byteCount())
                            .sum());
            store.deleteFilesBefore(checkpoint);
        });
    }

    TaskStatus.@Nullable CheckpointStatus getLastComplete() {
        return lastComplete;
    }
}

package io.bullpen.dataflow.task;

import io.bullpen.catalog.Generation;
import java.util.List;
import java.util.Map;

/** One task's position in the {@link TaskGrid}, and its messages to the other tasks of its generation. */
final class TaskLinks {
    static final int SEQUENCER_TASK = 0;

    private final TaskId id;
    private final Generation generation;
    private final TaskHost host;
    private final TaskGrid grid;
    private final List<Integer> children;
    private long sentMessageCount;
    private long sentByteCount;

    TaskLinks(TaskId id, Generation generation, TaskHost host) {
        this.id = id;
        this.generation = generation;
        this.host = host;
        grid = TaskGrid.of(generation.tasks().size(), host.getSettings().maxSingleRowTasks());
        children = grid.listChildren(id.index());
    }

    int getTaskIndex() {
        return id.index();
    }

    boolean isSequencerTask() {
        return id.index() == SEQUENCER_TASK;
    }

    TaskGrid getGrid() {
        return grid;
    }

    int getChildCount() {
        return children.size();
    }

    Map<TaskMetric, Long> getMetrics() {
        return Map.of(TaskMetric.EXCHANGE_MESSAGES, sentMessageCount, TaskMetric.EXCHANGE_BYTES, sentByteCount);
    }

    void sendMessage(int receiver, TaskMessage message) {
        if (receiver != id.index()) {
            sentMessageCount++;
            sentByteCount += message instanceof TaskMessage.Bundle bundle ? Parcel.countBytes(bundle.parcels()) : 0;
        }
        host.sendMessage(generation.tasks().get(receiver).address(), id.withIndex(receiver), id.index(), message);
    }

    /** Sends a message that every task forwards to its children. */
    void announceMessage(TaskMessage message) {
        sendMessage(SEQUENCER_TASK, message);
    }

    void sendToParent(TaskMessage message) {
        sendMessage(grid.getParent(id.index()), message);
    }

    void sendToChildren(TaskMessage message) {
        children.forEach(child -> sendMessage(child, message));
    }
}

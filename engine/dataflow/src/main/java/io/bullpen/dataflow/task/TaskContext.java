package io.bullpen.dataflow.task;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.environment.Scope;
import java.util.List;
import java.util.Map;

/** What the parts of one task share. */
record TaskContext(
        TaskId id,
        DataflowEntry dataflow,
        Generation generation,
        TaskGrid grid,
        List<Integer> children,
        TaskHost host,
        Scope scope,
        PageStore pages,
        Map<TaskMetric, Long> metrics) {
    static final int SEQUENCER_TASK = 0;

    /** The product of steps per second and the side of the grid, to which a task's message rate is proportional. */
    private static final int MAX_GRID_STEP_RATE = 42;

    /** Returns the least time between steps. It divides a second evenly, because each whole second starts a step. */
    int getStepIntervalMillis() {
        int stepsPerSecond = (int) Math.ceil(MAX_GRID_STEP_RATE / Math.sqrt(getTaskCount()));
        return Math.max(getSettings().stepIntervalMillis(), Math.ceilDiv(1000, stepsPerSecond));
    }

    int getTaskCount() {
        return generation.tasks().size();
    }

    TaskSettings getSettings() {
        return host.getSettings();
    }

    /** Returns the checkpoint from which this generation starts. */
    Checkpoint getCheckpoint() {
        return generation.recovery().checkpoint();
    }

    void sendMessage(int receiver, TaskMessage message) {
        if (receiver != id.index()) {
            addToMetric(TaskMetric.EXCHANGE_MESSAGES, 1);
        }
        host.sendMessage(generation.tasks().get(receiver).address(), id.withIndex(receiver), id.index(), message);
    }

    /** Sends a message that every task forwards to its children. */
    void announceMessage(TaskMessage message) {
        sendMessage(SEQUENCER_TASK, message);
    }

    void sendToChildren(TaskMessage message) {
        children.forEach(child -> sendMessage(child, message));
    }

    void addToMetric(TaskMetric metric, long amount) {
        metrics.merge(metric, amount, Long::sum);
    }
}

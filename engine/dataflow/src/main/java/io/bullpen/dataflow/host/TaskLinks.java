package io.bullpen.dataflow.host;

import io.bullpen.catalog.Generation;
import io.bullpen.catalog.ShardMap;
import io.bullpen.dataflow.protocol.ShuffleMessage;
import io.bullpen.dataflow.protocol.TaskGrid;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.dataflow.protocol.TaskMetric;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** One task's position in the {@link TaskGrid}, and its messages to the other tasks of its generation. Any thread may call it. */
public final class TaskLinks {
    public static final int SEQUENCER_TASK = 0;

    private final TaskId id;
    private final Generation generation;
    private final TaskHost host;
    private final ShardMap shards;
    private final TaskGrid grid;
    private final List<Integer> children;
    private final LongAdder sentMessageCount = new LongAdder();
    private final LongAdder sentByteCount = new LongAdder();

    public TaskLinks(TaskId id, Generation generation, TaskHost host) {
        this.id = id;
        this.generation = generation;
        this.host = host;
        shards = generation.createShardMap();
        grid = TaskGrid.of(generation.tasks().size(), host.getSettings().maxSingleRowTasks());
        children = grid.listChildren(id.index());
    }

    public int getTaskIndex() {
        return id.index();
    }

    public int getTaskCount() {
        return generation.tasks().size();
    }

    public boolean isSequencerTask() {
        return id.index() == SEQUENCER_TASK;
    }

    public TaskGrid getGrid() {
        return grid;
    }

    public ShardMap getShardMap() {
        return shards;
    }

    /** Returns true if a message to {@code shard} stays in the process: its task, and the one that relays it, run on this worker. */
    public boolean isLocalShard(int shard) {
        int task = shards.getTask(shard);
        return runsOnThisWorker(task) && runsOnThisWorker(grid.findRelay(id.index(), grid.getColumn(task)));
    }

    public int getChildCount() {
        return children.size();
    }

    public Map<TaskMetric, Long> getMetrics() {
        return Map.of(
                TaskMetric.EXCHANGE_MESSAGES, sentMessageCount.sum(), TaskMetric.EXCHANGE_BYTES, sentByteCount.sum());
    }

    public void sendMessage(int receiver, TaskMessage message) {
        if (receiver != id.index()) {
            sentMessageCount.increment();
            sentByteCount.add(
                    message instanceof TaskMessage.Bundle bundle
                            ? ShuffleMessage.countBytes(bundle.shuffleMessages())
                            : 0);
        }
        host.sendMessage(generation.tasks().get(receiver), id.withIndex(receiver), id, message);
    }

    /** Sends a message that every task forwards to its children. */
    public void announceMessage(TaskMessage message) {
        sendMessage(SEQUENCER_TASK, message);
    }

    public void sendToParent(TaskMessage message) {
        sendMessage(grid.getParent(id.index()), message);
    }

    public void sendToChildren(TaskMessage message) {
        children.forEach(child -> sendMessage(child, message));
    }

    private boolean runsOnThisWorker(int task) {
        return generation
                .tasks()
                .get(task)
                .address()
                .equals(generation.tasks().get(id.index()).address());
    }
}

package io.bullpen.dataflow.host;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.ShardMap;
import io.bullpen.catalog.TaskCopy;
import io.bullpen.dataflow.protocol.ShuffleMessage;
import io.bullpen.dataflow.protocol.TaskGrid;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.dataflow.protocol.TaskMetric;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One task's position in the {@link TaskGrid}, and its messages to the copies of the other tasks of its generation. Any thread may call it. */
public final class TaskLinks {
    public static final int SEQUENCER_TASK = 0;

    private final TaskId id;
    private final Generation generation;
    private final TaskHost host;
    private final ShardMap shards;
    private final TaskGrid grid;
    private final List<Integer> children;
    private final boolean replica;

    /** The copies of each task, beginning with its owner or the replica that is replacing that. */
    private volatile List<List<TaskCopy>> copiesByTask;

    private volatile Set<Integer> exportedShards = Set.of();
    private final LongAdder sentMessageCount = new LongAdder();
    private final LongAdder sentByteCount = new LongAdder();

    public TaskLinks(TaskId id, Generation generation, TaskHost host) {
        this.id = id;
        this.generation = generation;
        this.host = host;
        shards = generation.createShardMap();
        grid = TaskGrid.of(generation.tasks().size(), host.getSettings().maxSingleRowTasks());
        children = grid.listChildren(id.index());
        replica = id.generation() != generation.number();
        copiesByTask = IntStream.range(0, grid.taskCount())
                .mapToObj(task -> List.of(new TaskCopy(
                        generation.number(), task, generation.tasks().get(task))))
                .toList();
    }

    /** Follows the replicas and the promotions of this task's generation. It must precede the steps that assume {@code catalog}. */
    public void onCatalog(Catalog catalog) {
        catalog.findRunningGeneration(id.dataflowId(), id.generation(), id.index())
                .ifPresent(current -> {
                    List<List<TaskCopy>> copies = Stream.<List<TaskCopy>>generate(ArrayList::new)
                            .limit(grid.taskCount())
                            .toList();
                    current.listTaskCopies()
                            .forEach(copy -> copies.get(copy.task()).add(copy));
                    copiesByTask = copies;
                });
    }

    public TaskId getId() {
        return id;
    }

    /** Returns true if this task has started as a replica, even if it has been promoted since. */
    public boolean startedAsReplica() {
        return replica;
    }

    /** Returns the copies of {@code task}, beginning with {@link #getOwner}. */
    public List<TaskId> listCopies(int task) {
        return copiesByTask.get(task).stream()
                .map(copy -> TaskId.of(id.dataflowId(), copy))
                .toList();
    }

    /** Returns the owner of {@code task}, or the replica that is replacing it. */
    public TaskId getOwner(int task) {
        return TaskId.of(id.dataflowId(), copiesByTask.get(task).getFirst());
    }

    public boolean hasAddedCopies() {
        return copiesByTask.stream().flatMap(List::stream).anyMatch(copy -> copy.number() != generation.number());
    }

    /** Returns true if {@code copy} is a replica, or an owner that has been one. */
    public boolean isAddedCopy(TaskId copy) {
        return copy.generation() != generation.number();
    }

    public int getTaskIndex() {
        return id.index();
    }

    public int getTaskCount() {
        return generation.tasks().size();
    }

    public boolean isSequencerTask() {
        return getOwner(SEQUENCER_TASK).equals(id);
    }

    public TaskGrid getGrid() {
        return grid;
    }

    /** Makes all messages to {@code exported} fit for another process, even within this task. */
    public void setExportedShards(Set<Integer> exported) {
        exportedShards = exported;
    }

    public ShardMap getShardMap() {
        return shards;
    }

    /** Returns true if a message to {@code shard} stays in the process: its task, and the one that relays it, run on this worker. */
    public boolean isLocalShard(int shard) {
        int task = shards.getTask(shard);
        return !exportedShards.contains(shard)
                && runsOnThisWorker(task)
                && runsOnThisWorker(grid.findRelay(id.index(), grid.getColumn(task)));
    }

    /** A replica of task 0 has none until it replaces the sequencer. */
    public List<Integer> listChildren() {
        return id.index() == SEQUENCER_TASK && !isSequencerTask() ? List.of() : children;
    }

    public Map<TaskMetric, Long> getMetrics() {
        return Map.of(
                TaskMetric.EXCHANGE_MESSAGES, sentMessageCount.sum(), TaskMetric.EXCHANGE_BYTES, sentByteCount.sum());
    }

    /** Sends {@code message} to the owner of task {@code receiver}. */
    public void sendMessage(int receiver, TaskMessage message) {
        sendMessage(copiesByTask.get(receiver).getFirst(), message);
    }

    public void sendToCopies(int receiver, TaskMessage message) {
        copiesByTask.get(receiver).forEach(copy -> sendMessage(copy, message));
    }

    /** Drops {@code message} if {@code receiver} has left the generation, or is not known yet. */
    public void sendMessage(TaskId receiver, TaskMessage message) {
        copiesByTask.get(receiver.index()).stream()
                .filter(copy -> copy.number() == receiver.generation())
                .forEach(copy -> sendMessage(copy, message));
    }

    private void sendMessage(TaskCopy copy, TaskMessage message) {
        TaskId receiver = TaskId.of(id.dataflowId(), copy);
        if (!receiver.equals(id)) {
            sentMessageCount.increment();
            sentByteCount.add(
                    message instanceof TaskMessage.Bundle bundle
                            ? ShuffleMessage.countBytes(bundle.shuffleMessages())
                            : 0);
        }
        host.sendMessage(copy.slot(), receiver, id, message);
    }

    /** The parent of a replica of task 0 is the owner of that task. */
    public void sendToParent(TaskMessage message) {
        sendMessage(id.index() == SEQUENCER_TASK ? SEQUENCER_TASK : grid.getParent(id.index()), message);
    }

    public void sendToChildren(TaskMessage message) {
        listChildren().forEach(child -> sendMessage(child, message));
    }

    private boolean runsOnThisWorker(int task) {
        return generation
                .tasks()
                .get(task)
                .address()
                .equals(generation.tasks().get(id.index()).address());
    }
}

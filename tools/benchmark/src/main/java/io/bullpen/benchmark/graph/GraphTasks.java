package io.bullpen.benchmark.graph;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.KeyGroups;
import io.bullpen.dataflow.graph.OperatorGraph;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.dataflow.graph.TaskLocation;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.generator.options.Destination;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.runtime.Step;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Runs work items on a pool. An item is one stage of one group of queries on one shard. It waits only for the preceding stage of
 * its own group, and the item that took longest in the previous step starts first.
 */
final class GraphTasks {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Executor executor;
    private final List<List<Shard>> shardsByGroup = new ArrayList<>();
    private final Queue<Item> readyItems = new PriorityQueue<>(Comparator.comparingLong(item -> -item.expectedNanos));

    /** The arrays have an element per stage, from the last step. */
    private static final class Shard {
        final TaskGraph graph;
        final DecodedRows source;
        final long[] cpuNanos;
        final TaskGraph.StageOutput[] outputs;

        Shard(TaskGraph graph, DecodedRows source) {
            this.graph = graph;
            this.source = source;
            cpuNanos = new long[graph.getStageCount()];
            outputs = new TaskGraph.StageOutput[graph.getStageCount()];
        }
    }

    private record Item(long expectedNanos, Runnable action, CompletableFuture<Void> completion) {}

    GraphTasks(
            PlannedWorkload workload,
            PlanChoices choices,
            GraphBenchmark.Settings settings,
            long startNanos,
            Executor executor) {
        this.executor = executor;
        int workerCount = settings.workerCount();
        for (PhysicalPlan plan :
                PlanDivider.dividePlan(workload.buildPlan(startNanos, choices), settings.queryGroupCount())) {
            List<Shard> shards = new ArrayList<>();
            for (int task = 0; task < settings.taskCount(); task++) {
                int worker = task % workerCount;
                var location = new TaskLocation(task, settings.taskCount(), other -> other % workerCount == worker);
                shards.add(new Shard(
                        OperatorGraph.create(plan, workload.referenceRows(), location, PageStore.createUnlimited()),
                        new DecodedRows(workload.stream())));
            }
            shardsByGroup.add(shards);
        }
    }

    static int getReaderTask(int partition, int taskCount) {
        return KeyGroups.getOwner(KeyGroups.getFirst(partition, Destination.DEFAULT.partitionCount()), taskCount);
    }

    /** Moves the records of each partition to the shard that reads it, in every group. */
    void receiveRecords(ByteWriter[] partitions) {
        shardsByGroup.parallelStream().forEach(shards -> {
            for (int partition = 0; partition < partitions.length; partition++) {
                shards.get(getReaderTask(partition, shards.size()))
                        .source
                        .decodeRecords(partition, partitions[partition].toSlice());
            }
        });
        for (ByteWriter partition : partitions) {
            partition.setLength(0);
        }
    }

    void runStep(Step step, GraphTotals totals) {
        long startNanos = System.nanoTime();
        shardsByGroup.stream()
                .map(shards -> startStages(shards, 0, step))
                .toList()
                .forEach(CompletableFuture::join);
        totals.addElapsedTime(System.nanoTime() - startNanos);
        int index = 0;
        for (List<Shard> shards : shardsByGroup) {
            for (Shard shard : shards) {
                for (int stage = 0; stage < shard.outputs.length; stage++) {
                    totals.addCpuTime("stage " + stage, shard.cpuNanos[stage]);
                    totals.addTaskLoad(index, shard.outputs[stage].computedRowCount(), shard.cpuNanos[stage]);
                    totals.addOutput(shard.outputs[stage]);
                }
                index++;
            }
        }
    }

    void writeCheckpoint(GraphTotals totals) {
        for (List<Shard> shards : shardsByGroup) {
            for (Shard shard : shards) {
                for (int stage = 0; stage < shard.outputs.length; stage++) {
                    shard.graph
                            .writeState(stage, TaskSettings.DEFAULT_CHAIN_LENGTH)
                            .release();
                }
            }
        }
        totals.addCheckpoint(0);
    }

    void switchPlan(long timeNanos) {
        throw new UnsupportedOperationException("the prototype cannot change its plan at timeNanos " + timeNanos);
    }

    long getRetainedBytes() {
        return shardsByGroup.stream()
                .flatMap(List::stream)
                .mapToLong(shard -> shard.graph.getRetainedBytes())
                .sum();
    }

    private CompletableFuture<Void> startStages(List<Shard> shards, int stage, Step step) {
        if (stage == shards.getFirst().outputs.length) {
            return CompletableFuture.completedFuture(null);
        }
        List<Item> items = new ArrayList<>();
        for (int index = 0; index < shards.size(); index++) {
            int task = index;
            // The source stage precedes all others, because every item of its group waits for it.
            long expectedNanos = stage == 0 ? Long.MAX_VALUE : shards.get(task).cpuNanos[stage];
            items.add(new Item(expectedNanos, () -> runItem(shards, task, stage, step), new CompletableFuture<>()));
        }
        synchronized (readyItems) {
            readyItems.addAll(items);
        }
        items.forEach(_ -> executor.execute(this::runLongestItem));
        return CompletableFuture.allOf(items.stream().map(Item::completion).toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> startStages(shards, stage + 1, step));
    }

    private void runLongestItem() {
        Item item;
        synchronized (readyItems) {
            item = readyItems.remove();
        }
        item.completion.completeAsync(
                () -> {
                    item.action.run();
                    return null;
                },
                Runnable::run);
    }

    private static void runItem(List<Shard> shards, int task, int stage, Step step) {
        Shard shard = shards.get(task);
        long startNanos = THREADS.getCurrentThreadCpuTime();
        shard.outputs[stage] = stage == 0
                ? shard.graph.runSourceStage(step, shard.source)
                : shard.graph.runStage(
                        stage,
                        step,
                        shards.stream()
                                .map(sender ->
                                        sender.outputs[stage - 1].messages().get(task))
                                .toList());
        shard.cpuNanos[stage] = THREADS.getCurrentThreadCpuTime() - startNanos;
    }
}

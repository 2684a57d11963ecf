package io.bullpen.benchmark.graph;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.KeyGroups;
import io.bullpen.dataflow.graph.OperatorGraph;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.dataflow.graph.TaskLocation;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.generator.options.Destination;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.runtime.Step;
import io.bullpen.state.PageFile;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** Runs the graphs of all tasks stage by stage, and adds up what they cost and produce. */
final class GraphTasks {

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final PlannedWorkload workload;
    private final PlanChoices choices;
    private final Executor executor;
    private final List<TaskGraph> graphs = new ArrayList<>();
    private final List<DecodedRows> sources = new ArrayList<>();

    /** What one task produced in one stage. */
    private record TimedOutput(TaskGraph.StageOutput output, long cpuNanos) {}

    /** Creates the tasks. {@code executor} runs their stages, each on one thread. */
    GraphTasks(
            PlannedWorkload workload,
            PlanChoices choices,
            int taskCount,
            int workerCount,
            long startNanos,
            Executor executor) {
        this.executor = executor;
        this.workload = workload;
        this.choices = choices;
        PhysicalPlan plan = workload.buildPlan(startNanos, choices);
        for (int task = 0; task < taskCount; task++) {
            int worker = task % workerCount;
            var location = new TaskLocation(task, taskCount, other -> other % workerCount == worker);
            graphs.add(OperatorGraph.create(plan, workload.referenceRows(), location, PageStore.createUnlimited()));
            sources.add(new DecodedRows(workload.stream()));
        }
    }

    static int getReaderTask(int partition, int taskCount) {
        return KeyGroups.getOwner(KeyGroups.getFirst(partition, Destination.DEFAULT.partitionCount()), taskCount);
    }

    /** Moves the records of each partition to the task that reads it. */
    void receiveRecords(ByteWriter[] partitions) {
        for (int partition = 0; partition < partitions.length; partition++) {
            sources.get(getReaderTask(partition, graphs.size()))
                    .decodeRecords(partition, partitions[partition].toSlice());
            partitions[partition].setLength(0);
        }
    }

    void runStep(Step step, GraphTotals totals) {
        List<TaskGraph.StageOutput> outputs = List.of();
        for (int stage = 0; stage < graphs.getFirst().getStageCount(); stage++) {
            outputs = runStage(stage, step, outputs, totals);
            outputs.forEach(totals::addOutput);
        }
    }

    void writeCheckpoint(GraphTotals totals) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        long byteCount = 0;
        for (TaskGraph graph : graphs) {
            for (int stage = 0; stage < graph.getStageCount(); stage++) {
                PageList state = graph.writeState(stage, TaskSettings.DEFAULT_CHAIN_LENGTH);
                byteCount += state.getLength()
                        + state.listPageFiles().stream()
                                .filter(PageFile::isFrozen)
                                .mapToLong(file -> file.takeBytes().length())
                                .sum();
                state.release();
            }
        }
        totals.addCpuTime("checkpoint", THREADS.getCurrentThreadCpuTime() - startNanos);
        totals.addCheckpoint(byteCount);
    }

    void switchPlan(long timeNanos) {
        PhysicalPlan plan = workload.buildPlan(timeNanos, choices);
        graphs.replaceAll(graph -> graph.switchPlan(plan, workload.referenceRows()));
    }

    long getRetainedBytes() {
        return graphs.stream().mapToLong(TaskGraph::getRetainedBytes).sum();
    }

    private List<TaskGraph.StageOutput> runStage(
            int stage, Step step, List<TaskGraph.StageOutput> sent, GraphTotals totals) {
        long startNanos = System.nanoTime();
        List<CompletableFuture<TimedOutput>> running = IntStream.range(0, graphs.size())
                .mapToObj(task -> CompletableFuture.supplyAsync(() -> timeTask(task, stage, step, sent), executor))
                .toList();
        List<TimedOutput> results =
                running.stream().map(CompletableFuture::join).toList();
        totals.addElapsedTime(System.nanoTime() - startNanos);
        totals.addCpuTime(
                "stage " + stage,
                results.stream().mapToLong(TimedOutput::cpuNanos).sum());
        for (int task = 0; task < results.size(); task++) {
            totals.addTaskLoad(task, results.get(task).output.computedRowCount(), results.get(task).cpuNanos);
        }
        return results.stream().map(TimedOutput::output).toList();
    }

    private TimedOutput timeTask(int task, int stage, Step step, List<TaskGraph.StageOutput> sent) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        TaskGraph.StageOutput output = runTask(task, stage, step, sent);
        return new TimedOutput(output, THREADS.getCurrentThreadCpuTime() - startNanos);
    }

    private TaskGraph.StageOutput runTask(int task, int stage, Step step, List<TaskGraph.StageOutput> sent) {
        return stage == 0
                ? graphs.get(task).runSourceStage(step, sources.get(task))
                : graphs.get(task)
                        .runStage(
                                stage,
                                step,
                                sent.stream()
                                        .map(sender -> sender.messages().get(task))
                                        .toList());
    }
}

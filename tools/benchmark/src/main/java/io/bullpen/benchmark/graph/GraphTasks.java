package io.bullpen.benchmark.graph;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.KeyGroups;
import io.bullpen.dataflow.graph.GraphContext;
import io.bullpen.dataflow.graph.OperatorGraph;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.dataflow.graph.TaskLocation;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.step.Sequencer;
import io.bullpen.dataflow.step.StepRunner;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scheduler;
import io.bullpen.environment.SerialQueue;
import io.bullpen.environment.ThreadScheduler;
import io.bullpen.environment.WorkPool;
import io.bullpen.environment.WorkQueue;
import io.bullpen.exchange.ExchangeResources;
import io.bullpen.generator.options.Destination;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.runtime.Step;
import io.bullpen.state.PageFile;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs the graphs of all shards on a {@link WorkPool}, as workers do, and adds up what they cost and produce. */
final class GraphTasks implements AutoCloseable {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final PlannedWorkload workload;
    private final PlanChoices choices;
    private final List<ThreadScheduler> threads;

    /** Makes all calls to the graphs while steps run. */
    private final ThreadScheduler driver = new ThreadScheduler("driver");

    private final WorkQueue queue;
    private final List<TaskGraph> graphs = new ArrayList<>();

    /** By step, shard and stream. */
    private final List<List<List<DecodedRows>>> sourcesByStep = new ArrayList<>();

    private final List<Step> pendingSteps = new ArrayList<>();

    /** The work of all shards since the last {@link #reviseDivisions}. */
    private long work;

    private long stepCount;

    GraphTasks(PlannedWorkload workload, PlanChoices choices, GraphBenchmark.Settings settings, long startNanos) {
        this.workload = workload;
        this.choices = choices;
        threads = IntStream.range(0, settings.threadCount())
                .mapToObj(index -> new ThreadScheduler("work-" + index))
                .toList();
        queue = new WorkPool(threads).createQueue(WorkPool.FOREGROUND_WEIGHT);
        PhysicalPlan plan = workload.buildPlan(startNanos, choices);
        int workerCount = settings.workerCount();
        List<ExchangeResources> resources =
                Stream.generate(ExchangeResources::new).limit(workerCount).toList();
        for (int shard = 0; shard < settings.taskCount(); shard++) {
            int worker = shard % workerCount;
            var context = new GraphContext(
                    new TaskLocation(shard, settings.taskCount(), other -> other % workerCount == worker),
                    PageStore.createUnlimited(),
                    resources.get(worker),
                    new SerialQueue(queue),
                    queue,
                    THREADS::getCurrentThreadCpuTime);
            graphs.add(OperatorGraph.create(plan, workload.referenceRows(), context));
        }
    }

    static int getReaderTask(int partition, int taskCount) {
        return KeyGroups.getOwner(KeyGroups.getFirst(partition, Destination.DEFAULT.partitionCount()), taskCount);
    }

    int countPendingSteps() {
        return pendingSteps.size();
    }

    /** Decodes the records of each stream and partition for the shard that reads it, and keeps them for {@link #runPendingSteps}. */
    void addStep(Step step, List<ByteWriter[]> partitionsByStream) {
        if (pendingSteps.size() == sourcesByStep.size()) {
            sourcesByStep.add(IntStream.range(0, graphs.size())
                    .mapToObj(shard -> sourcesByStep.isEmpty()
                            ? workload.streams().stream().map(DecodedRows::new).toList()
                            : sourcesByStep.getFirst().get(shard).stream()
                                    .map(DecodedRows::createSibling)
                                    .toList())
                    .toList());
        }
        List<List<DecodedRows>> sources = sourcesByStep.get(pendingSteps.size());
        for (int stream = 0; stream < partitionsByStream.size(); stream++) {
            ByteWriter[] partitions = partitionsByStream.get(stream);
            for (int partition = 0; partition < partitions.length; partition++) {
                sources.get(getReaderTask(partition, graphs.size()))
                        .get(stream)
                        .decodeRecords(partition, partitions[partition].toSlice());
            }
        }
        pendingSteps.add(step);
    }

    /** A stage starts once its senders have finished, so as many steps overlap as the sequencer has credits. */
    void runPendingSteps(GraphTotals totals) {
        int stageCount = graphs.getFirst().getStageCount();
        List<CompletableFuture<List<TaskGraph.StageOutput>>> results = new ArrayList<>();
        List<CompletableFuture<?>> startsByStage =
                new ArrayList<>(Collections.nCopies(stageCount, CompletableFuture.allOf()));
        long startNanos = System.nanoTime();
        for (int index = 0; index < pendingSteps.size(); index++) {
            CompletableFuture<List<TaskGraph.StageOutput>> input = index < Sequencer.STEP_CREDITS
                    ? CompletableFuture.completedFuture(List.of())
                    : results.get((index - Sequencer.STEP_CREDITS + 1) * stageCount - 1);
            for (int stage = 0; stage < stageCount; stage++) {
                var starter = createStarter(index, stage);
                var start = input.thenCombineAsync(startsByStage.get(stage), (sent, _) -> starter.apply(sent), driver);
                startsByStage.set(stage, start);
                input = start.thenCompose(Futures::collectAll);
                results.add(input);
            }
        }
        List<List<TaskGraph.StageOutput>> outputs = Futures.awaitResult(Futures.collectAll(results));
        totals.addElapsedTime(System.nanoTime() - startNanos);
        for (int index = 0; index < outputs.size(); index++) {
            totals.addStage(index % stageCount, outputs.get(index));
            work += outputs.get(index).stream()
                    .mapToLong(output -> output.busyNanos() + output.computedRowCount())
                    .sum();
        }
        stepCount += pendingSteps.size();
        pendingSteps.clear();
    }

    void writeCheckpoint(GraphTotals totals) {
        long startNanos = measureCpuNanos();
        long byteCount = 0;
        for (TaskGraph graph : graphs) {
            for (int stage = 0; stage < graph.getStageCount(); stage++) {
                PageList state = graph.writeState(stage);
                byteCount += state.getLength()
                        + state.listPageFiles().stream()
                                .filter(PageFile::isFrozen)
                                .mapToLong(file -> file.takeCompressedBytes().length())
                                .sum();
                state.release();
            }
        }
        totals.addCpuTime("checkpoint", measureCpuNanos() - startNanos);
        totals.addCheckpoint(byteCount);
    }

    /** Follows a cut. Returns the number of shards that have rebuilt their graphs. */
    int reviseDivisions() {
        int threadCount = Math.min(queue.getParallelism(), graphs.size());
        int rebuildCount = 0;
        for (int shard = 0; shard < graphs.size(); shard++) {
            if (threadCount > 1 && graphs.get(shard).reviseDivision(work / threadCount, threadCount)) {
                graphs.set(shard, graphs.get(shard).rebuildGraph());
                rebuildCount++;
            }
        }
        work = 0;
        return rebuildCount;
    }

    void switchPlan(long timeNanos, GraphTotals totals) {
        PhysicalPlan plan = workload.buildPlan(timeNanos, choices);
        long startNanos = measureCpuNanos();
        graphs.replaceAll(graph -> graph.switchPlan(plan, workload.referenceRows()));
        totals.addCpuTime("plan switch", measureCpuNanos() - startNanos);
    }

    long getRetainedBytes() {
        return graphs.stream().mapToLong(TaskGraph::getRetainedBytes).sum();
    }

    @Override
    public void close() {
        driver.close();
        threads.forEach(ThreadScheduler::close);
    }

    /** The result takes the outputs of the preceding stage, and starts {@code stage} of a pending step in all shards. */
    private Function<List<TaskGraph.StageOutput>, List<CompletableFuture<TaskGraph.StageOutput>>> createStarter(
            int stepIndex, int stage) {
        Step step = pendingSteps.get(stepIndex);
        List<List<DecodedRows>> sources = sourcesByStep.get(stepIndex);
        Scheduler clock = (stepCount + stepIndex) % StepRunner.STEPS_PER_TIMED_STEP == 0 ? driver : null;
        return sent -> {
            graphs.forEach(graph -> graph.setTimingClock(clock));
            return IntStream.range(0, graphs.size())
                    .mapToObj(shard -> stage == 0
                            ? graphs.get(shard).startSourceStage(step, () -> sources.get(shard))
                            : graphs.get(shard)
                                    .startStage(
                                            stage,
                                            step,
                                            sent.stream()
                                                    .map(sender ->
                                                            sender.messages().get(shard))
                                                    .toList()))
                    .toList();
        };
    }

    /** Returns the CPU time of the calling thread and the pool. */
    private long measureCpuNanos() {
        return THREADS.getCurrentThreadCpuTime()
                + threads.stream()
                        .mapToLong(thread -> CompletableFuture.supplyAsync(THREADS::getCurrentThreadCpuTime, thread)
                                .join())
                        .sum();
    }
}

package io.bullpen.dataflow.graph;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.KeyGroups;
import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.output.CommittedOutputs;
import io.bullpen.dataflow.graph.state.StoredState;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.environment.Futures;
import io.bullpen.environment.WorkQueue;
import io.bullpen.exchange.ExchangeResources;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.reference.execution.EventRow;
import io.bullpen.runtime.Step;
import io.bullpen.state.DiskAccount;
import io.bullpen.state.MemoryAccount;
import io.bullpen.state.PageFile;
import io.bullpen.state.PageFileCodec;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a scenario on several graphs with random steps, checkpoints, and restores onto other task counts. Half of the tasks have so
 * little memory that they evict their state. Some runs have two replicas of each task, and take each remote message and each step's
 * output from either.
 *
 * <p>Work items run one at a time, in a seeded order. {@code -DthreadCount=N} runs them on N threads to find data races, and a seed then
 * no longer determines the run.
 */
final class GraphDriver {
    /** Lets a task receive both shared and encoded rows in one step. */
    private static final int TASKS_PER_WORKER = 3;

    private static final int THREAD_COUNT = Integer.getInteger("threadCount", 0);
    private static final @Nullable Executor THREAD_POOL = THREAD_COUNT == 0
            ? null
            : Executors.newFixedThreadPool(
                    THREAD_COUNT, Thread.ofPlatform().daemon().factory());

    private final GraphWorkload workload;
    private final GraphScenario scenario;
    private final Random random;
    private final Random memoryRandom;
    private final CollectedOutput output = new CollectedOutput();
    private final List<Runnable> waitingItems = new ArrayList<>();
    private final WorkQueue queue = WorkQueue.ofExecutor(THREAD_POOL == null ? waitingItems::add : THREAD_POOL);
    private final int replicaCount;
    private final StoppedQueries stoppedQueries = new StoppedQueries();
    private int itemsPerStop;
    /** All tasks of the first replica, and then those of the second. */
    private List<DrivenTask> tasks = List.of();

    private PhysicalPlan plan;

    private final class DrivenTask {
        private final List<BoxedSource> sources = workload.streams().stream()
                .map(table -> new BoxedSource(table, random))
                .toList();
        private ByteSlice stateFile;
        private final Map<Integer, ByteSlice> pageFiles = new HashMap<>();
        private final PageStore pages = new PageStore(
                new MemoryAccount(memoryRandom.nextBoolean() ? 1L << 40 : 1L << memoryRandom.nextInt(10, 20), 1),
                new DiskAccount(Path.of(System.getProperty("java.io.tmpdir")), 1));
        private GraphContext context;
        private TaskGraph graph;
    }

    GraphDriver(GraphWorkload workload, GraphScenario scenario, Random random) {
        this.workload = workload;
        this.scenario = scenario;
        this.random = random;
        memoryRandom = new Random(scenario.getEndNanos());
        replicaCount = memoryRandom.nextInt(3) == 0 ? 2 : 1;
    }

    /** Stops a random query after about every {@code itemCount} work items. It stays in the plans. */
    StoppedQueries stopRandomQueries(int itemCount) {
        itemsPerStop = itemCount;
        return stoppedQueries;
    }

    CollectedOutput runScenario() {
        Deque<EventRow> unreleasedRows = new ArrayDeque<>(scenario.getRows());
        List<Step> pendingSteps = new ArrayList<>();
        Position start = Position.BEGINNING;
        startTasks(start.timeNanos());
        for (Position end : drawStepEnds()) {
            long endNanos = end.timeNanos();
            boolean change = end.equals(Position.atTime(endNanos))
                    && scenario.getChangeTimes().contains(endNanos);
            boolean planChange = change && (!scenario.keepsPlanAt(endNanos) || random.nextBoolean());
            boolean checkpoint = random.nextInt(3) == 0;
            pendingSteps.add(new Step(start, end, change || checkpoint));
            if (planChange || checkpoint) {
                runSteps(pendingSteps, unreleasedRows);
                pendingSteps.clear();
            }
            if (checkpoint) {
                tasks.forEach(this::writeStateFile);
            }
            if (planChange || checkpoint) {
                tasks.forEach(this::reviseDivision);
            }
            if (checkpoint && random.nextInt(4) == 0) {
                startTasks(endNanos);
            } else if (planChange) {
                plan = scenario.buildPlan(endNanos, getTaskCount());
                tasks.forEach(task -> task.graph = task.graph.switchPlan(plan, scenario.getReferenceRows()));
            } else if (checkpoint && replicaCount > 1) {
                replaceReplica(memoryRandom.nextInt(tasks.size()));
            }
            start = end;
        }
        runSteps(pendingSteps, unreleasedRows);
        tasks.forEach(task -> task.pages.close());
        return output;
    }

    /** The graphs have no clock, so their work is their rows. Each divides its fragments in another way. */
    private void reviseDivision(DrivenTask task) {
        if (task.graph.reviseDivision(1L << memoryRandom.nextInt(14), memoryRandom.nextInt(2, 9))) {
            task.graph = task.graph.rebuildGraph();
        }
    }

    private SortedSet<Position> drawStepEnds() {
        SortedSet<Position> ends = new TreeSet<>(List.of(Position.atTime(scenario.getEndNanos())));
        scenario.getChangeTimes().forEach(timeNanos -> ends.add(Position.atTime(timeNanos)));
        List<EventRow> rows = scenario.getRows();
        for (int count = random.nextInt(4) == 0 ? 1 : random.nextInt(60); count > 0; count--) {
            ends.add(
                    random.nextBoolean() || scenario.requiresWholeTimestamps()
                            ? Position.atTime(scenario.drawTime())
                            : BoxedSource.getPosition(rows.get(random.nextInt(rows.size()))));
        }
        return ends;
    }

    /** Replaces one task by one that restores the state of its other replica, and so lacks whatever the running graphs remember beyond that. */
    private void replaceReplica(int index) {
        DrivenTask replaced = tasks.get(index);
        DrivenTask started = new DrivenTask();
        started.context = new GraphContext(
                replaced.context.location(), started.pages, replaced.context.exchanges(), queue, queue, () -> 0);
        started.graph = OperatorGraph.create(plan, scenario.getReferenceRows(), started.context);
        started.graph.restoreState(readFiles(tasks.get((index + getTaskCount()) % tasks.size()), started));
        replaced.pages.close();
        tasks = tasks.stream()
                .map(task -> task.equals(replaced) ? started : task)
                .toList();
    }

    /** Replaces the tasks by a random number of new ones, which restore the last checkpoint. */
    private void startTasks(long timeNanos) {
        int taskCount = random.nextInt(1, random.nextBoolean() ? 4 : 9);
        List<DrivenTask> started = Stream.generate(DrivenTask::new)
                .limit((long) replicaCount * taskCount)
                .toList();
        plan = scenario.buildPlan(timeNanos, taskCount);
        Map<Integer, ExchangeResources> resourcesByWorker = new HashMap<>();
        for (int index = 0; index < started.size(); index++) {
            int worker = index % taskCount / TASKS_PER_WORKER;
            var location = new TaskLocation(index % taskCount, taskCount, task -> task / TASKS_PER_WORKER == worker);
            var context = new GraphContext(
                    location,
                    started.get(index).pages,
                    resourcesByWorker.computeIfAbsent(
                            index / taskCount * taskCount + worker, _ -> new ExchangeResources()),
                    queue,
                    queue,
                    () -> 0,
                    stoppedQueries,
                    new OperatorSampler(),
                    new CommittedOutputs());
            TaskGraph graph = OperatorGraph.create(plan, scenario.getReferenceRows(), context);
            DrivenTask reader = started.get(index);
            for (int earlier = 0; earlier < getTaskCount(); earlier++) {
                graph.restoreState(readFiles(tasks.get(drawReplica(earlier)), reader));
            }
            reader.graph = graph;
            reader.context = context;
        }
        tasks.forEach(task -> task.pages.close());
        tasks = started;
    }

    /**
     * Starts each stage for all of {@code steps} before the next stage, so that senders are ahead of receivers. With threads, a step does
     * not wait for the earlier stage of later steps.
     */
    private void runSteps(List<Step> steps, Deque<EventRow> unreleasedRows) {
        int stageCount = tasks.getFirst().graph.getStageCount();
        Deque<CompletableFuture<List<TaskGraph.StageOutput>>> running = new ArrayDeque<>();
        steps.forEach(step -> running.add(Futures.collectAll(startSourceStage(step, unreleasedRows))));
        for (int nextStage = 1; nextStage <= stageCount; nextStage++) {
            int stage = nextStage;
            List<Runnable> deferredStarts = new ArrayList<>();
            Executor starter = THREAD_POOL == null ? deferredStarts::add : Runnable::run;
            for (Step step : steps) {
                List<TaskGraph.StageOutput> outputs = awaitResult(running.removeFirst());
                collectOutput(outputs);
                if (stage < stageCount) {
                    starter.execute(() -> running.add(Futures.collectAll(startStage(stage, step, outputs))));
                }
            }
            deferredStarts.forEach(Runnable::run);
        }
    }

    private void collectOutput(List<TaskGraph.StageOutput> outputs) {
        for (int task = 0; task < getTaskCount(); task++) {
            outputs.get(drawReplica(task)).takeChunks().forEach(output::addChunk);
        }
    }

    private int getTaskCount() {
        return tasks.size() / replicaCount;
    }

    /** Returns the index in {@link #tasks} of a random replica of {@code task}. */
    private int drawReplica(int task) {
        return memoryRandom.nextInt(replicaCount) * getTaskCount() + task;
    }

    /** Runs work items in a random order until {@code future} is done. */
    private <T> T awaitResult(CompletableFuture<T> future) {
        while (THREAD_POOL == null && !future.isDone()) {
            if (itemsPerStop > 0
                    && memoryRandom.nextInt(itemsPerStop) == 0
                    && 2 * stoppedQueries.getQueryIds().size()
                            < scenario.getLifetimes().size()) {
                stoppedQueries.addQuery(
                        scenario.getLifetimes()
                                .get(memoryRandom.nextInt(
                                        scenario.getLifetimes().size()))
                                .query()
                                .id(),
                        "chosen at random");
            }
            waitingItems.remove(memoryRandom.nextInt(waitingItems.size())).run();
        }
        return Futures.awaitResult(future);
    }

    private List<CompletableFuture<TaskGraph.StageOutput>> startSourceStage(Step step, Deque<EventRow> unreleasedRows) {
        List<EventRow> released = new ArrayList<>();
        while (!unreleasedRows.isEmpty() && step.end().isAbove(BoxedSource.getPosition(unreleasedRows.getFirst()))) {
            released.add(unreleasedRows.removeFirst());
        }
        Collections.shuffle(released, random);
        return IntStream.range(0, tasks.size())
                .mapToObj(index -> tasks.get(index).graph.startSourceStage(step, () -> loadSources(index, released)))
                .toList();
    }

    private List<BoxedSource> loadSources(int taskIndex, List<EventRow> released) {
        List<BoxedSource> sources = tasks.get(taskIndex).sources;
        for (EventRow row : released) {
            int keyGroup = KeyGroups.getFirst(row.partition(), GraphWorkload.PARTITION_COUNT);
            if (KeyGroups.getOwner(keyGroup, getTaskCount()) == taskIndex % getTaskCount()) {
                sources.get(workload.getStreamIndex(row.offset())).addRow(row);
            }
        }
        return sources;
    }

    private List<CompletableFuture<TaskGraph.StageOutput>> startStage(
            int stage, Step step, List<TaskGraph.StageOutput> sent) {
        int taskCount = getTaskCount();
        // A message is consumed once, so the replicas of a receiver either keep or swap those of a sender.
        int[] swaps =
                memoryRandom.ints((long) taskCount * taskCount, 0, replicaCount).toArray();
        return IntStream.range(0, tasks.size())
                .mapToObj(index -> {
                    int receiver = index % taskCount;
                    var messages = IntStream.range(0, taskCount).mapToObj(sender -> {
                        boolean isLocal = sender / TASKS_PER_WORKER == receiver / TASKS_PER_WORKER;
                        int replica = (index / taskCount) ^ (isLocal ? 0 : swaps[sender * taskCount + receiver]);
                        return sent.get(replica * taskCount + sender).messages().get(receiver);
                    });
                    return tasks.get(index).graph.startStage(stage, step, messages.toList());
                })
                .toList();
    }

    private void writeStateFile(DrivenTask task) {
        PageList file = new PageList();
        for (int stage = 0; stage < task.graph.getStageCount(); stage++) {
            file.addPages(awaitResult(task.graph.startWritingState(stage)));
        }
        for (PageFile pageFile : file.listPageFiles()) {
            if (pageFile.isFrozen()) {
                task.pageFiles.put(pageFile.getNumber(), pageFile.takeCompressedBytes());
            }
        }
        task.pageFiles
                .keySet()
                .retainAll(
                        file.listPageFiles().stream().map(PageFile::getNumber).toList());
        task.stateFile = file.readBytes(0, Integer.MAX_VALUE);
    }

    /** The pages are fetched when they are first read. Until then, checkpoints name the restored file. */
    private StoredState readFiles(DrivenTask writer, DrivenTask reader) {
        StoredState state =
                new StoredState(reader.pages.getStateStore(), tasks.indexOf(writer) % getTaskCount(), getTaskCount());
        state.addFile(PageList.of(writer.stateFile)).getPageFiles().forEach((number, file) -> {
            file.retire();
            ByteSlice stored = writer.pageFiles.get(number);
            file.setSource(() -> PageFileCodec.decompressPages(stored));
            reader.pageFiles.put(file.getNumber(), stored);
        });
        return state;
    }
}

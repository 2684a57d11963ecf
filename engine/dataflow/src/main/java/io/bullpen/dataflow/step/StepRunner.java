package io.bullpen.dataflow.step;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.Resumption;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.Position;
import io.bullpen.dataflow.checkpoint.CheckpointStore;
import io.bullpen.dataflow.graph.OperatorProfile;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.dataflow.graph.state.StoredState;
import io.bullpen.dataflow.host.ShardLinks;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.CheckpointPart;
import io.bullpen.dataflow.protocol.ShardMessage;
import io.bullpen.dataflow.protocol.TaskCounters;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.source.SourceReaders;
import io.bullpen.environment.Scope;
import io.bullpen.runtime.Step;
import io.bullpen.state.PageFile;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts one shard's stages of the announced steps as their inputs arrive, and passes their outputs on. Each stage starts and finishes
 * the steps in order, and does not wait for one step before it starts the next.
 */
public final class StepRunner {
    private static final Logger LOGGER = LoggerFactory.getLogger(StepRunner.class);

    /** Shares no factor with the steps of a second, a minute or an hour, so that window ends are timed in proportion. */
    public static final int STEPS_PER_TIMED_STEP = 7;

    private final ShardLinks links;
    private final Scope scope;
    private final TaskCounters counters;
    private final SourceReaders readers;
    private final CheckpointStore store;
    private final GraphSwitcher graphs;
    private final OutputRouter outputRouter;
    private final StageOutputs exchange;
    private final Runnable progressListener;
    private final Resumption resumption;
    private final StageLog log;
    private final SequencedMap<Long, PendingStep> pendingSteps = new LinkedHashMap<>();
    private Catalog catalog = Catalog.EMPTY;

    private Position announcedEnd = Position.BEGINNING;

    /** This shard's share of the replay points after {@code finishedStep}. */
    private List<SourcePoint> finishedReplayPoints = List.of();

    /** Completes when the files of the last checkpoint are written. A promotion can open the next one before that. */
    private CompletableFuture<?> lastUpload = CompletableFuture.allOf();

    private long finishedStep;
    private long busyNanos;

    /** What the previous generation has left, or null if the shard is restored. */
    private final @Nullable SuspendedGraph resumed;
    /** The plan of repeated steps is that of the first catalog, even if a query fails at the checkpoint meanwhile. */
    private @Nullable Catalog firstCatalog;

    private long lastPlanChangeStep;
    private Position released = Position.BEGINNING;
    private List<PageFile> checkpointFiles = List.of();

    public StepRunner(
            ShardLinks links,
            Scope scope,
            TaskCounters counters,
            SourceReaders readers,
            GraphSwitcher graphs,
            OutputRouter outputRouter,
            StageOutputs exchange,
            CheckpointStore store,
            Resumption resumption,
            @Nullable SuspendedGraph resumed,
            PageStore pages,
            Runnable progressListener) {
        this.resumption = resumption;
        this.resumed = resumed;
        log = resumed == null ? new StageLog(pages, resumption.startStep()) : resumed.log();
        this.outputRouter = outputRouter;
        this.progressListener = progressListener;
        this.links = links;
        this.scope = scope;
        this.counters = counters;
        this.readers = readers;
        this.graphs = graphs;
        this.exchange = exchange;
        this.store = store;
    }

    /** Must precede the first step. */
    public void restoreCheckpoint(Checkpoint checkpoint, List<StoredState> filesByTask) {
        announcedEnd = resumption.getStart();
        finishedStep = resumption.startStep();
        released = announcedEnd;
        finishedReplayPoints = links.isRoot() ? checkpoint.replayPoints() : List.of();
        graphs.addState(filesByTask);
        if (resumed != null) {
            graphs.resumeGraph(resumed.graph());
            log.resumeAfter(finishedStep);
            lastPlanChangeStep = resumed.loggedStep();
            released = resumed.released();
        }
    }

    /** Lets the log forget the steps up to {@code lastStep}, which no later generation repeats. */
    public void discardSteps(long lastStep) {
        log.discardSteps(lastStep);
    }

    /** Starts a step whose rows the readers have just reached. */
    public void onReadProgress() {
        if (pendingSteps.values().stream().anyMatch(step -> step.countStartedStages() == 0)) {
            scope.execute(this::advanceSteps);
        }
    }

    /** Follows the end of the scope. It adds the running stages to the log, on {@code thread}, unless the plan has slices or is about to change. */
    public CompletableFuture<Optional<SuspendedGraph>> suspendGraph(Executor thread) {
        if (!graphs.isCurrent()
                || getGraph().hasSlices()
                || lastPlanChangeStep > finishedStep
                || store.hasQueryStates()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        List<CompletableFuture<?>> running = new ArrayList<>();
        for (PendingStep step : pendingSteps.values()) {
            step.findComputation().ifPresent(running::add);
            running.addAll(step.listStateSections());
        }
        return CompletableFuture.allOf(running.toArray(CompletableFuture[]::new))
                .thenApplyAsync(_ -> Optional.of(logRunningStages()), thread);
    }

    private SuspendedGraph logRunningStages() {
        long consumedStep = Math.max(finishedStep, resumed == null ? 0 : resumed.consumedStep());
        for (PendingStep step : pendingSteps.values()) {
            step.findComputation()
                    .ifPresent(output -> routeOutput(
                                    step, step.countFinishedStages(), output.join(), /* repeated= */ false)
                            .releaseChunks());
            if (step.countStartedStages() == getGraph().getStageCount()) {
                consumedStep = Math.max(consumedStep, step.getAnnouncement().step());
            }
            if (!step.listStateSections().isEmpty()) {
                checkpointFiles = step.takeState().listPageFiles();
            }
        }
        return new SuspendedGraph(
                getGraph(),
                log,
                Math.max(log.getLoggedStep(), lastPlanChangeStep),
                consumedStep,
                released,
                checkpointFiles);
    }

    public void onCatalog(Catalog newCatalog) {
        if (catalog.equals(Catalog.EMPTY) && finishedStep < resumption.getLastStep() && resumed == null) {
            firstCatalog = newCatalog;
        } else if (catalog.equals(Catalog.EMPTY) && pendingSteps.isEmpty()) {
            graphs.prepareFirstGraph(newCatalog, announcedEnd);
        }
        catalog = newCatalog;
        advanceSteps();
    }

    /** {@code outputCommitted} completes when the task has committed the output of the step. */
    public void onStepStart(TaskMessage.StepStart start, CompletableFuture<Void> outputCommitted) {
        if (pendingSteps.isEmpty()) {
            finishedStep = start.step() - 1;
        }
        pendingSteps.put(start.step(), new PendingStep(start, announcedEnd, outputCommitted));
        announcedEnd = start.end();
        lastPlanChangeStep = start.planChange() ? start.step() : lastPlanChangeStep;
        log.onProgress(start.step() - Sequencer.STEP_CREDITS, start.committed());
        scope.whenDone(outputCommitted, _ -> log.releaseSharedChunks(start.step()));
        advanceSteps();
    }

    public Map<String, OperatorProfile> profileQuery(int queryId) {
        return graphs.findGraph().map(graph -> graph.profileQuery(queryId)).orElse(Map.of());
    }

    public List<Integer> listLargestQueries(StateMonitor monitor) {
        return graphs.findGraph()
                .map(graph -> monitor.listLargestQueries(graph, catalog))
                .orElse(List.of());
    }

    public void measureState(StateMonitor monitor) {
        graphs.findGraph().ifPresent(graph -> monitor.measureIfDue(graph, catalog));
        // A running operator that has exhausted the heap is about to fail, and its failure names its query.
        if (pendingSteps.isEmpty()) {
            monitor.checkHeap();
        }
    }

    /** Takes the input of the stage after the one that this shard has last run in {@code step}, by sending shard. */
    public void onStageInput(long step, List<StageMessage> inputs) {
        Objects.requireNonNull(pendingSteps.get(step)).setStageInputs(inputs);
        advanceSteps();
    }

    private void advanceSteps() {
        int startedLimit = Integer.MAX_VALUE;
        int finishedLimit = Integer.MAX_VALUE;
        for (PendingStep step : List.copyOf(pendingSteps.values())) {
            if (step.getAnnouncement().catalogVersion() > catalog.version() || !tryPrepareGraph(step)) {
                return;
            }
            if (step.hasOutput() && step.countFinishedStages() < finishedLimit) {
                finishStage(step);
            }
            if (step.hasAllInputs() && step.countStartedStages() < startedLimit) {
                if (hasSourceRows(step)) {
                    startStage(step);
                } else {
                    readers.followStep(step.getInterval().end());
                }
            }
            if (step.getAnnouncement().step() == finishedStep + 1
                    && step.countFinishedStages() == getGraph().getStageCount()
                    && step.isStateWritten()) {
                finishStep(step);
            } else if (step.endsGraph()) {
                return;
            } else {
                startedLimit = step.countStartedStages();
                finishedLimit = step.countFinishedStages();
            }
        }
    }

    /** The sequencer does not wait for these readers if it repeats a step, or if those of another copy are ahead. */
    private boolean hasSourceRows(PendingStep step) {
        Step interval = step.getInterval();
        return step.countStartedStages() > 0
                || interval.start().equals(interval.end())
                || log.hasStage(step.getAnnouncement().step(), 0)
                || readers.hasReadTo(interval.end());
    }

    private boolean tryPrepareGraph(PendingStep step) {
        Position start = step.getInterval().start();
        if (graphs.isCurrent()
                || (start.equals(step.getInterval().end()) && graphs.findGraph().isPresent())) {
            return true;
        }
        long startNanos = scope.getElapsedNanos();
        boolean switched = step.getAnnouncement().step() == finishedStep + 1
                && graphs.trySwitchGraph(
                        Objects.requireNonNullElse(firstCatalog, catalog),
                        start,
                        finishedReplayPoints,
                        this::advanceSteps);
        firstCatalog = switched ? null : firstCatalog;
        addBusyTime(scope.getElapsedNanos() - startNanos);
        return switched;
    }

    private void startStage(PendingStep step) {
        long number = step.getAnnouncement().step();
        int stage = step.countStartedStages();
        if (!log.hasStage(number, stage)) {
            computeStage(step);
            return;
        }
        var _ = step.takeStageInputs();
        step.setReplayPoints(log.getReplayPoints(number));
        step.setOutput(new TaskGraph.StageOutput(List.of(), List.of(), 0, 0));
        scope.execute(this::advanceSteps);
    }

    private void computeStage(PendingStep step) {
        TaskGraph graph = getGraph();
        graph.setTimingClock(step.getAnnouncement().step() % STEPS_PER_TIMED_STEP == 0 ? scope : null);
        int stage = step.countStartedStages();
        if (stage == 0
                && step.getInterval().cut()
                && graphs.reviseDivision(counters.getValue(TaskMetric.COMPUTED_ROWS))) {
            step.requestRebuild();
        }
        if (stage == 0) {
            step.setWritesState(step.getAnnouncement().checkpoint() && store.isActive());
        }
        List<StageMessage> inputs = step.takeStageInputs();
        CompletableFuture<TaskGraph.StageOutput> output = stage == 0
                ? graph.startSourceStage(step.getInterval(), () -> releaseRows(step))
                : graph.startStage(stage, step.getInterval(), inputs);
        step.setComputation(output);
        released = Position.max(released, step.getInterval().end());
        scope.whenDone(output, finished -> {
            step.setOutput(finished);
            advanceSteps();
        });
        if (step.writesState()) {
            CompletableFuture<PageList> state = graph.startWritingState(stage);
            step.addState(state);
            scope.whenDone(state, _ -> {
                counters.recordMaximum(
                        TaskMetric.MAX_SNAPSHOT_MILLIS, TimeUnit.NANOSECONDS.toMillis(graph.getMaxFreezeNanos()));
                advanceSteps();
            });
        }
    }

    private List<TaskGraph.SourceRows> releaseRows(PendingStep step) {
        step.setReplayPoints(readers.advanceReplayPoints(step.getInterval().end()));
        return readers.releaseRows(step.getInterval());
    }

    private void finishStage(PendingStep step) {
        long stepNumber = step.getAnnouncement().step();
        int stage = step.countFinishedStages();
        boolean repeated = step.findComputation().isEmpty();
        TaskGraph.StageOutput computed = step.takeOutput();
        TaskGraph.StageOutput output = repeated
                ? log.takeOutput(stepNumber, stage, links.getShardCount(), receiver -> needsInput(receiver, stepNumber))
                : computed;
        exchange.getHistory().addWork(stepNumber, stage, output.busyNanos(), output.computedRowCount());
        counters.addAmount(TaskMetric.COMPUTED_ROWS, output.computedRowCount());
        addBusyTime(output.busyNanos());
        exchange.addOutput(
                stepNumber,
                stage,
                /* lastStage= */ stage + 1 == getGraph().getStageCount(),
                routeOutput(step, stage, output, repeated));
        LOGGER.debug(
                "shard={} step={} step_end={} checkpoint={} stage={} start={} end={}",
                links.getShard(),
                stepNumber,
                TimeUnit.NANOSECONDS.toMillis(step.getInterval().end().timeNanos()),
                step.getAnnouncement().checkpoint(),
                stage,
                scope.getEpochMillis() - TimeUnit.NANOSECONDS.toMillis(output.busyNanos()),
                scope.getEpochMillis());
    }

    private OutgoingMessages routeOutput(PendingStep step, int stage, TaskGraph.StageOutput output, boolean repeated) {
        long number = step.getAnnouncement().step();
        if (!repeated) {
            log.addStage(step, output.messages(), links::isLocalShard);
        }
        List<StageMessage> messages = number > resumption.getLastStep()
                ? output.messages()
                : IntStream.range(0, output.messages().size())
                        .mapToObj(receiver ->
                                needsInput(receiver, number) ? output.messages().get(receiver) : StageMessage.EMPTY)
                        .toList();
        return outputRouter.routeOutput(
                new TaskGraph.StageOutput(messages, output.chunks(), output.computedRowCount(), output.busyNanos()),
                step.getInterval().end(),
                catalog,
                repeated,
                (chunk, hasLocalWriter) -> log.addChunk(number, stage, chunk, hasLocalWriter));
    }

    private boolean needsInput(int shard, long step) {
        return step > resumption.getConsumedStep(shard);
    }

    private void addBusyTime(long nanos) {
        long countedMillis = TimeUnit.NANOSECONDS.toMillis(busyNanos);
        busyNanos += nanos;
        counters.addAmount(TaskMetric.BUSY_MILLIS, TimeUnit.NANOSECONDS.toMillis(busyNanos) - countedMillis);
    }

    private void finishStep(PendingStep step) {
        finishedStep = step.getAnnouncement().step();
        finishedReplayPoints = step.getReplayPoints();
        pendingSteps.remove(finishedStep);
        if (step.writesState()) {
            reportCheckpoint(step);
        }
        if (step.getAnnouncement().planChange()) {
            graphs.markOutdated();
        } else if (step.endsGraph()) {
            graphs.rebuildGraph();
            counters.addAmount(TaskMetric.DIVISIONS, 1);
        }
        progressListener.run();
    }

    private void reportCheckpoint(PendingStep step) {
        List<SourcePoint> replayPoints = step.getReplayPoints();
        long number = finishedStep;
        PageList state = step.takeState();
        checkpointFiles = state.listPageFiles();
        CompletableFuture<CheckpointPart.TaskFiles> upload = lastUpload.isDone()
                ? store.writeFile(number, state)
                : lastUpload.thenComposeAsync(_ -> store.writeFile(number, state), scope);
        lastUpload = upload;
        scope.whenDone(upload, files -> links.sendToRowStart(number, CheckpointPart.ofShard(replayPoints, files)));
        scope.whenDone(
                step.getOutputCommitted(), _ -> links.sendToRowStart(number, new ShardMessage.OutputCommitted()));
    }

    private TaskGraph getGraph() {
        return graphs.findGraph().orElseThrow();
    }
}

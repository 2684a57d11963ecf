package io.bullpen.dataflow.step;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.Position;
import io.bullpen.dataflow.checkpoint.CheckpointStore;
import io.bullpen.dataflow.graph.OperatorProfile;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.dataflow.graph.state.StoredState;
import io.bullpen.dataflow.host.ShardLinks;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.dataflow.protocol.CheckpointPart;
import io.bullpen.dataflow.protocol.ShardMessage;
import io.bullpen.dataflow.protocol.TaskCounters;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.source.SourceReaders;
import io.bullpen.environment.Scope;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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
    private final StageExchange exchange;
    private final Runnable progressListener;
    private final SequencedMap<Long, PendingStep> pendingSteps = new LinkedHashMap<>();
    private Catalog catalog = Catalog.EMPTY;

    private Position announcedEnd = Position.BEGINNING;

    /** This shard's share of the replay points after {@code finishedStep}. */
    private List<SourcePoint> finishedReplayPoints = List.of();

    private long finishedStep;
    private long busyNanos;

    public StepRunner(
            ShardLinks links,
            Scope scope,
            TaskCounters counters,
            SourceReaders readers,
            GraphSwitcher graphs,
            OutputRouter outputRouter,
            StageExchange exchange,
            CheckpointStore store,
            Runnable progressListener) {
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
        announcedEnd = checkpoint.position();
        finishedReplayPoints = links.isRoot() ? checkpoint.replayPoints() : List.of();
        graphs.addState(filesByTask);
    }

    public void onCatalog(Catalog newCatalog) {
        catalog = newCatalog;
        advanceSteps();
    }

    /** {@code outputCommitted} completes when the task has committed the output of the step. */
    public void onStepStart(TaskMessage.StepStart start, CompletableFuture<Void> outputCommitted) {
        pendingSteps.put(start.step(), new PendingStep(start, announcedEnd, outputCommitted));
        announcedEnd = start.end();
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
                startStage(step);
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

    private boolean tryPrepareGraph(PendingStep step) {
        Position start = step.getInterval().start();
        if (graphs.isCurrent() || start.equals(step.getInterval().end())) {
            return true;
        }
        long startNanos = scope.getElapsedNanos();
        boolean switched = step.getAnnouncement().step() == finishedStep + 1
                && graphs.trySwitchGraph(catalog, start, finishedReplayPoints, this::advanceSteps);
        addBusyTime(scope.getElapsedNanos() - startNanos);
        return switched;
    }

    private void startStage(PendingStep step) {
        TaskGraph graph = getGraph();
        graph.setTimingClock(step.getAnnouncement().step() % STEPS_PER_TIMED_STEP == 0 ? scope : null);
        int stage = step.countStartedStages();
        if (stage == 0
                && step.getInterval().cut()
                && graphs.reviseDivision(counters.getValue(TaskMetric.COMPUTED_ROWS))) {
            step.requestRebuild();
        }
        List<StageMessage> inputs = step.takeStageInputs();
        CompletableFuture<TaskGraph.StageOutput> output = stage == 0
                ? graph.startSourceStage(step.getInterval(), () -> releaseRows(step))
                : graph.startStage(stage, step.getInterval(), inputs);
        scope.whenDone(output, finished -> {
            step.setOutput(finished);
            advanceSteps();
        });
        if (step.getAnnouncement().checkpoint()) {
            CompletableFuture<Long> outputMillis = output.thenApply(_ -> scope.getElapsedMillis());
            CompletableFuture<PageList> state = graph.startWritingState(stage);
            step.addState(state);
            scope.whenDone(
                    state.thenCombine(outputMillis, (_, startMillis) -> scope.getElapsedMillis() - startMillis),
                    millis -> {
                        counters.recordMaximum(TaskMetric.MAX_SNAPSHOT_MILLIS, millis);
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
        TaskGraph.StageOutput output = step.takeOutput();
        exchange.getHistory().addWork(stepNumber, stage, output.busyNanos(), output.computedRowCount());
        counters.addAmount(TaskMetric.COMPUTED_ROWS, output.computedRowCount());
        addBusyTime(output.busyNanos());
        exchange.addOutput(
                stepNumber,
                stage,
                /* lastStage= */ stage + 1 == getGraph().getStageCount(),
                outputRouter.routeOutput(output, step.getInterval().end(), catalog));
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

    private void addBusyTime(long nanos) {
        long countedMillis = TimeUnit.NANOSECONDS.toMillis(busyNanos);
        busyNanos += nanos;
        counters.addAmount(TaskMetric.BUSY_MILLIS, TimeUnit.NANOSECONDS.toMillis(busyNanos) - countedMillis);
    }

    private void finishStep(PendingStep step) {
        finishedStep = step.getAnnouncement().step();
        finishedReplayPoints = step.getReplayPoints();
        pendingSteps.remove(finishedStep);
        if (step.getAnnouncement().checkpoint()) {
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
        scope.whenDone(
                store.writeFile(finishedStep, step.takeState()),
                files -> links.sendToRowStart(CheckpointPart.ofShard(replayPoints, files)));
        scope.whenDone(step.getOutputCommitted(), _ -> links.sendToRowStart(new ShardMessage.OutputCommitted()));
    }

    private TaskGraph getGraph() {
        return graphs.findGraph().orElseThrow();
    }
}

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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one shard's stages of announced steps as their inputs arrive, oldest step first.
 * It runs one stage per scheduler action, so that messages are handled in between.
 */
public final class StepRunner {
    private static final Logger LOGGER = LoggerFactory.getLogger(StepRunner.class);

    /** Shares no factor with the steps of a second, a minute or an hour, so that window ends are timed in proportion. */
    private static final int STEPS_PER_TIMED_STEP = 7;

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
    private boolean runScheduled;
    private long runStartNanos;

    /** The step whose next stage has yielded the thread. */
    private @Nullable PendingStep yieldedStep;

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
        scheduleRun();
    }

    /** {@code outputCommitted} completes when the task has committed the output of the step. */
    public void onStepStart(TaskMessage.StepStart start, CompletableFuture<Void> outputCommitted) {
        pendingSteps.put(start.step(), new PendingStep(start, announcedEnd, outputCommitted));
        announcedEnd = start.end();
        scheduleRun();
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
    }

    /** Takes the input of the stage after the one that this shard has last run in {@code step}, by sending shard. */
    public void onStageInput(long step, List<StageMessage> inputs) {
        Objects.requireNonNull(pendingSteps.get(step)).setStageInputs(inputs);
        scheduleRun();
    }

    private void scheduleRun() {
        if (runScheduled) {
            return;
        }
        runScheduled = true;
        scope.execute(() -> {
            runScheduled = false;
            long startMillis = scope.getElapsedMillis();
            runStartNanos = scope.getElapsedNanos();
            if (tryRunStage()) {
                counters.addAmount(TaskMetric.BUSY_MILLIS, scope.getElapsedMillis() - startMillis);
                scheduleRun();
            }
        });
    }

    private boolean tryRunStage() {
        if (yieldedStep != null) {
            finishStage(yieldedStep, getGraph().finishStage(yieldedStep.getNextStage()));
            return true;
        }
        int predecessorStage = Integer.MAX_VALUE;
        for (PendingStep step : pendingSteps.values()) {
            if (step.getAnnouncement().catalogVersion() > catalog.version() || !tryPrepareGraph(step)) {
                return false;
            }
            int stage = step.getNextStage();
            if (stage < predecessorStage && step.hasAllInputs()) {
                long startMillis = scope.getEpochMillis();
                runStage(step);
                logStage(step, stage, startMillis);
                return true;
            }
            if (step.getAnnouncement().planChange()) {
                return false;
            }
            predecessorStage = stage;
        }
        return false;
    }

    private void logStage(PendingStep step, int stage, long startMillis) {
        LOGGER.debug(
                "shard={} step={} step_end={} checkpoint={} stage={} start={} end={}",
                links.getShard(),
                step.getAnnouncement().step(),
                TimeUnit.NANOSECONDS.toMillis(step.getInterval().end().timeNanos()),
                step.getAnnouncement().checkpoint(),
                stage,
                startMillis,
                scope.getEpochMillis());
    }

    private boolean tryPrepareGraph(PendingStep step) {
        Position start = step.getInterval().start();
        if (graphs.isCurrent() || start.equals(step.getInterval().end())) {
            return true;
        }
        return step.getAnnouncement().step() == finishedStep + 1
                && graphs.trySwitchGraph(catalog, start, finishedReplayPoints, this::scheduleRun);
    }

    private void runStage(PendingStep step) {
        getGraph().setTimingClock(step.getAnnouncement().step() % STEPS_PER_TIMED_STEP == 0 ? scope : null);
        TaskGraph currentGraph = getGraph();
        int stage = step.getNextStage();
        TaskGraph.StageOutput output;
        if (stage == 0) {
            output = currentGraph.runSourceStage(step.getInterval(), readers.releaseRows(step.getInterval()));
            step.setReplayPoints(readers.advanceReplayPoints(step.getInterval().end()));
        } else {
            output = currentGraph.runStage(stage, step.getInterval(), step.getStageInputs());
        }
        finishStage(step, output);
    }

    private void finishStage(PendingStep step, TaskGraph.StageOutput output) {
        exchange.getHistory()
                .addWork(
                        step.getAnnouncement().step(),
                        step.getNextStage(),
                        scope.getElapsedNanos() - runStartNanos,
                        output.isFinished() ? output.computedRowCount() : 0);
        yieldedStep = output.isFinished() ? null : step;
        if (yieldedStep != null) {
            return;
        }
        int stage = step.getNextStage();
        counters.addAmount(TaskMetric.COMPUTED_ROWS, output.computedRowCount());
        step.finishStage();
        boolean lastStage = step.getNextStage() == getGraph().getStageCount();
        exchange.addOutput(
                step.getAnnouncement().step(),
                stage,
                lastStage,
                outputRouter.routeOutput(output, step.getInterval().end(), catalog));
        if (step.getAnnouncement().checkpoint()) {
            step.addState(writeState(stage));
        }
        if (lastStage) {
            finishStep(step);
        }
    }

    private PageList writeState(int stage) {
        long startMillis = scope.getElapsedMillis();
        PageList state = getGraph().writeState(stage, store.getChainLength());
        counters.recordMaximum(TaskMetric.MAX_SNAPSHOT_MILLIS, scope.getElapsedMillis() - startMillis);
        return state;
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
        }
        progressListener.run();
    }

    private void reportCheckpoint(PendingStep step) {
        List<SourcePoint> replayPoints = step.getReplayPoints();
        scope.whenDone(
                store.writeFile(finishedStep, step.getState()),
                files -> links.sendToRowStart(CheckpointPart.ofShard(replayPoints, files)));
        scope.whenDone(step.getOutputCommitted(), _ -> links.sendToRowStart(new ShardMessage.OutputCommitted()));
    }

    private TaskGraph getGraph() {
        return graphs.findGraph().orElseThrow();
    }
}

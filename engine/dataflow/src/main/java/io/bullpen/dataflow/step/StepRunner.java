package io.bullpen.dataflow.step;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.Position;
import io.bullpen.dataflow.checkpoint.CheckpointStore;
import io.bullpen.dataflow.graph.OperatorProfile;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.dataflow.graph.state.StoredState;
import io.bullpen.dataflow.host.TaskLinks;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.CheckpointPart;
import io.bullpen.dataflow.protocol.ShuffleMessage;
import io.bullpen.dataflow.protocol.StepHistory;
import io.bullpen.dataflow.protocol.TaskCounters;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.sink.TaskSink;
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
 * Runs the stages of announced steps as their inputs arrive, oldest step first, and hands finished steps to the sink.
 * It runs one stage per scheduler action, so that messages are handled in between.
 */
public final class StepRunner {
    private static final Logger LOGGER = LoggerFactory.getLogger(StepRunner.class);

    /** Shares no factor with the steps of a second, a minute or an hour, so that window ends are timed in proportion. */
    private static final int STEPS_PER_TIMED_STEP = 7;

    private final TaskLinks links;
    private final Scope scope;
    private final PageStore pages;
    private final TaskCounters counters;
    private final SourceReaders readers;
    private final TaskSink sink;
    private final CheckpointStore store;
    private final Runnable progressListener;
    private final OutputRouter outputRouter;
    private final GraphSwitcher graphs;
    private final Shuffle shuffle;
    private final StepHistory history;
    private final SequencedMap<Long, PendingStep> pendingSteps = new LinkedHashMap<>();
    private Catalog catalog = Catalog.EMPTY;

    private Position announcedEnd = Position.BEGINNING;

    /** This task's share of the replay points after {@code finishedStep}. */
    private List<SourcePoint> finishedReplayPoints = List.of();

    private long finishedStep;
    private long finishedStepBytes;
    private boolean runScheduled;
    private long runStartNanos;

    /** The step whose next stage has yielded the thread. */
    private @Nullable PendingStep yieldedStep;

    public StepRunner(
            TaskLinks links,
            Scope scope,
            PageStore pages,
            TaskCounters counters,
            SourceReaders readers,
            GraphSwitcher graphs,
            OutputRouter outputRouter,
            TaskSink sink,
            CheckpointStore store,
            Runnable progressListener) {
        this.links = links;
        this.scope = scope;
        this.pages = pages;
        this.counters = counters;
        this.readers = readers;
        this.sink = sink;
        this.store = store;
        this.progressListener = progressListener;
        this.graphs = graphs;
        history = new StepHistory(scope);
        this.outputRouter = outputRouter;
        shuffle = new Shuffle(links, input -> scope.execute(() -> onStageInput(input)));
    }

    /** Must precede the first step. */
    public void restoreCheckpoint(Checkpoint checkpoint, List<StoredState> filesByTask) {
        announcedEnd = checkpoint.position();
        finishedReplayPoints = links.isSequencerTask() ? checkpoint.replayPoints() : List.of();
        graphs.addState(filesByTask);
    }

    public void onCatalog(Catalog newCatalog) {
        catalog = newCatalog;
        scheduleRun();
    }

    public void onStepStart(TaskMessage.StepStart start) {
        pendingSteps.put(start.step(), new PendingStep(start, announcedEnd));
        announcedEnd = start.end();
        history.onStepStart(start);
        counters.recordMaximum(TaskMetric.MAX_PENDING_STEPS, pendingSteps.size());
        scheduleRun();
    }

    /** Any thread may call it. */
    public void onBundle(TaskMessage.Bundle bundle) {
        shuffle.onBundle(bundle);
    }

    public StepHistory getHistory() {
        return history;
    }

    public long getFinishedStep() {
        return finishedStep;
    }

    public long getFinishedStepBytes() {
        return finishedStepBytes;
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

    /** The input includes this task's own part, so its step is pending, and has just run the preceding stage. */
    private void onStageInput(TaskMessage.Bundle input) {
        PendingStep step = Objects.requireNonNull(pendingSteps.get(input.step()));
        step.addRound(input, links.getTaskCount(), pages);
        if (input.continued()) {
            sendRound(step, input.stage(), input.round() + 1);
        } else {
            scheduleRun();
        }
    }

    private void sendRound(PendingStep step, int stage, int round) {
        OutgoingMessages outgoing = step.getOutgoing();
        List<ShuffleMessage> shuffleMessages = outgoing.takeRound();
        shuffle.sendMessages(step.getAnnouncement().step(), stage, round, shuffleMessages, outgoing.hasChunks());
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
                if (stage < getGraph().getStageCount()) {
                    runStage(step);
                } else {
                    finishStep(step);
                }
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
                "task={} step={} step_end={} checkpoint={} stage={} start={} end={}",
                links.getTaskIndex(),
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
        history.addWork(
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
        step.finishStage(outputRouter.routeOutput(output, step.getInterval().end(), catalog), output.loadedBytes());
        sendRound(step, stage, 0);
        if (step.getAnnouncement().checkpoint()) {
            step.addState(writeState(stage));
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
        finishedStepBytes = step.getByteCount();
        finishedReplayPoints = step.getReplayPoints();
        pendingSteps.remove(finishedStep);
        counters.addAmount(TaskMetric.STEPS, 1);
        CompletableFuture<Void> outputCommitted =
                sink.addStep(step.getInterval().end(), step.listChunks());
        history.finishStep(finishedStep, outputCommitted);
        if (step.getAnnouncement().checkpoint()) {
            var _ = sink.requireReadPositions();
            reportCheckpoint(step, outputCommitted);
        }
        if (step.getAnnouncement().isUrgent()) {
            sink.expediteCommit();
        }
        sink.flush();
        if (step.getAnnouncement().planChange()) {
            graphs.markOutdated();
        }
        progressListener.run();
    }

    private void reportCheckpoint(PendingStep step, CompletableFuture<Void> outputCommitted) {
        int collector = links.getGrid().getRowStart(links.getTaskIndex());
        List<SourcePoint> replayPoints = step.getReplayPoints();
        scope.whenDone(
                store.writeFile(finishedStep, step.getState()),
                files -> links.sendMessage(collector, CheckpointPart.ofTask(replayPoints, files)));
        scope.whenDone(outputCommitted, _ -> links.sendMessage(collector, new TaskMessage.OutputCommitted()));
    }

    private TaskGraph getGraph() {
        return graphs.findGraph().orElseThrow();
    }
}

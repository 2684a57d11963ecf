package io.bullpen.dataflow.task;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.OperatorProfile;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.runtime.Step;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the stages of announced steps as their inputs arrive, oldest step first, and hands finished steps to the sink.
 * It runs one stage per scheduler action, so that messages are handled in between.
 */
final class StepRunner {
    private static final Logger LOGGER = LoggerFactory.getLogger(StepRunner.class);
    private final TaskContext context;
    private final SourceReader reader;
    private final TransactionalSink sink;
    private final CheckpointStore store;
    private final Runnable progressListener;
    private final OutputRouter outputRouter;
    private final GraphSwitcher graphs;
    private final InputCounter inputCounter;
    private final Deque<AnnouncedStep> announcedSteps = new ArrayDeque<>();
    private final Map<Long, PendingStep> pendingSteps = new HashMap<>();

    private Catalog catalog;

    private Position announcedEnd;
    private long finishedStep;
    private long finishedStepBytes;
    private boolean runScheduled;

    private record AnnouncedStep(TaskMessage.StepStart announcement, Step interval, PendingStep pending) {}

    StepRunner(
            TaskContext context,
            Catalog catalog,
            SourceReader reader,
            TransactionalSink sink,
            CheckpointStore store,
            Runnable progressListener) {
        this.context = context;
        this.catalog = catalog;
        this.reader = reader;
        this.sink = sink;
        this.store = store;
        this.progressListener = progressListener;
        outputRouter = new OutputRouter(context);
        graphs = new GraphSwitcher(context, store, this::scheduleRun);

        announcedEnd = context.getCheckpoint().position();
        inputCounter = new InputCounter(context);
    }

    void restoreState(List<List<ByteSlice>> filesByTask) {
        graphs.addState(filesByTask);
    }

    void onCatalog(Catalog newCatalog) {
        catalog = newCatalog;
        scheduleRun();
    }

    void onStepStart(TaskMessage.StepStart start) {
        Step interval = new Step(announcedEnd, start.end(), start.checkpoint() || start.planChange());
        announcedSteps.addLast(new AnnouncedStep(start, interval, getPendingStep(start.step())));
        announcedEnd = start.end();
        context.metrics().merge(TaskMetric.MAX_PENDING_STEPS, (long) pendingSteps.size(), Math::max);
        scheduleRun();
    }

    void onStageInput(int sender, TaskMessage.StageInput input) {
        getPendingStep(input.step()).addInput(sender, input);
        scheduleRun();
    }

    void onSinkInput(int sender, TaskMessage.SinkInput input) {
        getPendingStep(input.step()).addChunks(sender, input.chunks());
        scheduleRun();
    }

    void onSentCounts(TaskMessage.SentCounts counts) {
        inputCounter.addCounts(counts);
    }

    void onExpectedCounts(TaskMessage.ExpectedCounts counts) {
        getPendingStep(counts.step())
                .expectInputs(
                        counts.stage(), counts.countsByReceiver()[context.id().index()]);
        scheduleRun();
    }

    long getFinishedStep() {
        return finishedStep;
    }

    long getFinishedStepBytes() {
        return finishedStepBytes;
    }

    Map<String, OperatorProfile> profileQuery(int queryId) {
        return graphs.findGraph().map(graph -> graph.profileQuery(queryId)).orElse(Map.of());
    }

    long getStateBytes() {
        return graphs.findGraph().map(TaskGraph::getRetainedBytes).orElse(0L);
    }

    QueryDiagnostics sampleDiagnostics() {
        return graphs.findGraph()
                .map(graph -> QueryDiagnostics.inspectGraph(
                        graph, catalog, context.getSettings().maxQueryStateBytes()))
                .orElse(QueryDiagnostics.EMPTY);
    }

    private PendingStep getPendingStep(long step) {
        return pendingSteps.computeIfAbsent(step, _ -> new PendingStep());
    }

    private void scheduleRun() {
        if (runScheduled) {
            return;
        }
        runScheduled = true;
        context.scope().execute(() -> {
            runScheduled = false;
            long startMillis = context.scope().getElapsedMillis();
            if (tryRunStage()) {
                context.addToMetric(TaskMetric.BUSY_MILLIS, context.scope().getElapsedMillis() - startMillis);
                scheduleRun();
            }
        });
    }

    private boolean tryRunStage() {
        int predecessorStage = Integer.MAX_VALUE;
        for (AnnouncedStep step : announcedSteps) {
            if (step.announcement().catalogVersion() > catalog.version() || !tryPrepareGraph(step)) {
                return false;
            }
            int stage = step.pending().getNextStage();
            if (stage < predecessorStage
                    && step.pending().hasAllInputs(getGraph().getStageCount())) {
                long startMillis = context.scope().getEpochMillis();
                if (stage < getGraph().getStageCount()) {
                    runStage(step);
                } else {
                    finishStep(announcedSteps.removeFirst());
                }
                logStage(step, stage, startMillis);
                return true;
            }
            if (step.announcement().planChange()) {
                return false;
            }
            predecessorStage = stage;
        }
        return false;
    }

    private void logStage(AnnouncedStep step, int stage, long startMillis) {
        LOGGER.debug(
                "task={} step={} step_end={} stage={} start={} end={}",
                context.id().index(),
                step.announcement().step(),
                TimeUnit.NANOSECONDS.toMillis(step.interval().end().timeNanos()),
                stage,
                startMillis,
                context.scope().getEpochMillis());
    }

    private boolean tryPrepareGraph(AnnouncedStep step) {
        Position start = step.interval().start();
        if (graphs.isCurrent() || start.equals(step.interval().end())) {
            return true;
        }
        return step.announcement().step() == finishedStep + 1 && graphs.trySwitchGraph(catalog, start);
    }

    private void runStage(AnnouncedStep step) {
        TaskGraph currentGraph = getGraph();
        PendingStep pending = step.pending();
        int stage = pending.getNextStage();
        long number = step.announcement().step();
        TaskGraph.StageOutput output;
        if (stage == 0) {
            output = currentGraph.runSourceStage(
                    step.interval(), reader.getBuffer().releaseRows(step.interval()));
            pending.setReplayPoints(reader.advanceReplayPoints(step.interval().end()));
        } else {
            output = currentGraph.runStage(stage, step.interval(), pending.takeStageInputs(context.getTaskCount()));
        }
        context.addToMetric(TaskMetric.COMPUTED_ROWS, output.computedRowCount());
        long byteCount = PendingStep.countBytes(output.chunks());
        outputRouter.addChunks(number, step.interval().end(), output.chunks(), catalog);
        int[] sentCounts = new int[context.getTaskCount()];
        for (int receiver = 0; receiver < output.messages().size(); receiver++) {
            ByteSlice rows = output.messages().get(receiver);
            sendRows(receiver, new TaskMessage.StageInput(number, stage + 1, rows), rows.length(), sentCounts);
            byteCount += rows.length();
        }
        if (stage + 1 == currentGraph.getStageCount()) {
            outputRouter
                    .takeChunks(number)
                    .forEach((writer, chunks) -> sendRows(
                            writer,
                            new TaskMessage.SinkInput(number, chunks),
                            PendingStep.countBytes(chunks),
                            sentCounts));
        }
        inputCounter.addCounts(new TaskMessage.SentCounts(number, stage + 1, sentCounts));
        pending.finishStage(step.announcement().checkpoint() ? writeState(stage) : ByteSlice.EMPTY, byteCount);
    }

    private void sendRows(int receiver, TaskMessage message, long byteCount, int[] sentCounts) {
        if (byteCount > 0) {
            context.sendMessage(receiver, message);
            context.addToMetric(
                    TaskMetric.EXCHANGE_BYTES, receiver == context.id().index() ? 0 : byteCount);
            sentCounts[receiver]++;
        }
    }

    private ByteSlice writeState(int stage) {
        long startMillis = context.scope().getElapsedMillis();
        ByteSlice state = getGraph().writeState(stage, context.getSettings().chainLength());
        context.metrics()
                .merge(TaskMetric.MAX_SNAPSHOT_MILLIS, context.scope().getElapsedMillis() - startMillis, Math::max);
        return state;
    }

    private void finishStep(AnnouncedStep step) {
        PendingStep pending = step.pending();
        finishedStep = step.announcement().step();
        finishedStepBytes = pending.getByteCount();
        pendingSteps.remove(finishedStep);
        context.addToMetric(TaskMetric.STEPS, 1);
        CompletableFuture<Void> outputCommitted = sink.addStep(step.interval().end(), pending.listChunks());
        if (step.announcement().checkpoint()) {
            sink.requireReadPositions();
            // Recovery produces no row below a checkpoint again, so the part must wait for the output as well.
            List<SourcePoint> replayPoints = pending.getReplayPoints();
            context.scope()
                    .whenDone(
                            store.writeFile(finishedStep, pending.getState())
                                    .thenCombine(outputCommitted, (files, _) -> files),
                            files -> context.sendMessage(
                                    TaskContext.SEQUENCER_TASK, new TaskMessage.CheckpointPart(replayPoints, files)));
        }
        sink.flush();
        if (step.announcement().planChange()) {
            graphs.markOutdated();
        }
        progressListener.run();
    }

    private TaskGraph getGraph() {
        return graphs.findGraph().orElseThrow();
    }
}

package io.bullpen.dataflow.task;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.data.Position;
import io.bullpen.dataflow.checkpoint.CheckpointCollector;
import io.bullpen.dataflow.checkpoint.CheckpointStore;
import io.bullpen.dataflow.checkpoint.CheckpointTimer;
import io.bullpen.dataflow.graph.OperatorProfile;
import io.bullpen.dataflow.graph.state.StoredState;
import io.bullpen.dataflow.host.TaskHost;
import io.bullpen.dataflow.host.TaskLinks;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.CheckpointPart;
import io.bullpen.dataflow.protocol.StepTiming;
import io.bullpen.dataflow.protocol.TaskAssignment;
import io.bullpen.dataflow.protocol.TaskCounters;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.dataflow.sink.CommitSchedule;
import io.bullpen.dataflow.sink.StandbySink;
import io.bullpen.dataflow.sink.TaskSink;
import io.bullpen.dataflow.sink.TransactionalSink;
import io.bullpen.dataflow.source.SourceReader;
import io.bullpen.dataflow.source.SourceReaders;
import io.bullpen.dataflow.step.GraphSwitcher;
import io.bullpen.dataflow.step.OutputRouter;
import io.bullpen.dataflow.step.ProgressReporter;
import io.bullpen.dataflow.step.RowBudget;
import io.bullpen.dataflow.step.Sequencer;
import io.bullpen.dataflow.step.StateMonitor;
import io.bullpen.dataflow.step.StepPublisher;
import io.bullpen.dataflow.step.StepRunner;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Connects the parts of a task that has opened its writers, and reports their progress to the sequencer. */
final class RunningTask {
    /** The output that a standby holds, in steps of the largest size. A writer has up to half of that uncommitted. */
    private static final int MAX_HELD_STEPS = 8;

    private final TaskAssignment task;
    private final TaskSettings settings;
    private final TaskLinks links;
    private final Scope scope;
    private final PageStore pages;
    private final TaskCounters counters = new TaskCounters();
    private final TransactionalSink sink;
    /** Precedes {@code sink} in a task that has started as a standby. */
    private final @Nullable StandbySink standbySink;

    private final TaskSink output;
    private final CheckpointStore store;
    private final SourceReaders readers;
    private final StepRunner runner;
    private final CheckpointCollector checkpoints;
    private final @Nullable Sequencer sequencer;
    private final StepPublisher publisher;
    private final ProgressReporter reporter;
    private final StateMonitor stateMonitor;
    private long creditedStep;
    private long announcedStep;
    private int rowBudget;
    private long reservedRowBytes;

    RunningTask(
            TaskAssignment task,
            TaskHost host,
            Scope scope,
            PageStore pages,
            Catalog catalog,
            List<LogWriter> outputWriters,
            CheckpointStore store) {
        this.task = task;
        this.scope = scope;
        this.pages = pages;
        this.store = store;
        settings = host.getSettings();
        links = new TaskLinks(task.id(), task.getGeneration(), host);
        int stepIntervalMillis = settings.computeStepIntervalMillis(task.getTaskCount());
        Position start = task.getCheckpoint().position();
        sink = new TransactionalSink(
                task.id(),
                host.getNamespace(),
                scope,
                outputWriters,
                start,
                2 * settings.maxStepBytes(),
                new CommitSchedule(settings.latencyTargetMillis(), stepIntervalMillis),
                this::onProgress);
        standbySink = task.getGeneration().active()
                ? null
                : new StandbySink(sink, scope, start, MAX_HELD_STEPS * settings.maxStepBytes());
        output = standbySink == null ? sink : standbySink;
        readers = new SourceReaders(task.dataflow().listInputs().stream()
                .map(input -> new SourceReader(
                        task,
                        host,
                        scope,
                        pages.getStateStore(),
                        counters,
                        input,
                        catalog.getStream(input.table()),
                        output,
                        this::onProgress))
                .toList());
        var graphs = new GraphSwitcher(task, links.getLocation(), host.getPlanCache(), scope, pages, store, readers);
        var router = new OutputRouter(task.id().index(), task.getGeneration(), settings.maxStepBytes());
        runner =
                new StepRunner(links, scope, pages, counters, readers, graphs, router, output, store, this::onProgress);
        CheckpointTimer timer = new CheckpointTimer(scope, start);
        checkpoints = new CheckpointCollector(links, scope, store, timer);
        publisher = new StepPublisher(task, host, timer);
        sequencer = links.isSequencerTask()
                ? new Sequencer(
                        scope, task.dataflow(), settings, stepIntervalMillis, counters, timer, this::announceStep)
                : null;
        reporter = new ProgressReporter(
                links, scope, settings.computeFetchIntervalMillis(task.getTaskCount()), this::reportProgress);
        stateMonitor = new StateMonitor(settings, scope, pages);
        rowBudget = RowBudget.getInitialRows(settings);
    }

    void start(Catalog catalog, List<StoredState> stateFiles) {
        runner.restoreCheckpoint(task.getCheckpoint(), stateFiles);
        links.sendToChildren(new TaskMessage.ProgressRequest());
        if (sequencer != null) {
            sequencer.start();
            publisher.start(scope);
        }
        onCatalog(catalog);
    }

    void onCatalog(Catalog catalog) {
        sink.onCatalog(catalog);
        TaskId id = task.id();
        if (standbySink != null && standbySink.isHolding() && catalog.isActive(id.dataflowId(), id.generation())) {
            takeOver(standbySink, Objects.requireNonNull(catalog.dataflows().get(id.dataflowId())));
        }
        runner.onCatalog(catalog);
        readers.onCatalog(catalog);
        if (sequencer != null) {
            publisher.onCatalog(catalog);
            sequencer.onCatalog(catalog);
        }
        onProgress();
    }

    /** Any thread may call it. What other tasks wait for is forwarded at once, because this task may be in a long stage. */
    void deliverMessage(int sender, TaskMessage message) {
        if (message instanceof TaskMessage.Bundle) {
            onMessage(sender, message);
            return;
        }
        if (message instanceof TaskMessage.StepStart) {
            links.sendToChildren(message);
        }
        scope.execute(() -> onMessage(sender, message));
    }

    void onMessage(int sender, TaskMessage message) {
        switch (message) {
            case TaskMessage.ProgressRequest _ -> reporter.repeatReport();
            case TaskMessage.Progress progress -> reporter.onProgress(sender, progress);
            case CheckpointPart part -> checkpoints.onPart(sender, part);
            case TaskMessage.OutputCommitted _ -> checkpoints.onOutputCommitted(sender);
            case TaskMessage.Bundle bundle -> runner.onBundle(bundle);
            case TaskMessage.ActiveSteps steps -> followSteps(steps);
            // A link that failed and reconnected has lost an announcement. Its sender ends the generation.
            case TaskMessage.StepStart start when start.step() != announcedStep + 1 -> {}
            case TaskMessage.StepStart start -> {
                announcedStep = start.step();
                rowBudget = start.nextRowBudget();
                readers.onStepAnnounced(start.end());
                runner.onStepStart(start);
                onProgress();
            }
        }
    }

    long hold(long version, boolean includeReader) {
        if (includeReader) {
            readers.holdRecords(version);
        }
        return sequencer == null ? Long.MIN_VALUE : sequencer.holdSteps(version);
    }

    List<TaskStatus.PartitionStatus> samplePartitions() {
        return readers.sampleStatus();
    }

    /** Any thread may call it. */
    List<StepTiming> listSteps() {
        return runner.getHistory().listSteps();
    }

    void requestCheckpoint() {
        Objects.requireNonNull(sequencer).requestCheckpoint();
    }

    Map<String, OperatorProfile> profileQuery(int queryId) {
        return runner.profileQuery(queryId);
    }

    List<Integer> listLargestQueries() {
        return runner.listLargestQueries(stateMonitor);
    }

    TaskStatus sampleStatus() {
        runner.measureState(stateMonitor);
        Map<TaskMetric, Long> metrics = counters.copyValues();
        metrics.putAll(sink.getMetrics());
        metrics.putAll(links.getMetrics());
        metrics.put(TaskMetric.FETCH_WAIT_MILLIS, readers.getFetchWaitMillis());
        metrics.put(TaskMetric.COMMIT_WAIT_MILLIS, sink.getCommitWaitMillis());
        metrics.put(TaskMetric.BUFFERED_BYTES, readers.getBufferedBytes());
        metrics.put(TaskMetric.SPILLED_BYTES, readers.getSpilledBytes());
        metrics.put(
                TaskMetric.UNCOMMITTED_BYTES,
                sink.getUncommittedBytes() + (standbySink == null ? 0 : standbySink.getHeldBytes()));
        metrics.put(TaskMetric.STATE_BYTES, stateMonitor.getStateBytes());
        metrics.put(TaskMetric.STATE_MEMORY_BYTES, settings.getMaxResidentBytes());
        metrics.put(TaskMetric.STATE_LIMIT_BYTES, stateMonitor.measureLimitBytes());
        metrics.put(TaskMetric.RESERVED_BYTES, pages.getReservation().getReservedBytes());
        metrics.put(TaskMetric.PAGED_BYTES, pages.getDiskBytes());
        TaskId id = task.id();
        return new TaskStatus(
                id.dataflowId(),
                id.generation(),
                id.index(),
                getCommittedPosition().timeNanos(),
                readers.sampleStatus(),
                sink.getCommittedRowCounts(),
                sink.listRecentErrors(),
                metrics,
                checkpoints.getLastComplete(),
                stateMonitor.getDiagnostics(),
                standbySink == null ? null : standbySink.sampleStatus());
    }

    private void followSteps(TaskMessage.ActiveSteps steps) {
        if (standbySink != null && standbySink.isHolding()) {
            links.sendToChildren(steps);
            standbySink.onCommitted(steps.committed());
            store.discardQueryStates(steps.checkpoint());
            if (sequencer != null) {
                sequencer.followSteps(steps);
            }
            onProgress();
        }
    }

    private void takeOver(StandbySink held, DataflowEntry dataflow) {
        Generation.Recovery recovery =
                Objects.requireNonNull(dataflow.generation()).recovery();
        store.discardQueryStates(recovery.checkpoint().position());
        held.takeOver(recovery, source -> !dataflow.ownsRecord(source));
        readers.inheritPositions(recovery);
        if (sequencer != null) {
            sequencer.takeOver(recovery);
        }
    }

    private Position getCommittedPosition() {
        return Position.max(
                sink.getCommittedPosition(),
                standbySink == null ? Position.BEGINNING : standbySink.getCommittedPosition());
    }

    private void announceStep(TaskMessage.StepStart start) {
        links.announceMessage(start);
        publisher.onStepStart(start);
    }

    private void reportProgress(TaskMessage.Progress combined) {
        if (sequencer == null) {
            links.sendToParent(combined);
        } else {
            publisher.onProgress(combined);
            sequencer.onProgress(combined);
        }
    }

    private void onProgress() {
        long bufferedBytes = readers.getBufferedBytes();
        pages.getReservation().addBytes(bufferedBytes - reservedRowBytes);
        reservedRowBytes = bufferedBytes;
        Position watermark = Position.atTime(readers.getWatermarkNanos());
        Position rowLimit = readers.findLimit(rowBudget);
        if (!output.isFull()) {
            creditedStep = runner.getFinishedStep();
        }
        TaskMessage.Progress progress = new TaskMessage.Progress(
                readers.hasPartitions() ? announcedStep : Long.MAX_VALUE,
                Position.min(watermark, rowLimit),
                watermark.isAbove(rowLimit),
                creditedStep,
                (long) (runner.getFinishedStepBytes() / pages.getReservation().getAvailableFraction()),
                readers.findFirstTimeNanos(),
                getCommittedPosition(),
                standbySink != null && standbySink.isHolding());
        reporter.onProgress(task.id().index(), progress);
        readers.tryFetch();
    }
}

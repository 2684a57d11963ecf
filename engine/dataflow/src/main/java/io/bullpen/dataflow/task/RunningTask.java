package io.bullpen.dataflow.task;

import io.bullpen.catalog.Catalog;
import io.bullpen.data.Position;
import io.bullpen.dataflow.checkpoint.CheckpointCollector;
import io.bullpen.dataflow.checkpoint.CheckpointStore;
import io.bullpen.dataflow.checkpoint.CheckpointTimer;
import io.bullpen.dataflow.graph.OperatorProfile;
import io.bullpen.dataflow.graph.StoredState;
import io.bullpen.dataflow.host.TaskContext;
import io.bullpen.dataflow.protocol.CheckpointPart;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.dataflow.sink.CommitSchedule;
import io.bullpen.dataflow.sink.TransactionalSink;
import io.bullpen.dataflow.source.SourceReaders;
import io.bullpen.dataflow.step.ProgressReporter;
import io.bullpen.dataflow.step.RowBudget;
import io.bullpen.dataflow.step.Sequencer;
import io.bullpen.dataflow.step.StateMonitor;
import io.bullpen.dataflow.step.StepRunner;
import io.bullpen.environment.log.LogWriter;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Connects the parts of a task that is entitled to write, and reports their progress to the sequencer. */
final class RunningTask {
    private final TaskContext context;
    private final TransactionalSink sink;
    private final SourceReaders readers;
    private final StepRunner runner;
    private final CheckpointCollector checkpoints;
    private final @Nullable Sequencer sequencer;
    private final ProgressReporter reporter;
    private final StateMonitor stateMonitor;
    private long creditedStep;
    private long announcedStep;
    private int rowBudget;
    private long reservedRowBytes;

    RunningTask(TaskContext context, Catalog catalog, LogWriter outputWriter, CheckpointStore store) {
        this.context = context;
        Position start = context.getCheckpoint().position();
        sink = new TransactionalSink(
                context.id(),
                context.host().getNamespace(),
                context.scope(),
                outputWriter,
                start,
                2 * context.getSettings().maxStepBytes(),
                new CommitSchedule(context.getSettings().latencyTargetMillis(), context.getStepIntervalMillis()),
                this::onProgress);
        readers = new SourceReaders(context, catalog, sink, this::onProgress);
        runner = new StepRunner(context, catalog, readers, sink, store, this::onProgress);
        CheckpointTimer timer = new CheckpointTimer(context.scope(), start);
        checkpoints = new CheckpointCollector(context.links(), context.scope(), store, timer);
        sequencer = context.links().isSequencerTask()
                ? new Sequencer(
                        context.scope(),
                        context.dataflow(),
                        context.getSettings(),
                        context.getStepIntervalMillis(),
                        timer,
                        context.links()::announceMessage)
                : null;
        reporter = new ProgressReporter(
                context.links(),
                context.scope(),
                context.getStepIntervalMillis(),
                sequencer != null ? sequencer::onProgress : context.links()::sendToParent);
        stateMonitor = new StateMonitor(context.getSettings(), context.scope(), context.pages());
        rowBudget = RowBudget.getInitialRows(context.getSettings());
    }

    void start(Catalog catalog, List<StoredState> stateFiles) {
        runner.restoreState(stateFiles);
        context.links().sendToChildren(new TaskMessage.ProgressRequest());
        if (sequencer != null) {
            sequencer.start();
        }
        onCatalog(catalog);
    }

    void onCatalog(Catalog catalog) {
        sink.onCatalog(catalog);
        runner.onCatalog(catalog);
        readers.onCatalog(catalog);
        if (sequencer != null) {
            sequencer.onCatalog(catalog);
        }
        onProgress();
    }

    void onMessage(int sender, TaskMessage message) {
        switch (message) {
            case TaskMessage.ProgressRequest _ -> reporter.repeatReport();
            case TaskMessage.Progress progress -> reporter.onProgress(sender, progress);
            case CheckpointPart part -> checkpoints.onPart(sender, part);
            case TaskMessage.OutputCommitted _ -> checkpoints.onOutputCommitted(sender);
            case TaskMessage.Bundle bundle -> runner.onBundle(bundle);
            // A link that failed and reconnected has lost an announcement. Its sender ends the generation.
            case TaskMessage.StepStart start when start.step() != announcedStep + 1 -> {}
            case TaskMessage.StepStart start -> {
                context.links().sendToChildren(start);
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

    void requestCheckpoint() {
        Objects.requireNonNull(sequencer).requestCheckpoint();
    }

    Map<String, OperatorProfile> profileQuery(int queryId) {
        return runner.profileQuery(queryId);
    }

    TaskStatus sampleStatus() {
        runner.measureState(stateMonitor);
        Map<TaskMetric, Long> metrics = new EnumMap<>(context.metrics());
        metrics.putAll(sink.getMetrics());
        metrics.putAll(context.links().getMetrics());
        metrics.put(TaskMetric.FETCH_WAIT_MILLIS, readers.getFetchWaitMillis());
        metrics.put(TaskMetric.COMMIT_WAIT_MILLIS, sink.getCommitWaitMillis());
        metrics.put(TaskMetric.BUFFERED_BYTES, readers.getBufferedBytes());
        metrics.put(TaskMetric.SPILLED_BYTES, readers.getSpilledBytes());
        metrics.put(TaskMetric.UNCOMMITTED_BYTES, sink.getUncommittedBytes());
        metrics.put(TaskMetric.STATE_BYTES, stateMonitor.getStateBytes());
        metrics.put(TaskMetric.STATE_LIMIT_BYTES, stateMonitor.measureLimitBytes());
        metrics.put(TaskMetric.RESERVED_BYTES, context.pages().getReservation().getReservedBytes());
        metrics.put(TaskMetric.PAGED_BYTES, context.pages().getDiskBytes());
        TaskId id = context.id();
        return new TaskStatus(
                id.dataflowId(),
                id.generation(),
                id.index(),
                sink.getCommittedPosition().timeNanos(),
                readers.sampleStatus(),
                sink.getCommittedRowCounts(),
                sink.listRecentErrors(),
                metrics,
                checkpoints.getLastComplete(),
                stateMonitor.getDiagnostics());
    }

    private void onProgress() {
        long bufferedBytes = readers.getBufferedBytes();
        context.pages().getReservation().addBytes(bufferedBytes - reservedRowBytes);
        reservedRowBytes = bufferedBytes;
        Position watermark = Position.atTime(readers.getWatermarkNanos());
        Position rowLimit = readers.findLimit(rowBudget);
        if (!sink.isFull()) {
            creditedStep = runner.getFinishedStep();
        }
        TaskMessage.Progress progress = new TaskMessage.Progress(
                announcedStep,
                Position.min(watermark, rowLimit),
                watermark.isAbove(rowLimit),
                creditedStep,
                runner.getFinishedStepBytes(),
                readers.findFirstTimeNanos());
        reporter.onProgress(context.id().index(), progress);
        readers.tryFetch();
    }
}

package io.bullpen.dataflow.task;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.data.Position;
import io.bullpen.dataflow.checkpoint.CheckpointCollector;
import io.bullpen.dataflow.checkpoint.CheckpointStore;
import io.bullpen.dataflow.graph.GraphContext;
import io.bullpen.dataflow.graph.OperatorProfile;
import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.dataflow.graph.state.StoredState;
import io.bullpen.dataflow.host.ShardLinks;
import io.bullpen.dataflow.host.TaskHost;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.ShardAssignment;
import io.bullpen.dataflow.protocol.ShardMessage;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.dataflow.sink.ShardSink;
import io.bullpen.dataflow.source.SourceReader;
import io.bullpen.dataflow.source.SourceReaders;
import io.bullpen.dataflow.step.GraphSwitcher;
import io.bullpen.dataflow.step.OutputRouter;
import io.bullpen.dataflow.step.RowBudget;
import io.bullpen.dataflow.step.StateMonitor;
import io.bullpen.dataflow.step.StateSources;
import io.bullpen.dataflow.step.StepRunner;
import io.bullpen.dataflow.step.SuspendedGraph;
import io.bullpen.environment.Scope;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One range of key groups in a task: the readers of its source partitions, its operators, and its part in checkpoints. Only its
 * {@link ShardActor} calls it.
 */
final class Shard {
    private final ShardAssignment assignment;
    private final TaskParts task;
    private final TaskSettings settings;
    private final PageStore pages;
    private final CheckpointStore store;
    private final ShardSink sink;
    private final SourceReaders readers;
    private final StepRunner runner;
    private final CheckpointCollector checkpoints;
    private final StateMonitor stateMonitor;

    private long announcedStep;
    private int rowBudget;
    private boolean standby;
    private long reservedRowBytes;
    private @Nullable ReadProgress reported;

    Shard(
            ShardAssignment assignment,
            TaskParts task,
            Scope scope,
            GraphContext context,
            CheckpointStore store,
            Catalog catalog,
            @Nullable SuspendedGraph resumed) {
        this.assignment = assignment;
        this.task = task;
        pages = context.pages();
        this.store = store;
        TaskHost host = task.host();
        settings = host.getSettings();
        sink = new ShardSink(scope, task.scope(), task.output(), task.isOutputFull(), task.outputListener());
        ShardAssignment reading = resumed == null
                ? assignment
                : assignment.withRecovery(
                        resumed.locateReaders(assignment.getGeneration().recovery()));
        readers = new SourceReaders(assignment.dataflow().listInputs().stream()
                .map(input -> new SourceReader(
                        reading,
                        host,
                        scope,
                        pages.getStateStore(),
                        task.counters(),
                        input,
                        catalog.getStream(input.table()),
                        sink,
                        this::onReadProgress))
                .toList());
        var links = new ShardLinks(task.links(), assignment.shard(), settings.maxSingleRowTasks());

        var graphs = new GraphSwitcher(assignment, context, host.getPlanCache(), scope, store, readers);
        context.committedOutputs()
                .setPositions(assignment.getGeneration().recovery().outputs());
        var router = new OutputRouter(
                assignment.shard(),
                pages,
                task.links().getShardMap(),
                assignment.getGeneration().recovery().outputs(),
                settings.maxStepBytes(),
                context.stoppedQueries());
        runner = new StepRunner(
                links,
                scope,
                task.counters(),
                readers,
                graphs,
                router,
                task.exchange(),
                store,
                assignment.getResumption(),
                resumed,
                pages,
                this::onProgress);
        announcedStep = assignment.getResumption().startStep();
        checkpoints = new CheckpointCollector(links, scope, store, task.timer());
        stateMonitor = new StateMonitor(settings, scope, pages);
        rowBudget = RowBudget.getInitialRows(settings);
        standby = !assignment.getGeneration().active();
    }

    void restoreState(List<StoredState> stateFiles) {
        runner.restoreCheckpoint(assignment.getCheckpoint(), stateFiles);
    }

    void onCatalog(Catalog catalog) {
        runner.onCatalog(catalog);
        readers.onCatalog(catalog);
        onReadProgress();
    }

    /** {@code outputCommitted} completes when the task has committed the output of the step. No generation repeats {@code checkpointStep}. */
    void onStepStart(TaskMessage.StepStart start, CompletableFuture<Void> outputCommitted, long checkpointStep) {
        runner.discardSteps(standby ? start.step() : checkpointStep);
        announcedStep = start.step();
        rowBudget = start.nextRowBudget();
        readers.onStepAnnounced(start.end());
        runner.onStepStart(start, outputCommitted);
        onProgress();
    }

    /** Follows the end of the shard's scope. The result is empty if no generation can resume it. */
    CompletableFuture<Optional<SuspendedGraph>> suspend(Executor thread) {
        return runner.suspendGraph(thread)
                .thenApply(suspended -> suspended.map(graph -> {
                    readers.closeBuffers();
                    pages.getReservation().addBytes(-reservedRowBytes);
                    return graph;
                }));
    }

    void onStageInput(long step, List<StageMessage> inputs) {
        runner.onStageInput(step, inputs);
    }

    void onMessage(int sender, long step, ShardMessage message) {
        checkpoints.onMessage(sender, step, message);
    }

    /** Consumes no record until the catalog is newer than {@code version}, and returns the partitions that are held. */
    List<TaskStatus.PartitionStatus> holdReaders(long version) {
        readers.holdRecords(version);
        return readers.sampleStatus();
    }

    List<TaskStatus.PartitionStatus> listPartitions() {
        return readers.sampleStatus();
    }

    void tryFetch() {
        readers.tryFetch();
    }

    /** Forgets the saved queries that another generation has stored before its checkpoint at {@code checkpoint}. */
    void discardQueryStates(Position checkpoint) {
        store.discardQueryStates(checkpoint);
    }

    /** Saves the state of {@code entry}, which has failed at {@code checkpoint}, before this shard's next state file. */
    void saveFailedQuery(QueryEntry entry, Checkpoint checkpoint) {
        store.addQueryStateCopy(
                entry.query().id(),
                StateSources.locateState(entry, checkpoint),
                assignment.shard() == ShardLinks.ROOT_SHARD ? checkpoint.replayPoints() : List.of(),
                readers.collectReadPositions());
    }

    /** Continues as the active copy. The task's sink must have taken over. */
    void takeOver(Generation.Recovery recovery) {
        store.takeOver(recovery.checkpoint());
        readers.inheritPositions(recovery);
        sink.flush();
        standby = false;
    }

    Map<String, OperatorProfile> profileQuery(int queryId) {
        return runner.profileQuery(queryId);
    }

    List<Integer> listLargestQueries() {
        return runner.listLargestQueries(stateMonitor);
    }

    ShardStatus sampleStatus() {
        runner.measureState(stateMonitor);
        return new ShardStatus(
                readers.sampleStatus(),
                Map.of(
                        TaskMetric.SHARDS, 1L,
                        TaskMetric.BUFFERED_BYTES, readers.getBufferedBytes(),
                        TaskMetric.SPILLED_BYTES, readers.getSpilledBytes(),
                        TaskMetric.STATE_BYTES, stateMonitor.getStateBytes(),
                        TaskMetric.RESERVED_BYTES, pages.getReservation().getReservedBytes(),
                        TaskMetric.RESIDENT_BYTES, pages.getStateStore().getResidentBytes(),
                        TaskMetric.PAGED_BYTES, pages.getDiskBytes()),
                stateMonitor.measureLimitBytes(),
                readers.getFetchWaitMillis(),
                checkpoints.getLastComplete(),
                stateMonitor.getDiagnostics());
    }

    private void onReadProgress() {
        runner.onReadProgress();
        onProgress();
    }

    /** Tells the task how far the readers could release rows, after the side outputs that precede those. */
    private void onProgress() {
        long bufferedBytes = readers.getBufferedBytes();
        pages.getReservation().addBytes(bufferedBytes - reservedRowBytes);
        reservedRowBytes = bufferedBytes;
        Position watermark = Position.atTime(readers.getWatermarkNanos());
        Position rowLimit = readers.findLimit(rowBudget);
        var progress = new ReadProgress(
                readers.hasPartitions() ? announcedStep : Long.MAX_VALUE,
                Position.min(watermark, rowLimit),
                watermark.isAbove(rowLimit),
                readers.findFirstTimeNanos(),
                standby);
        if (!progress.equals(reported)) {
            reported = progress;
            task.scope().execute(() -> task.progressListener().accept(progress, assignment.shard()));
        }
        readers.tryFetch();
    }
}

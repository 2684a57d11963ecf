package io.bullpen.dataflow.task;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.WriterEpochs;
import io.bullpen.data.Position;
import io.bullpen.dataflow.checkpoint.CheckpointTimer;
import io.bullpen.dataflow.graph.OperatorProfile;
import io.bullpen.dataflow.host.TaskHost;
import io.bullpen.dataflow.host.TaskLinks;
import io.bullpen.dataflow.protocol.QueryDiagnostics;
import io.bullpen.dataflow.protocol.QueryStop;
import io.bullpen.dataflow.protocol.StepTiming;
import io.bullpen.dataflow.protocol.TaskAssignment;
import io.bullpen.dataflow.protocol.TaskCounters;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.dataflow.protocol.WriterStatus;
import io.bullpen.dataflow.sink.CommitSchedule;
import io.bullpen.dataflow.sink.OutputWriters;
import io.bullpen.dataflow.sink.StandbySink;
import io.bullpen.dataflow.sink.TaskSink;
import io.bullpen.dataflow.sink.TransactionalSink;
import io.bullpen.dataflow.step.ProgressReporter;
import io.bullpen.dataflow.step.Sequencer;
import io.bullpen.dataflow.step.StageExchange;
import io.bullpen.dataflow.step.StepPublisher;
import io.bullpen.dataflow.step.StepRecorder;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scope;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Connects the shards of a task that has opened its writers to its links and its sink, and reports their progress to the sequencer. */
final class RunningTask {
    /** The output that a standby holds, in steps of the largest size. A writer has up to half of that uncommitted. */
    private static final int MAX_HELD_STEPS = 8;

    private final TaskAssignment task;
    private final TaskLinks links;
    private final Scope scope;
    private final TaskCounters counters = new TaskCounters();
    private final TransactionalSink sink;
    /** Precedes {@code sink} in a task that has started as a standby. */
    private final @Nullable StandbySink standbySink;

    private final TaskSink output;
    private final StageExchange exchange;
    private final TaskParts parts;
    private final SortedMap<Integer, ShardActor> shards = new TreeMap<>();
    private final SortedMap<Integer, ReadProgress> readProgressByShard = new TreeMap<>();
    private final @Nullable Sequencer sequencer;
    private final StepPublisher publisher;
    private final StepRecorder recorder;
    private final ProgressReporter reporter;
    private final QueryStopper stopper;
    private final PerformanceMeter meter;
    private final Consumer<WriterStatus> writerListener;

    private WriterEpochs epochs = WriterEpochs.INITIAL;
    private Catalog latestCatalog = Catalog.EMPTY;
    private List<QueryStop> reportedStops = List.of();
    private long creditedStep;
    private long announcedStep;
    private volatile boolean outputFull;

    /** {@code writerOpener} takes an epoch. {@code writerListener} takes the changes for which the leader waits. */
    RunningTask(
            TaskAssignment task,
            TaskHost host,
            Scope scope,
            OutputWriters outputWriters,
            TaskShards taskShards,
            IntFunction<CompletableFuture<OutputWriters>> writerOpener,
            Consumer<WriterStatus> writerListener) {
        this.task = task;
        List<ShardActor> actors = taskShards.listActors();
        recorder = taskShards.getRecorder();
        announcedStep = task.getResumption().startStep();
        creditedStep = announcedStep;
        this.scope = scope;
        this.writerListener = writerListener;
        TaskSettings settings = host.getSettings();
        stopper = new QueryStopper(task.id(), scope, settings, taskShards.getResources());
        meter = new PerformanceMeter(scope);
        links = new TaskLinks(task.id(), task.getGeneration(), host);
        int stepIntervalMillis = settings.computeStepIntervalMillis(task.getTaskCount());
        long maxStepBytes = settings.maxStepBytes() * actors.size();
        Position start = task.getResumption().getStart();
        sink = new TransactionalSink(
                task.id(),
                host.getNamespace(),
                scope,
                host.getWorkQueue(task.id()),
                outputWriters,
                start,
                // A step and a little more. With many shards, two steps would make one writer's commits take seconds.
                maxStepBytes + settings.maxStepBytes(),
                new CommitSchedule(settings.latencyTargetMillis(), stepIntervalMillis),
                new TransactionalSink.Owner() {
                    @Override
                    public CompletableFuture<OutputWriters> openWriters(int epoch) {
                        return writerOpener.apply(epoch);
                    }

                    @Override
                    public void onCommit() {
                        onProgress();
                    }

                    @Override
                    public void onWriterChange() {
                        writerListener.accept(sampleWriterStatus());
                    }
                });
        standbySink = task.getGeneration().active()
                ? null
                : new StandbySink(sink, scope, start, MAX_HELD_STEPS * maxStepBytes);
        output = standbySink == null ? sink : standbySink;
        exchange = new StageExchange(links, scope, output, announcedStep, this::onProgress, this::onQueryStop);
        CheckpointTimer timer = new CheckpointTimer(scope, task.getCheckpoint().position());
        parts = new TaskParts(
                host,
                scope,
                links,
                counters,
                output,
                () -> outputFull,
                this::updateCredit,
                exchange,
                timer,
                this::onReadProgress);
        for (ShardActor actor : actors) {
            shards.put(actor.getIndex(), actor);
            exchange.addShard(
                    actor.getIndex(),
                    (step, inputs) -> actor.execute(shard -> shard.onStageInput(step, inputs)),
                    actor.getPages());
        }
        publisher = new StepPublisher(task, host, timer);
        sequencer = links.isSequencerTask()
                ? new Sequencer(
                        scope,
                        task.dataflow(),
                        settings,
                        stepIntervalMillis,
                        () -> counters.getValue(TaskMetric.BUSY_MILLIS) / shards.size(),
                        timer,
                        this::announceStep)
                : null;
        reporter = new ProgressReporter(
                links, scope, settings.computeFetchIntervalMillis(task.getTaskCount()), this::reportProgress);
    }

    void start(Catalog catalog) {
        shards.values().forEach(actor -> actor.start(parts, catalog));
        links.sendToChildren(new TaskMessage.ProgressRequest());
        if (sequencer != null) {
            sequencer.start();
            publisher.start(scope);
        }
        onCatalog(catalog);
    }

    void onCatalog(Catalog catalog) {
        TaskId id = task.id();
        DataflowEntry dataflow = Objects.requireNonNull(catalog.dataflows().get(id.dataflowId()));
        boolean active = catalog.isActive(id.dataflowId(), id.generation());
        latestCatalog = catalog;
        List<QueryStop> recordedStops = stopper.onCatalog(catalog);
        if (active) {
            followIsolation(catalog, Objects.requireNonNull(dataflow.generation()), recordedStops);
        }
        sink.onCatalog(catalog, epochs);
        if (active && standbySink != null && standbySink.isHolding()) {
            takeOver(standbySink, dataflow);
        }
        executeInShards(shard -> shard.onCatalog(catalog));
        if (sequencer != null) {
            publisher.onCatalog(catalog);
            sequencer.setPausedAtCuts(stopper.hasPendingStops());
            sequencer.onCatalog(catalog);
        }
        onProgress();
    }

    /** Any thread may call it. What other tasks wait for is forwarded at once, because this task's thread may be busy. */
    void deliverMessage(TaskId sender, TaskMessage message) {
        if (message instanceof TaskMessage.Bundle) {
            onMessage(sender, message);
            return;
        }
        if (message instanceof TaskMessage.StepStart) {
            links.sendToChildren(message);
        }
        scope.execute(() -> onMessage(sender, message));
    }

    void onMessage(TaskId sender, TaskMessage message) {
        switch (message) {
            case TaskMessage.ProgressRequest _ -> reporter.repeatReport();
            case TaskMessage.Progress progress -> reporter.onProgress(sender.index(), progress);
            case TaskMessage.ShardEnvelope envelope ->
                Objects.requireNonNull(shards.get(envelope.receiver()))
                        .execute(shard -> shard.onMessage(envelope.sender(), envelope.content()));
            case TaskMessage.Bundle bundle -> exchange.onBundle(bundle);
            case TaskMessage.ActiveSteps steps -> followSteps(steps);
            // A link that failed and reconnected has lost an announcement. Its sender ends the generation.
            case TaskMessage.StepStart start when start.step() != announcedStep + 1 -> {}
            case TaskMessage.StepStart start -> {
                announcedStep = start.step();
                CompletableFuture<Void> outputCommitted = exchange.openStep(start);
                stopper.onStepStart(start);
                counters.recordMaximum(TaskMetric.MAX_PENDING_STEPS, exchange.countOpenSteps());
                recorder.onStepStart(start);
                long checkpointStep = recorder.getFirstStep();
                executeInShards(shard -> shard.onStepStart(start, outputCommitted, checkpointStep));
            }
        }
    }

    /** Is {@link Sequencer#holdSteps}, or returns {@code Long.MIN_VALUE} in any other task than the sequencer's. */
    long holdSteps(long version) {
        return sequencer == null ? Long.MIN_VALUE : sequencer.holdSteps(version);
    }

    /** Holds the readers until the catalog is newer than {@code version}, and returns their partitions. */
    CompletableFuture<List<TaskStatus.PartitionStatus>> holdReaders(long version) {
        return submitToShards(shard -> shard.holdReaders(version))
                .thenApply(
                        partitions -> partitions.stream().flatMap(List::stream).toList());
    }

    /** Any thread may call it. */
    List<StepTiming> listSteps() {
        return exchange.getHistory().listSteps();
    }

    void isolateQuery(int queryId, String cause) {
        stopper.isolateQueries(List.of(queryId), cause);
    }

    void requestCheckpoint() {
        Objects.requireNonNull(sequencer).requestCheckpoint();
    }

    /** Returns the counters of a query's operators by node ID, for each shard. */
    CompletableFuture<List<Map<String, OperatorProfile>>> profileQuery(int queryId) {
        return submitToShards(shard -> shard.profileQuery(queryId));
    }

    /** Passes a status to {@code receiver} when every shard has answered. */
    void sampleStatus(Consumer<TaskStatus> receiver) {
        meter.addReading(new PerformanceMeter.Reading(
                exchange.sampleProgress(),
                outputFull,
                readProgressByShard.values().stream()
                        .mapToLong(read -> read.limit().timeNanos())
                        .min()
                        .orElse(Long.MIN_VALUE),
                sink.getWriterStatus().writtenNanos(),
                parts.host().getWorkQueue(task.id()).getBusyNanos(),
                counters.getValue(TaskMetric.ACCEPTED_RECORDS),
                shards.values().stream()
                        .mapToLong(actor ->
                                actor.getPages().getStateStore().getFile().countReads())
                        .sum()));
        scope.whenDone(submitToShards(Shard::sampleStatus), statuses -> receiver.accept(combineStatuses(statuses)));
    }

    private TaskStatus combineStatuses(List<ShardStatus> statuses) {
        Map<TaskMetric, Long> metrics = counters.copyValues();
        for (ShardStatus status : statuses) {
            status.gauges().forEach((metric, value) -> metrics.merge(metric, value, Long::sum));
            metrics.merge(TaskMetric.FETCH_WAIT_MILLIS, status.fetchWaitMillis(), Math::max);
        }
        // Shards beyond the worker's threads add no room.
        int threadCount =
                Math.min(shards.size(), parts.host().getWorkQueue(task.id()).getParallelism());
        metrics.put(
                TaskMetric.STATE_MEMORY_BYTES,
                threadCount * parts.host().getSettings().getMaxResidentBytes());
        metrics.put(
                TaskMetric.STATE_LIMIT_BYTES, threadCount * statuses.getFirst().stateLimitBytes());
        metrics.put(TaskMetric.THREADS, (long) threadCount);
        metrics.putAll(sink.getMetrics());
        metrics.putAll(links.getMetrics());
        metrics.put(
                TaskMetric.STEPS,
                exchange.getFinishedStep() - task.getResumption().startStep());
        metrics.put(TaskMetric.COMMIT_WAIT_MILLIS, sink.getCommitWaitMillis());
        metrics.put(
                TaskMetric.UNCOMMITTED_BYTES,
                sink.getUncommittedBytes() + (standbySink == null ? 0 : standbySink.getHeldBytes()));
        List<TaskStatus.PartitionStatus> partitions = statuses.stream()
                .flatMap(status -> status.partitions().stream())
                .toList();
        meter.onPartitions(partitions, latestCatalog);
        TaskId id = task.id();
        return new TaskStatus(
                id.dataflowId(),
                id.generation(),
                id.index(),
                getCommittedPosition().timeNanos(),
                partitions,
                sink.getCommittedRowCounts(),
                sink.listRecentErrors(),
                metrics,
                statuses.getFirst().lastCheckpoint(),
                QueryDiagnostics.combineShards(
                        statuses.stream().map(ShardStatus::diagnostics).toList()),
                standbySink == null ? null : standbySink.sampleStatus(),
                sampleWriterStatus(),
                meter.computePerformance(
                        parts.host().getLog().findSlowestBroker().orElse(null)));
    }

    /** The leader reads the last checkpoint when all tasks report the current epoch. */
    private WriterStatus sampleWriterStatus() {
        WriterStatus status = sink.getWriterStatus();
        if (!epochs.failures().isEmpty() && parts.timer().isCommitting()) {
            return new WriterStatus(epochs.first(), List.of(), List.of(), status.writtenNanos());
        }
        // Shards that built the graph of one cut before and after the failure would not fit each other.
        boolean isBuilding = sequencer != null && exchange.getFinishedStep() < sequencer.getLastBuildStep();
        return isBuilding || parts.timer().isCommitting() ? status.withoutStops() : status;
    }

    private void onQueryStop(String reason, int queryId) {
        stopper.receiveStop(queryId, reason).ifPresent(stop -> {
            parts.timer().setSuspended(true);
            if (sequencer != null) {
                sequencer.setPausedAtCuts(true);
            }
            sink.omitQuery(stop);
            reportStops();
        });
    }

    /** The committed time stands still until the leader has recorded the stops, so they do not wait for a heartbeat. */
    private void reportStops() {
        if (stopper.hasPendingStops()) {
            WriterStatus status = sampleWriterStatus();
            if (!status.stops().equals(reportedStops)) {
                reportedStops = status.stops();
                writerListener.accept(status);
            }
        }
    }

    /** The queries of omitted topics fail at the last checkpoint, which must stay the last until their state is copied from it. */
    private void followIsolation(Catalog catalog, Generation generation, List<QueryStop> recordedStops) {
        Set<String> failedTopics = epochs.listOmittedTopics();
        epochs = generation.writers();
        failedTopics.removeAll(epochs.listOmittedTopics());
        recordedStops.forEach(stop -> failedTopics.add(stop.topic()));
        parts.timer().setSuspended(!epochs.failures().isEmpty() || stopper.hasPendingStops());
        if (failedTopics.isEmpty()) {
            return;
        }
        Checkpoint checkpoint = generation.recovery().checkpoint();
        for (QueryEntry entry : catalog.listQueries(task.id().dataflowId())) {
            if (failedTopics.contains(entry.topic())
                    && entry.isSavedAt(checkpoint.position().timeNanos())) {
                executeInShards(shard -> shard.saveFailedQuery(entry, checkpoint));
            }
        }
        if (sequencer != null) {
            sequencer.expediteCheckpoint();
        }
    }

    private void executeInShards(Consumer<Shard> action) {
        shards.values().forEach(actor -> actor.execute(action));
    }

    private <T> CompletableFuture<List<T>> submitToShards(Function<Shard, T> action) {
        return Futures.collectAll(
                shards.values().stream().map(actor -> actor.submit(action)).toList());
    }

    private void followSteps(TaskMessage.ActiveSteps steps) {
        if (standbySink != null && standbySink.isHolding()) {
            links.sendToChildren(steps);
            standbySink.onCommitted(steps.committed());
            executeInShards(shard -> shard.discardQueryStates(steps.checkpoint()));
            if (sequencer != null) {
                sequencer.followSteps(steps);
            }
            onProgress();
        }
    }

    private void takeOver(StandbySink held, DataflowEntry dataflow) {
        Generation.Recovery recovery =
                Objects.requireNonNull(dataflow.generation()).recovery();
        held.takeOver(recovery, source -> !dataflow.ownsRecord(source));
        executeInShards(shard -> shard.takeOver(recovery));
        scope.whenDone(submitToShards(_ -> true), _ -> held.finishTakeover());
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

    private void onReadProgress(ReadProgress progress, int shard) {
        readProgressByShard.put(shard, progress);
        onProgress();
    }

    private void updateCredit() {
        boolean wasFull = outputFull;
        outputFull = output.isFull();
        if (!outputFull) {
            creditedStep = exchange.getFinishedStep();
            if (wasFull) {
                executeInShards(Shard::tryFetch);
            }
        }
    }

    private void onProgress() {
        stopper.onProgress(exchange.getFinishedStep(), counters.getValue(TaskMetric.COMPUTED_ROWS));
        reportStops();
        updateCredit();
        if (readProgressByShard.size() < shards.size()) {
            return;
        }
        ReadProgress read = readProgressByShard.values().stream()
                .reduce(ReadProgress::combine)
                .orElseThrow();
        double availableFraction =
                shards.firstEntry().getValue().getPages().getReservation().getAvailableFraction();
        reporter.onProgress(
                task.id().index(),
                new TaskMessage.Progress(
                        read.announcedStep(),
                        read.limit(),
                        read.backlogged(),
                        creditedStep,
                        (long) (exchange.getFinishedStepBytes() / availableFraction),
                        read.firstRowNanos(),
                        getCommittedPosition(),
                        read.standby()));
    }
}

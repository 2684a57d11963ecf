package io.bullpen.dataflow.task;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.GenerationState;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.WriterEpochs;
import io.bullpen.data.Position;
import io.bullpen.dataflow.checkpoint.CheckpointTimer;
import io.bullpen.dataflow.graph.OperatorProfile;
import io.bullpen.dataflow.host.TaskHost;
import io.bullpen.dataflow.host.TaskLinks;
import io.bullpen.dataflow.protocol.Announcement;
import io.bullpen.dataflow.protocol.CopyStatus;
import io.bullpen.dataflow.protocol.QueryDiagnostics;
import io.bullpen.dataflow.protocol.QueryStop;
import io.bullpen.dataflow.protocol.ShardMove;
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
import io.bullpen.dataflow.step.SequencerHost;
import io.bullpen.dataflow.step.StageExchange;
import io.bullpen.dataflow.step.StepFeed;
import io.bullpen.dataflow.step.StepRecorder;
import io.bullpen.dataflow.step.TaskInbox;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scope;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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

    private static final int STOP_REPEAT_MILLIS = 200;

    private final TaskAssignment task;
    private final TaskInbox inbox;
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
    private final SequencerHost sequencerHost;
    private final StepRecorder recorder;
    private final ShardExporter exporter;
    private final ProgressReporter reporter;
    private final QueryStopper stopper;
    private final PerformanceMeter meter;
    private final Consumer<WriterStatus> writerListener;

    private Catalog latestCatalog = Catalog.EMPTY;
    private List<QueryStop> reportedStops = List.of();
    private WriterEpochs epochs;
    private int agreedNumber;
    private long creditedStep;
    private long announcedStep;
    private volatile boolean outputFull;

    /** {@code writerOpener} takes an epoch. {@code writerListener} takes the changes for which the leader waits. */
    RunningTask(
            TaskAssignment task,
            TaskHost host,
            Scope scope,
            TaskInbox inbox,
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
        this.inbox = inbox;
        links = inbox.getLinks();
        epochs = links.startedAsReplica() ? task.getGeneration().writers() : WriterEpochs.INITIAL;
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
        exchange = new StageExchange(inbox, scope, output, announcedStep, this::onProgress, this::onQueryStop);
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
        exporter = new ShardExporter(
                task.id(), host, links, taskShards.getResources().stoppedQueries());
        for (ShardActor actor : actors) {
            shards.put(actor.getIndex(), actor);
            exchange.addShard(
                    actor.getIndex(),
                    (step, inputs) -> {
                        exporter.onInput(actor.getIndex(), step, inputs);
                        actor.execute(shard -> shard.onStageInput(step, inputs));
                    },
                    actor.getPages());
        }
        sequencerHost = new SequencerHost(
                task,
                host,
                inbox,
                scope,
                timer,
                announcer -> new Sequencer(
                        scope,
                        task.dataflow(),
                        settings,
                        stepIntervalMillis,
                        () -> counters.getValue(TaskMetric.BUSY_MILLIS) / shards.size(),
                        timer,
                        announcer));
        reporter = new ProgressReporter(
                links, scope, settings.computeFetchIntervalMillis(task.getTaskCount()), this::reportProgress);
    }

    void start(Catalog catalog) {
        shards.values().forEach(actor -> actor.start(parts, catalog));
        links.sendToChildren(new TaskMessage.ProgressRequest());
        onCatalog(catalog);
        inbox.getFeed().setListener(this::onFeedChange);
        onFeedChange();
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
        sequencerHost.setPausedAtCuts(stopper.hasPendingStops());
        sequencerHost.onCatalog(catalog);
        if (sequencerHost.findPause() != null) {
            parts.host().reportStatus();
        }
        reporter.onCopiesChanged();
        onProgress();
    }

    void onMessage(TaskId sender, TaskMessage message) {
        switch (message) {
            case TaskMessage.ProgressRequest _ -> reporter.repeatReport();
            case TaskMessage.Progress progress -> reporter.onProgress(sender, progress);
            case TaskMessage.ShardEnvelope envelope ->
                Objects.requireNonNull(shards.get(envelope.receiver()))
                        .execute(shard -> shard.onMessage(envelope.sender(), envelope.step(), envelope.content()));
            case TaskMessage.ActiveSteps steps -> followSteps(sender, steps);
            case TaskMessage.QueryStopped stop -> onQueryStop(stop.reason(), stop.queryId());
            default -> throw new IllegalArgumentException("the inbox has not taken " + message);
        }
    }

    /** Returns false while this task is about to replace the sequencer, and cannot tell the earliest time for a cut. */
    boolean canHold() {
        return !sequencerHost.isStarting();
    }

    /** Any thread may call it. */
    boolean isOutputFull() {
        return outputFull;
    }

    /** Any thread may call it. */
    CopyStatus.@Nullable CheckpointPause findPause() {
        return sequencerHost.findPause();
    }

    /** Is {@link Sequencer#holdSteps}, or returns {@code Long.MIN_VALUE} in any other task than the sequencer's. */
    long holdSteps(long version) {
        return sequencerHost
                .findSequencer()
                .map(sequencer -> sequencer.holdSteps(version))
                .orElse(Long.MIN_VALUE);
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

    void exportShards(@Nullable ShardMove move) {
        exporter.setMove(move);
    }

    void requestCheckpoint() {
        sequencerHost.findSequencer().ifPresent(Sequencer::requestCheckpoint);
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
        boolean isBuilding = sequencerHost.isStarting()
                || exchange.getFinishedStep()
                        < sequencerHost
                                .findSequencer()
                                .map(Sequencer::getLastBuildStep)
                                .orElse(0L);
        return isBuilding || parts.timer().isCommitting() ? status.withoutStops() : status;
    }

    private void onQueryStop(String reason, int queryId) {
        stopper.receiveStop(queryId, reason).ifPresent(stop -> {
            parts.timer().setSuspended(true);
            sequencerHost.setPausedAtCuts(true);
            sink.omitQuery(stop);
            reportStops();
            repeatStop(stop);
        });
    }

    /** A receiver that takes the output of this task's other copy finds no stop in that, and may not have the query in its catalog yet. */
    private void repeatStop(QueryStop stop) {
        if (links.hasAddedCopies() && stopper.isPending(stop)) {
            for (int receiver = 0; receiver < links.getTaskCount(); receiver++) {
                links.sendToCopies(receiver, new TaskMessage.QueryStopped(stop.queryId(), stop.reason()));
            }
            scope.schedule(STOP_REPEAT_MILLIS, () -> repeatStop(stop));
        }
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
        parts.timer()
                .setSuspended(!epochs.failures().isEmpty()
                        || stopper.hasPendingStops()
                        || generation.getState() instanceof GenerationState.Promoting);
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
        sequencerHost.findSequencer().ifPresent(Sequencer::expediteCheckpoint);
    }

    private void executeInShards(Consumer<Shard> action) {
        shards.values().forEach(actor -> actor.execute(action));
    }

    private <T> CompletableFuture<List<T>> submitToShards(Function<Shard, T> action) {
        return Futures.collectAll(
                shards.values().stream().map(actor -> actor.submit(action)).toList());
    }

    private void followSteps(TaskId sender, TaskMessage.ActiveSteps steps) {
        boolean replica = links.startedAsReplica();
        if (standbySink != null
                && standbySink.isHolding()
                && (!replica || inbox.getFeed().isSequencer(sender))) {
            if (replica) {
                exchange.onCommitted(steps.committed());
            } else {
                links.sendToChildren(steps);
            }
            standbySink.onCommitted(steps.committed());
            executeInShards(shard -> shard.discardQueryStates(steps.checkpoint()));
            sequencerHost.findSequencer().ifPresent(sequencer -> sequencer.followSteps(steps));
            onProgress();
        }
    }

    private void takeOver(StandbySink held, DataflowEntry dataflow) {
        Generation.Recovery recovery =
                Objects.requireNonNull(dataflow.generation()).recovery();
        held.takeOver(recovery, source -> !dataflow.ownsRecord(source));
        executeInShards(shard -> shard.takeOver(recovery));
        scope.whenDone(submitToShards(_ -> true), _ -> held.finishTakeover());
        sequencerHost.findSequencer().ifPresent(sequencer -> sequencer.takeOver(recovery));
    }

    private Position getCommittedPosition() {
        return Position.max(
                sink.getCommittedPosition(),
                standbySink == null ? Position.BEGINNING : standbySink.getCommittedPosition());
    }

    private void onFeedChange() {
        sequencerHost.onReports();
        if (inbox.getFeed().getAgreedNumber() != agreedNumber) {
            agreedNumber = inbox.getFeed().getAgreedNumber();
            reporter.repeatReport();
        }
        openSteps();
    }

    /** A copy that trails another has no more open steps than one that does not. */
    private void openSteps() {
        StepFeed feed = inbox.getFeed();
        if (announcedStep == 0 && links.startedAsReplica()) {
            // An empty step at the checkpoint has no rows, and would need the graph of the previous step.
            creditedStep = feed.skipSteps(task.getCheckpoint().position());
            inbox.discardSteps(creditedStep);
            recorder.restartAt(creditedStep, task.getCheckpoint().position());
        }
        for (Optional<Announcement> next = feed.pollStep(creditedStep + Sequencer.STEP_CREDITS);
                next.isPresent();
                next = feed.pollStep(creditedStep + Sequencer.STEP_CREDITS)) {
            TaskMessage.StepStart start = next.get().start();
            announcedStep = start.step();
            CompletableFuture<Void> outputCommitted = exchange.openStep(next.get());
            stopper.onStepStart(start);
            counters.recordMaximum(TaskMetric.MAX_PENDING_STEPS, exchange.countOpenSteps());
            recorder.onStepStart(start);
            exporter.onStepStart(start);
            long checkpointStep = recorder.getFirstStep();
            executeInShards(shard -> shard.onStepStart(start, outputCommitted, checkpointStep));
        }
    }

    private void reportProgress(TaskMessage.Progress combined) {
        if (links.isSequencerTask()) {
            sequencerHost.onProgress(combined);
        } else {
            links.sendToParent(combined);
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
            creditedStep = Math.max(creditedStep, exchange.getFinishedStep());
            if (wasFull) {
                executeInShards(Shard::tryFetch);
            }
            openSteps();
        }
    }

    private void onProgress() {
        if (exporter.isSwitchImminent()) {
            output.expediteCommit();
            output.flush();
        }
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
                task.id(),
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

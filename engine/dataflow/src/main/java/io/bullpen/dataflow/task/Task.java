package io.bullpen.dataflow.task;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Namespace;
import io.bullpen.dataflow.graph.OperatorProfile;
import io.bullpen.dataflow.host.TaskHost;
import io.bullpen.dataflow.protocol.CopyStatus;
import io.bullpen.dataflow.protocol.ShardAssignment;
import io.bullpen.dataflow.protocol.ShardMove;
import io.bullpen.dataflow.protocol.StepTiming;
import io.bullpen.dataflow.protocol.TaskAssignment;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.dataflow.protocol.WriterStatus;
import io.bullpen.dataflow.sink.OutputWriters;
import io.bullpen.dataflow.step.StepFeed;
import io.bullpen.dataflow.step.TaskInbox;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scheduler;
import io.bullpen.environment.log.LogWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's share of one generation of a dataflow. Any thread may call its methods, which only queue or forward work. A task
 * never recovers by itself: its first failure stops it, and the coordinator starts another generation, which may resume its shards.
 */
public final class Task extends ShardHolder {
    private static final int STATUS_INTERVAL_MILLIS = 200;

    private final TaskHost host;

    private final TaskInbox inbox;
    /** Events that arrived while the task was starting. */
    private final List<Consumer<RunningTask>> deferredEvents = new ArrayList<>();

    /** Changes once in a replica, when it gets its checkpoint. */
    private volatile TaskAssignment assignment;

    /** True while a replica waits for its checkpoint. */
    private boolean joining;

    private volatile @Nullable RunningTask running;
    private volatile @Nullable TaskStatus status;
    private volatile long statusMillis;

    /** {@code thread} runs only the protocol, and may be shared with other tasks. The task takes the shards that it resumes from {@code predecessors}. */
    public Task(TaskId id, DataflowEntry dataflow, TaskHost host, Scheduler thread, List<ShardHolder> predecessors) {
        super(
                thread,
                TaskShards.ofTask(new TaskAssignment(id, dataflow), predecessors),
                failure -> host.reportFailure(id, failure));
        assignment = new TaskAssignment(id, dataflow);
        this.host = host;

        inbox = new TaskInbox(assignment, host, scope);
        joining = inbox.getLinks().startedAsReplica();
    }

    public void start(Catalog catalog) {
        if (inbox.getLinks().startedAsReplica()) {
            deliverCatalog(catalog);
        } else {
            startShards(catalog, 0);
        }
    }

    /**
     * Opens the writers of {@code writerEpoch}, <em>then</em> confirms the generation. If a successor is recorded after the confirmation, its
     * fence hits these writers. In the other order, a task that pauses between the two could open its writers after
     * the fence, and commit beside its successor. A standby does the same, so a takeover finds its writers open.
     */
    private void startShards(Catalog catalog, int writerEpoch) {
        TaskId id = assignment.id();
        Namespace namespace = host.getNamespace();
        CompletableFuture<OutputWriters> outputWriters = openOutputWriters(writerEpoch);
        List<ShardAssignment> assigned = assignment.listShards();
        CompletableFuture<List<LogWriter>> stateWriters = Futures.collectAll(assigned.stream()
                .map(shard -> openWriter(namespace.getStateWriterId(id.dataflowId(), id.generation(), shard.shard())))
                .toList());
        scope.whenDone(confirmGeneration(CompletableFuture.allOf(outputWriters, stateWriters)), _ -> {
            List<CompletableFuture<Void>> attachments = IntStream.range(0, assigned.size())
                    .mapToObj(index -> shards.openActor(assigned.get(index), host, thread)
                            .attachToTask(
                                    assigned.get(index),
                                    scope,
                                    stateWriters.join().get(index)))
                    .toList();
            scope.whenDone(
                    Futures.collectAll(attachments),
                    _ -> run(
                            new RunningTask(
                                    assignment,
                                    host,
                                    scope,
                                    inbox,
                                    outputWriters.join(),
                                    shards,
                                    epoch -> confirmGeneration(openOutputWriters(epoch)),
                                    this::reportWriterStatus),
                            catalog));
        });
    }

    /** Forwards the input of the shards that {@code move} takes from this task, or stops that if it is null. */
    public void exportShards(@Nullable ShardMove move) {
        postEvent(task -> task.exportShards(move));
    }

    public void deliverMessage(TaskId sender, TaskMessage message) {
        if (!inbox.tryDeliver(sender, message)) {
            postEvent(task -> task.onMessage(sender, message));
        }
    }

    /** Delivers a catalog in which this task's generation is still active or a standby. */
    public void deliverCatalog(Catalog catalog) {
        scope.execute(() -> {
            inbox.onCatalog(catalog);
            if (joining) {
                tryStartReplica(catalog);
            } else {
                runEvent(task -> task.onCatalog(catalog));
            }
        });
    }

    /** Any thread may call it. */
    public CopyStatus sampleCopyStatus() {
        RunningTask started = running;
        StepFeed feed = inbox.getFeed();
        return new CopyStatus(
                assignment.id(),
                feed.getAgreedNumber(),
                feed.getInputStart(),
                started == null ? null : started.findPause(),
                started != null && started.isOutputFull() ? 0 : feed.measureStepAgeMillis());
    }

    private void tryStartReplica(Catalog catalog) {
        TaskId id = assignment.id();
        DataflowEntry dataflow = Objects.requireNonNull(catalog.dataflows().get(id.dataflowId()));
        Generation generation = Objects.requireNonNull(dataflow.generation());
        generation
                .replication()
                .findReplica(id.generation())
                .filter(replica -> replica.checkpoint() != null)
                .ifPresent(replica -> {
                    joining = false;
                    assignment = new TaskAssignment(id, dataflow.withGeneration(generation.viewFromReplica(replica)));
                    startShards(catalog, generation.writers().current());
                });
    }

    /**
     * Holds steps, and the reader too if {@code includeReader}, until the catalog is newer than {@code version}. Then
     * passes the earliest time at which this task allows a cut, and the partitions that it holds, to {@code acknowledge}.
     */
    public void hold(
            long version, boolean includeReader, BiConsumer<Long, List<TaskStatus.PartitionStatus>> acknowledge) {
        scope.execute(() -> {
            if (running == null) {
                // The active generation is held too, and must not wait while a standby reads its checkpoint.
                deferredEvents.add(task -> holdTask(task, version, includeReader, (_, _) -> {}));
                acknowledge.accept(Long.MIN_VALUE, List.of());
            } else if (running.canHold()) {
                holdTask(running, version, includeReader, acknowledge);
            }
        });
    }

    /** Makes the sequencer take its next checkpoint within the default interval, even if the table's is longer. */
    public void requestCheckpoint() {
        postEvent(RunningTask::requestCheckpoint);
    }

    /** Moves a query to a dataflow of its own, as if it had delayed the others. */
    public void isolateQuery(int queryId, String cause) {
        postEvent(task -> task.isolateQuery(queryId, cause));
    }

    /** Passes the counters of a query's operators, for each shard by node ID, to {@code receiver}. */
    public void profileQuery(int queryId, Consumer<List<Map<String, OperatorProfile>>> receiver) {
        postEvent(task -> scope.whenDone(task.profileQuery(queryId), receiver));
    }

    /** Returns the steps that this task has committed last. */
    public List<StepTiming> listSteps() {
        RunningTask started = running;
        return started == null ? List.of() : started.listSteps();
    }

    /** Returns a recent status, or null while the task is starting. */
    public @Nullable TaskStatus getStatus() {
        TaskStatus last = status;
        // A shard that copies state answers no sample, and its copy would seem current for all that time.
        long overdueMillis = scope.getElapsedMillis() - statusMillis - 2 * STATUS_INTERVAL_MILLIS;
        return last == null || overdueMillis <= 0 ? last : last.addStandbyLag(overdueMillis);
    }

    /** Returns the result of {@code opening}, or stops the task if its generation has been replaced by then. */
    private <T> CompletableFuture<T> confirmGeneration(CompletableFuture<T> opening) {
        return opening.thenCompose(_ -> host.readLatestCatalog())
                .thenApplyAsync(
                        latest -> {
                            TaskId id = assignment.id();
                            if (latest.findTaskCopy(id.dataflowId(), id.generation(), id.index())
                                    .isEmpty()) {
                                scope.close();
                            }
                            return opening.join();
                        },
                        scope);
    }

    private CompletableFuture<OutputWriters> openOutputWriters(int epoch) {
        TaskId id = assignment.id();
        return Futures.collectAll(
                        host
                                .getNamespace()
                                .listOutputWriterIds(id.dataflowId(), id.generation(), id.index(), epoch)
                                .stream()
                                .map(this::openWriter)
                                .toList())
                .thenApply(writers -> new OutputWriters(epoch, writers));
    }

    private void reportWriterStatus(WriterStatus writer) {
        TaskStatus last = status;
        if (last != null) {
            status = last.withWriter(writer);
            host.reportStatus();
        }
    }

    private CompletableFuture<LogWriter> openWriter(String transactionalId) {
        return scope.adoptResource(host.getLog().openWriter(transactionalId), LogWriter::close);
    }

    private void run(RunningTask task, Catalog catalog) {
        running = task;
        task.start(catalog);
        deferredEvents.forEach(event -> event.accept(task));
        deferredEvents.clear();
        updateStatus(task);
    }

    private void updateStatus(RunningTask task) {
        long dueMillis = scope.getElapsedMillis() + STATUS_INTERVAL_MILLIS;
        task.sampleStatus(sampled -> {
            statusMillis = scope.getElapsedMillis();
            status = sampled;
            scope.schedule(Math.max(0, dueMillis - scope.getElapsedMillis()), () -> updateStatus(task));
        });
    }

    private void holdTask(
            RunningTask task,
            long version,
            boolean includeReader,
            BiConsumer<Long, List<TaskStatus.PartitionStatus>> acknowledge) {
        long cutNanos = task.holdSteps(version);
        if (includeReader) {
            scope.whenDone(task.holdReaders(version), partitions -> acknowledge.accept(cutNanos, partitions));
        } else {
            acknowledge.accept(cutNanos, List.of());
        }
    }

    private void postEvent(Consumer<RunningTask> event) {
        scope.execute(() -> runEvent(event));
    }

    private void runEvent(Consumer<RunningTask> event) {
        if (running == null) {
            deferredEvents.add(event);
        } else {
            event.accept(running);
        }
    }
}

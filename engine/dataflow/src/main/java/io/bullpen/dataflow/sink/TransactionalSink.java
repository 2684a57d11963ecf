package io.bullpen.dataflow.sink;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.RowCounts;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.WriteFailure;
import io.bullpen.catalog.WriterEpochs;
import io.bullpen.catalog.WriterPosition;
import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.output.PagedChunk;
import io.bullpen.dataflow.memory.Page;
import io.bullpen.dataflow.protocol.QueryStop;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.WriterStatus;
import io.bullpen.environment.Scope;
import io.bullpen.environment.WorkQueue;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.plan.physical.StandingQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits results and side outputs, each time together with the position that they reach. What arrives until the next commit is
 * due forms one transaction. It begins only after the previous commit is acknowledged, so the records keep their order, and only
 * the last transaction can have an unknown outcome.
 *
 * <p>If a result topic refuses a transaction, the sink waits for the leader to start another of the {@link WriterEpochs}. Its new
 * writers repeat that transaction without the topic. Any other failure stops the task.
 */
public final class TransactionalSink implements TaskSink {
    private static final Logger LOGGER = LoggerFactory.getLogger(TransactionalSink.class);

    private final TaskId id;
    private final Namespace namespace;
    private final Scope scope;
    private final WorkQueue workQueue;
    private final long maxPendingBytes;
    private final CommitSchedule schedule;
    private final Owner owner;
    private final Map<Integer, Long> sideOutputOffsets = new TreeMap<>();
    private final Map<Integer, ReadPosition> readPositions = new TreeMap<>();
    private final PositionTracker positions;
    private final OutputCounter counter;

    /** The stopped queries that are omitted once the commit in flight has ended. */
    private final List<QueryStop> dueStops = new ArrayList<>();

    private final List<QueryStop> stops = new ArrayList<>();

    /** Is null from the end of one epoch until the writers of the next are open. */
    private @Nullable OutputWriters writers;

    private WriterEpochs recordedEpochs = WriterEpochs.INITIAL;
    private int epoch;
    private List<WriteFailure> refusals = List.of();
    /** Completes when no topic is omitted any more. */
    private CompletableFuture<Void> isolated = CompletableFuture.allOf();

    private Transaction next = new Transaction();
    private @Nullable CommitAttempt attempt;
    /** The time of the flush that was scheduled last. */
    private long scheduledFlushMillis = Long.MIN_VALUE;

    /** The task of a sink. */
    public interface Owner {
        /** Opens the writers of {@code epoch}, and then confirms that the task's generation is still the latest. */
        CompletableFuture<OutputWriters> openWriters(int epoch);

        void onCommit();

        /** Follows a change of the epoch or of the refusals, for which the leader waits. */
        void onWriterChange();
    }

    /** Starts at position {@code start}, and is full when more than {@code maxPendingBytes} wait for a commit to begin. */
    public TransactionalSink(
            TaskId id,
            Namespace namespace,
            Scope scope,
            WorkQueue workQueue,
            OutputWriters writers,
            Position start,
            long maxPendingBytes,
            CommitSchedule schedule,
            Owner owner) {
        this.id = id;
        this.namespace = namespace;
        this.scope = scope;
        this.workQueue = workQueue;
        this.maxPendingBytes = maxPendingBytes;
        this.writers = writers;
        epoch = writers.getEpoch();
        this.schedule = schedule;
        this.owner = owner;
        positions = new PositionTracker(start);
        counter = new OutputCounter(scope);
    }

    /** {@code epochs} are those of the task's generation in {@code catalog}. */
    public void onCatalog(Catalog catalog, WriterEpochs epochs) {
        positions.onCatalog(catalog);
        counter.retainQueries(positions.getQueryIds());
        recordedEpochs = epochs;
        dueStops.removeIf(stop -> stop.isRecordedIn(catalog));
        stops.removeIf(stop -> stop.isRecordedIn(catalog));
        Set<String> omittedTopics = epochs.listOmittedTopics();
        stops.forEach(stop -> omittedTopics.add(stop.topic()));
        positions.retainOmittedTopics(omittedTopics, catalog, id.dataflowId());
        if (dueStops.isEmpty() && !positions.hasOmittedTopics() && isolated.complete(null)) {
            owner.onCommit();
        }
        tryStartEpoch();
    }

    /** Begins no further transaction with rows of a stopped query. */
    public void omitQuery(QueryStop stop) {
        dueStops.add(stop);
        isolated = isolated.isDone() ? new CompletableFuture<>() : isolated;
        flush();
    }

    /** The future also waits until the queries of omitted topics have failed, because no checkpoint may pass their rows. */
    @Override
    public CompletableFuture<Void> addStep(Position end, List<PagedChunk> chunks) {
        positions.addStep(end, chunks);
        chunks.forEach(this::addChunk);
        next.stepCount++;
        return next.committed.thenCompose(_ -> isolated);
    }

    @Override
    public boolean tryAddResults(Position end, List<PagedChunk> chunks) {
        positions.addResults(end, chunks);
        chunks.forEach(this::addChunk);
        next.firstResultMillis = Math.min(next.firstResultMillis, scope.getElapsedMillis());
        return true;
    }

    @Override
    public void addSideOutput(SourcePoint source, RecordChunk record) {
        next.addEntry(new Transaction.Entry(record.partition(), Page.of(record.records()), null));
        sideOutputOffsets.put(source.partition(), source.offset() + 1);
    }

    @Override
    public void setReadPosition(int sourcePartition, ReadPosition readPosition) {
        readPositions.put(sourcePartition, readPosition);
    }

    @Override
    public CompletableFuture<Void> requireReadPositions() {
        next.storesReadPositions = !readPositions.isEmpty();
        return next.committed;
    }

    @Override
    public void expediteCommit() {
        next.expedited = true;
    }

    @Override
    public void flush() {
        if (attempt == null && !dueStops.isEmpty()) {
            dueStops.forEach(stop -> positions.omitTopics(Set.of(stop.topic())));
            next.discardQueries(positions::isOmitted);
            stops.addAll(dueStops);
            dueStops.clear();
        }
        if (writers == null || attempt != null || next.isEmpty()) {
            return;
        }
        long dueMillis = getDueMillis();
        long nowMillis = scope.getElapsedMillis();
        if (dueMillis <= nowMillis) {
            startCommit(writers);
        } else if (dueMillis != scheduledFlushMillis) {
            scheduledFlushMillis = dueMillis;
            scope.schedule(dueMillis - nowMillis, this::flush);
        }
    }

    /**
     * The first {@code maxPendingBytes} of the commit in flight do not count. Otherwise it would stop all tasks, and this writer,
     * which is the bottleneck, would then wait for its next rows.
     */
    @Override
    public boolean isFull() {
        return next.byteCount > maxPendingBytes || getUncommittedBytes() > 2 * maxPendingBytes;
    }

    public long getUncommittedBytes() {
        return next.byteCount + (attempt == null ? 0 : attempt.getTransaction().byteCount);
    }

    public Map<TaskMetric, Long> getMetrics() {
        return counter.getMetrics();
    }

    public Position getCommittedPosition() {
        return positions.getCommittedPosition();
    }

    public RowCounts getCommittedRowCounts() {
        return counter.getCommittedCounts();
    }

    public Map<Integer, String> listRecentErrors() {
        return counter.listRecentErrors();
    }

    public long getCommitWaitMillis() {
        return attempt == null ? 0 : scope.getElapsedMillis() - attempt.getStartMillis();
    }

    public WriterStatus getWriterStatus() {
        return new WriterStatus(
                epoch,
                refusals,
                List.copyOf(stops),
                positions.getWrittenPosition().timeNanos());
    }

    private void addChunk(PagedChunk chunk) {
        if (positions.isOmitted(chunk.queryId())) {
            chunk.records().release();
            return;
        }
        LogPartition partition = chunk.output() == StandingQuery.ERROR_OUTPUT
                ? namespace.getErrorPartition()
                : new LogPartition(positions.getTopic(chunk.queryId()), chunk.output());
        next.addEntry(new Transaction.Entry(partition, chunk.records(), chunk));
    }

    private long getDueMillis() {
        // A large transaction has amortized its fixed cost, and must not fill the sink.
        if (next.expedited
                || next.storesReadPositions
                || next.entries.isEmpty()
                || next.byteCount > maxPendingBytes / 4) {
            return Long.MIN_VALUE;
        }
        if (next.stepCount > 0) {
            return schedule.getStepDueMillis(positions.getWrittenPosition(), positions.getPosition());
        }
        return next.firstResultMillis < Long.MAX_VALUE
                ? schedule.getResultDueMillis(next.firstResultMillis)
                : schedule.getSideOutputDueMillis();
    }

    private void startCommit(OutputWriters open) {
        Transaction transaction = next;
        WriterPosition end = positions.copyPosition();
        next = new Transaction();
        if (transaction.entries.isEmpty() && !transaction.storesReadPositions) {
            // A replay of steps without rows yields no rows either, so their position need not be stored.
            finishTransaction(transaction, end);
            return;
        }
        RowCounts rowCounts = counter.countRows(transaction.listChunks());
        var progress = new PositionLog.WriterProgress(
                id.generation(),
                id.index(),
                end.position(),
                sideOutputOffsets,
                readPositions,
                rowCounts,
                open.getCurrentIndex(),
                end.resultPositions(),
                end.omittedPositions());
        var started = new CommitAttempt(transaction, open.getCurrent(), scope, workQueue, maxPendingBytes);
        attempt = started;
        scope.whenDone(
                started.writeEntries(PositionLog.encodeProgress(namespace, id.dataflowId(), progress)),
                _ -> {
                    if (!started.isAbandoned()) {
                        open.advanceTurn();
                        onCommitted(started, end, rowCounts);
                    }
                },
                failure -> onFailure(started, failure));
    }

    private void onCommitted(CommitAttempt committed, WriterPosition end, RowCounts rowCounts) {
        attempt = null;
        Transaction transaction = committed.getTransaction();
        long durationMillis = scope.getElapsedMillis() - committed.getStartMillis();
        schedule.recordDuration(durationMillis);
        // The rest of a step does not wait for another interval after its first results.
        if (transaction.stepCount > 0 || transaction.firstResultMillis == Long.MAX_VALUE) {
            schedule.startInterval(committed.getStartMillis());
        }
        counter.recordCommit(transaction, rowCounts, durationMillis, schedule.getIntervalMillis());
        LOGGER.debug(
                "task={} commit_steps={} bytes={} duration={} end={}",
                id.index(),
                transaction.stepCount,
                transaction.byteCount,
                durationMillis,
                scope.getEpochMillis());
        transaction.releasePages();
        finishTransaction(transaction, end);
    }

    private void finishTransaction(Transaction transaction, WriterPosition end) {
        positions.setCommitted(end);
        transaction.committed.complete(null);
        tryStartEpoch();
        flush();
        owner.onCommit();
    }

    private void onFailure(CommitAttempt failed, Throwable failure) {
        if (failed.isAbandoned()) {
            return;
        }
        Map<String, String> messagesByTopic =
                failure instanceof LogException refusal ? refusal.collectMessagesByTopic() : Map.of();
        if (messagesByTopic.isEmpty()
                || !messagesByTopic.keySet().stream().allMatch(positions::isResultTopic)
                || !failed.tryAbandon()) {
            scope.fail(failure);
            return;
        }
        LOGGER.warn("Paused the output of {}: {}", id, failure.getMessage());
        refusals = messagesByTopic.entrySet().stream()
                .map(refused -> new WriteFailure(refused.getKey(), refused.getValue()))
                .toList();
        withdrawAttempt(failed);
    }

    /** Ends the epoch, and puts the transaction of {@code abandoned} back before the next one. */
    private void withdrawAttempt(CommitAttempt abandoned) {
        closeWriters();
        scope.whenDone(abandoned.getCopied(), _ -> {
            attempt = null;
            abandoned.getTransaction().addTransaction(next);
            next = abandoned.getTransaction();
            tryStartEpoch();
            owner.onWriterChange();
        });
    }

    /** Enters the recorded epoch, once the outcome of the last transaction is known. */
    private void tryStartEpoch() {
        if (recordedEpochs.current() == epoch) {
            return;
        }
        if (attempt != null) {
            if (!attempt.isAbandoned() && attempt.tryAbandon()) {
                withdrawAttempt(attempt);
            }
            return;
        }
        closeWriters();
        epoch = recordedEpochs.current();
        refusals = List.of();
        positions.omitTopics(recordedEpochs.listOmittedTopics());
        next.discardQueries(positions::isOmitted);
        isolated = isolated.isDone() ? new CompletableFuture<>() : isolated;
        scope.whenDone(owner.openWriters(epoch), opened -> {
            if (opened.getEpoch() == epoch) {
                writers = opened;
                flush();
            } else {
                opened.close();
            }
        });
        owner.onWriterChange();
    }

    private void closeWriters() {
        if (writers != null) {
            writers.close();
            writers = null;
        }
    }
}

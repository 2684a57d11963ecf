package io.bullpen.dataflow.sink;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.RowCounts;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.output.PagedChunk;
import io.bullpen.dataflow.memory.Page;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.environment.Scope;
import io.bullpen.environment.WorkQueue;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.plan.physical.StandingQuery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits whole steps and side outputs, each time together with the position that they reach. What arrives until the
 * next commit is due forms one transaction.
 *
 * <p>The writers take turns, because a transactional ID can begin no transaction until the markers and the end of its last one
 * are replicated. A transaction begins only after the previous commit is acknowledged, so the records keep their order, and
 * only the last transaction can have an unknown outcome.
 */
public final class TransactionalSink implements TaskSink {
    private static final Logger LOGGER = LoggerFactory.getLogger(TransactionalSink.class);
    private final TaskId id;
    private final Namespace namespace;
    private final Scope scope;
    private final WorkQueue workQueue;
    private final long maxPendingBytes;
    private final Map<TaskMetric, Long> metrics = new EnumMap<>(TaskMetric.class);
    private final List<LogWriter> writers;
    private final CommitSchedule schedule;
    private final Runnable commitListener;
    private final Map<Integer, String> topicsByQuery = new HashMap<>();
    private final Map<Integer, Long> sideOutputOffsets = new TreeMap<>();
    private final Map<Integer, ReadPosition> readPositions = new TreeMap<>();
    private final OutputCounter counter;
    private RowCounts committedRowCounts = RowCounts.ZERO;
    private Transaction next = new Transaction();
    private Position position;
    private Position committedPosition;
    private long uncommittedBytes;
    private int writerIndex;
    private boolean committing;
    private long commitStartMillis;

    /** The time of the flush that was scheduled last. */
    private long scheduledFlushMillis = Long.MIN_VALUE;

    private record PendingChunk(LogPartition partition, Page records) {}

    private static final class Transaction {
        final Deque<PendingChunk> chunks = new ArrayDeque<>();

        final CompletableFuture<Void> committed = new CompletableFuture<>();
        long byteCount;
        long resultRowCount;
        long errorRowCount;
        int stepCount;
        boolean storesReadPositions;
        boolean expedited;
    }

    /** Starts at position {@code start}, and is full when more than {@code maxPendingBytes} wait for a commit to begin. */
    public TransactionalSink(
            TaskId id,
            Namespace namespace,
            Scope scope,
            WorkQueue workQueue,
            List<LogWriter> writers,
            Position start,
            long maxPendingBytes,
            CommitSchedule schedule,
            Runnable commitListener) {
        this.id = id;
        this.namespace = namespace;
        this.scope = scope;
        this.workQueue = workQueue;
        this.maxPendingBytes = maxPendingBytes;
        this.writers = List.copyOf(writers);
        this.schedule = schedule;
        this.commitListener = commitListener;
        counter = new OutputCounter(scope);
        position = start;
        committedPosition = position;
    }

    public void onCatalog(Catalog catalog) {
        topicsByQuery.clear();
        catalog.queries().forEach((id, entry) -> topicsByQuery.put(id, entry.topic()));
        counter.retainQueries(topicsByQuery.keySet());
    }

    @Override
    public CompletableFuture<Void> addStep(Position end, List<PagedChunk> chunks) {
        for (PagedChunk chunk : chunks) {
            counter.countChunk(chunk);
            if (chunk.output() == StandingQuery.ERROR_OUTPUT) {
                addChunk(new PendingChunk(namespace.getErrorPartition(), chunk.records()));
                next.errorRowCount += chunk.rowCount();
            } else {
                String topic = Objects.requireNonNull(topicsByQuery.get(chunk.queryId()));
                addChunk(new PendingChunk(new LogPartition(topic, chunk.output()), chunk.records()));
                next.resultRowCount += chunk.rowCount();
            }
        }
        next.stepCount++;
        position = end;
        return next.committed;
    }

    @Override
    public void addSideOutput(SourcePoint source, RecordChunk record) {
        addChunk(new PendingChunk(record.partition(), Page.of(record.records())));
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
        if (committing || (next.chunks.isEmpty() && next.stepCount == 0 && !next.storesReadPositions)) {
            return;
        }
        long dueMillis = getDueMillis();
        long nowMillis = scope.getElapsedMillis();
        if (dueMillis > nowMillis) {
            if (dueMillis != scheduledFlushMillis) {
                scheduledFlushMillis = dueMillis;
                scope.schedule(dueMillis - nowMillis, this::flush);
            }
            return;
        }
        Transaction transaction = next;
        Position end = position;
        next = new Transaction();
        if (transaction.chunks.isEmpty() && !transaction.storesReadPositions) {
            // A replay of steps without rows yields no rows either, so their position need not be stored.
            finishCommit(transaction, end);
            return;
        }
        RowCounts rowCounts = counter.copyCounts();
        PositionLog.Progress progress = new PositionLog.WriterProgress(
                id.generation(), id.index(), end, sideOutputOffsets, readPositions, rowCounts, writerIndex);
        RecordChunk progressChunk = PositionLog.encodeProgress(namespace, id.dataflowId(), progress);
        committing = true;
        commitStartMillis = scope.getElapsedMillis();
        scope.whenDone(writeChunks(transaction.chunks, progressChunk), _ -> {
            committing = false;
            writerIndex = (writerIndex + 1) % writers.size();
            committedRowCounts = rowCounts;
            addToMetric(TaskMetric.COMMITS, 1);
            long durationMillis = scope.getElapsedMillis() - commitStartMillis;
            metrics.put(TaskMetric.LAST_COMMIT_MILLIS, durationMillis);
            schedule.recordCommit(commitStartMillis, durationMillis);
            metrics.put(TaskMetric.COMMIT_INTERVAL_MILLIS, schedule.getIntervalMillis());
            LOGGER.debug(
                    "task={} commit_steps={} bytes={} duration={} end={}",
                    id.index(),
                    transaction.stepCount,
                    transaction.byteCount,
                    durationMillis,
                    scope.getEpochMillis());
            finishCommit(transaction, end);
        });
    }

    /**
     * The commit in flight does not count: a large one would stop all tasks, and this writer,
     * which is the bottleneck, would then wait for its next rows.
     */
    @Override
    public boolean isFull() {
        return next.byteCount > maxPendingBytes;
    }

    public long getUncommittedBytes() {
        return uncommittedBytes;
    }

    public Map<TaskMetric, Long> getMetrics() {
        return Collections.unmodifiableMap(metrics);
    }

    public Position getCommittedPosition() {
        return committedPosition;
    }

    public RowCounts getCommittedRowCounts() {
        return committedRowCounts;
    }

    public Map<Integer, String> listRecentErrors() {
        return counter.listRecentErrors();
    }

    public long getCommitWaitMillis() {
        return committing ? scope.getElapsedMillis() - commitStartMillis : 0;
    }

    private long getDueMillis() {
        // A large transaction has amortized its fixed cost, and must not fill the sink.
        if (next.expedited
                || next.storesReadPositions
                || next.chunks.isEmpty()
                || next.byteCount > maxPendingBytes / 4) {
            return Long.MIN_VALUE;
        }
        return next.stepCount > 0
                ? schedule.getStepDueMillis(committedPosition, position)
                : schedule.getSideOutputDueMillis();
    }

    private void addToMetric(TaskMetric metric, long amount) {
        metrics.merge(metric, amount, Long::sum);
    }

    /** Writes a large transaction in parts. The writer keeps a compressed copy of one part, whose pages are released. */
    private CompletableFuture<?> writeChunks(Deque<PendingChunk> chunks, RecordChunk progress) {
        List<RecordChunk> part = new ArrayList<>();
        List<Page> pages = new ArrayList<>();
        for (long byteCount = 0; byteCount < maxPendingBytes && !chunks.isEmpty(); ) {
            PendingChunk chunk = chunks.removeFirst();
            part.add(new RecordChunk(chunk.partition(), chunk.records().readBytes()));
            pages.add(chunk.records());
            byteCount += chunk.records().getLength();
        }
        boolean commits = chunks.isEmpty();
        if (commits) {
            part.add(progress);
        }
        LogWriter.Write write = writers.get(writerIndex).startWrite(part, commits, workQueue);
        scope.whenDone(write.copied(), _ -> pages.forEach(Page::release));
        return commits ? write.written() : write.written().thenComposeAsync(_ -> writeChunks(chunks, progress), scope);
    }

    private void addChunk(PendingChunk chunk) {
        next.chunks.add(chunk);
        next.byteCount += chunk.records().getLength();
        uncommittedBytes += chunk.records().getLength();
    }

    private void finishCommit(Transaction transaction, Position end) {
        committedPosition = end;
        uncommittedBytes -= transaction.byteCount;
        addToMetric(TaskMetric.OUTPUT_BYTES, transaction.byteCount);
        addToMetric(TaskMetric.ERROR_ROWS, transaction.errorRowCount);
        addToMetric(TaskMetric.OUTPUT_ROWS, transaction.resultRowCount);
        transaction.committed.complete(null);
        flush();
        commitListener.run();
    }
}

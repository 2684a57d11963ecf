package io.bullpen.dataflow.checkpoint;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StoredFormat;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.KeyGroups;
import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.state.StoredState;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.TaskAssignment;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.RecordChunk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes and reads state files in a dataflow's checkpoint topic. */
public final class CheckpointStore {
    /** The partitions of a checkpoint topic. Tasks beyond this number share partitions. */
    public static final int PARTITION_COUNT = 16;

    private static final int CHUNK_BYTES = 1 << 20;
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointStore.class);

    private final TaskAssignment task;
    private final TaskSettings settings;
    private final LogService log;
    private final Namespace namespace;
    private final Scope scope;
    private final PageStore pages;
    private final LogWriter writer;
    private final String topic;
    private final Deque<Checkpoint.StateFile> chain = new ArrayDeque<>();

    /** The state of each query that was suspended since the last checkpoint. */
    private final Deque<QueryState> queryStates = new ArrayDeque<>();

    /** {@code contents} is empty if the state is copied from {@code source}. */
    private record QueryState(
            int queryId,
            Position position,
            PageList contents,
            @Nullable StateSource source,
            List<SourcePoint> replayPoints,
            Map<Integer, ReadPosition> readPositions) {}

    public CheckpointStore(
            TaskAssignment task,
            TaskSettings settings,
            LogService log,
            Namespace namespace,
            Scope scope,
            PageStore pages,
            LogWriter writer) {
        this.task = task;
        this.settings = settings;
        this.log = log;
        this.namespace = namespace;
        this.scope = scope;
        this.pages = pages;
        this.writer = writer;
        topic = namespace.getCheckpointTopic(task.id().dataflowId());
    }

    /** Returns the number of consecutive state files that must suffice to restore a task. */
    public int getChainLength() {
        return settings.chainLength();
    }

    /** Stores a suspended query's state before the next state file, so that no later checkpoint is complete without it. */
    public void addQueryState(
            int queryId,
            Position position,
            PageList contents,
            List<SourcePoint> replayPoints,
            Map<Integer, ReadPosition> readPositions) {
        queryStates.add(new QueryState(queryId, position, contents, null, replayPoints, readPositions));
    }

    /** Is {@link #addQueryState} for state that stays in the files of {@code source} until then. */
    public void addQueryStateCopy(
            int queryId, StateSource source, List<SourcePoint> replayPoints, Map<Integer, ReadPosition> readPositions) {
        queryStates.add(new QueryState(
                queryId, source.checkpoint().position(), new PageList(), source, replayPoints, readPositions));
    }

    /** Forgets the state of the queries that another generation has stored, before its checkpoint at {@code checkpoint}. */
    public void discardQueryStates(Position checkpoint) {
        while (!queryStates.isEmpty()
                && checkpoint.isAbove(queryStates.element().position())) {
            queryStates.remove().contents().release();
        }
    }

    /** Stores this task's state after {@code step}, and returns the files from which that state can be restored. */
    public CompletableFuture<List<Checkpoint.StateFile>> writeFile(long step, PageList contents) {
        if (!queryStates.isEmpty()) {
            return commitQueryState(queryStates.remove()).thenComposeAsync(_ -> writeFile(step, contents), scope);
        }
        return commitFile(topic, Long.toString(step), contents)
                .thenApplyAsync(
                        file -> {
                            chain.addLast(file);
                            if (chain.size() > settings.chainLength()) {
                                chain.removeFirst();
                            }
                            return List.copyOf(chain);
                        },
                        scope);
    }

    /** Stores a list of state files, after this task's own state file is durable. */
    CompletableFuture<Checkpoint.StateFile> writeIndexFile(List<List<Checkpoint.StateFile>> taskStates) {
        return commitFile(topic, "index", PageList.of(new StateIndex(taskStates).encodeIndex()));
    }

    /** Reads the files of each task in {@code checkpoint} whose key groups overlap those of this task. */
    public CompletableFuture<List<StoredState>> readOverlappingFiles(int dataflowId, Checkpoint checkpoint) {
        int writerCount = checkpoint.countTasks();
        if (writerCount == 0) {
            return CompletableFuture.completedFuture(List.of());
        }
        String sourceTopic = namespace.getCheckpointTopic(dataflowId);
        int firstKeyGroup = KeyGroups.getFirst(task.id().index(), task.getTaskCount());
        int lastKeyGroup = KeyGroups.getFirst(task.id().index() + 1, task.getTaskCount()) - 1;
        List<StoredState> taskStates = new CopyOnWriteArrayList<>();
        return Futures.collectAll(IntStream.rangeClosed(
                        KeyGroups.getOwner(firstKeyGroup, writerCount), KeyGroups.getOwner(lastKeyGroup, writerCount))
                .mapToObj(task ->
                        CheckpointReader.readTaskState(log, scope, pages, sourceTopic, checkpoint, task, taskStates))
                .toList());
    }

    CompletableFuture<?> commitCheckpoint(Checkpoint checkpoint) {
        PositionLog.Progress progress =
                new PositionLog.CheckpointProgress(task.id().generation(), checkpoint);
        return writer.commit(
                List.of(PositionLog.encodeProgress(namespace, task.id().dataflowId(), progress)));
    }

    /** Deletes what precedes the files of a committed checkpoint. After a failure, the next checkpoint does it. */
    void deleteFilesBefore(Map<Integer, Long> firstOffsets) {
        firstOffsets.forEach((partition, offset) -> scope.whenDone(
                log.deleteRecords(new LogPartition(topic, partition), offset),
                _ -> {},
                failure -> LOGGER.warn("Cannot delete old checkpoints of {}: {}", topic, failure.getMessage())));
    }

    private CompletableFuture<?> commitQueryState(QueryState state) {
        String queryTopic = namespace.getCheckpointTopic(state.queryId());
        return state.source() == null
                ? commitFile(queryTopic, "saved", state.contents())
                        .thenComposeAsync(file -> commitSavedPart(state, file, List.of()), scope)
                : copyFiles(state.source(), queryTopic)
                        .thenComposeAsync(copies -> commitSavedPart(state, null, copies), scope);
    }

    /** Each task copies the files of consecutive writers, so the parts of all tasks list them in their original order. */
    private CompletableFuture<List<List<Checkpoint.StateFile>>> copyFiles(StateSource source, String queryTopic) {
        int writerCount = source.checkpoint().countTasks();
        List<Integer> writers = IntStream.range(0, writerCount)
                .filter(index -> (long) index * task.getTaskCount() / writerCount
                        == task.id().index())
                .boxed()
                .toList();
        int offsetsPerRead = (int) Math.ceilDiv(settings.maxStepBytes(), 2 * CHUNK_BYTES);
        return CheckpointReader.runWithReader(
                log, scope, pages, namespace.getCheckpointTopic(source.ownerId()), reader -> {
                    StateCopier copier = new StateCopier(
                            scope,
                            reader,
                            source,
                            offsetsPerRead,
                            (number, part) -> commitFile(queryTopic, "copy" + number, PageList.of(part)));
                    return copier.copyTaskStates(writers);
                });
    }

    private CompletableFuture<?> commitSavedPart(
            QueryState state, Checkpoint.@Nullable StateFile file, List<List<Checkpoint.StateFile>> copiedStates) {
        var part = new PositionLog.SavedPart(
                task.id().generation(),
                task.id().index(),
                task.getTaskCount(),
                file,
                state.replayPoints(),
                state.readPositions(),
                copiedStates);
        return writer.commit(List.of(PositionLog.encodeProgress(namespace, state.queryId(), part)));
    }

    private CompletableFuture<Checkpoint.StateFile> commitFile(String fileTopic, String suffix, PageList contents) {
        String name = task.id().generation() + "." + task.id().index() + "." + suffix;
        LogPartition partition = new LogPartition(fileTopic, task.id().index() % PARTITION_COUNT);

        long byteCount = contents.getLength();
        return commitFrom(0, partition, name, contents)
                .thenApply(offsets -> new Checkpoint.StateFile(name, partition.index(), offsets, byteCount));
    }

    /** A transaction copies its bytes twice, so a large file takes several. A page is released once it is written. */
    private CompletableFuture<OffsetRange> commitFrom(
            long offset, LogPartition partition, String name, PageList contents) {
        long endOffset = Math.min(offset + settings.maxStepBytes(), contents.getLength());
        List<RecordChunk> chunks = new ArrayList<>();
        for (long start = offset; start < endOffset; start += CHUNK_BYTES) {
            ByteSlice bytes = contents.readBytes(start, (int) Math.min(CHUNK_BYTES, endOffset - start));
            chunks.add(StoredFormat.CHECKPOINT.encodeRecords(partition, name, bytes));
        }
        contents.releaseBefore(endOffset);
        CompletableFuture<OffsetRange> head =
                writer.commit(chunks).thenApply(offsets -> Objects.requireNonNull(offsets.get(partition)));
        return endOffset == contents.getLength()
                ? head
                : head.thenComposeAsync(
                        first -> commitFrom(endOffset, partition, name, contents)
                                .thenApply(rest -> new OffsetRange(first.start(), rest.end())),
                        scope);
    }
}

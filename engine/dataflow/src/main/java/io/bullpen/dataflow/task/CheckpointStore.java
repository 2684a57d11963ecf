package io.bullpen.dataflow.task;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StoredFormat;
import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.KeyGroups;
import io.bullpen.environment.Futures;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordChunk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes and reads state files in a dataflow's checkpoint topic. */
public final class CheckpointStore {
    /** The partitions of a checkpoint topic. Tasks beyond this number share partitions. */
    public static final int PARTITION_COUNT = 16;

    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointStore.class);

    private final TaskContext context;
    private final LogWriter writer;
    private final String topic;
    private final Deque<Checkpoint.StateFile> chain = new ArrayDeque<>();

    /** Each commits the state of a query that was suspended since the last checkpoint. */
    private final Deque<Supplier<CompletableFuture<?>>> queryStateWrites = new ArrayDeque<>();

    CheckpointStore(TaskContext context, LogWriter writer) {
        this.context = context;
        this.writer = writer;
        topic = context.host().getNamespace().getCheckpointTopic(context.id().dataflowId());
    }

    /** Stores a suspended query's state before the next state file, so that no later checkpoint is complete without it. */
    void addQueryState(int queryId, List<ByteSlice> pieces, List<SourcePoint> replayPoints) {
        Namespace namespace = context.host().getNamespace();
        queryStateWrites.add(() -> commitFile(namespace.getCheckpointTopic(queryId), "saved", pieces)
                .thenComposeAsync(
                        file -> {
                            var part = new PositionLog.SavedPart(
                                    context.id().generation(),
                                    context.id().index(),
                                    context.getTaskCount(),
                                    file,
                                    replayPoints);
                            return writer.commit(List.of(PositionLog.encodeProgress(namespace, queryId, part)));
                        },
                        context.scope()));
    }

    /** Stores this task's state after {@code step}, and returns the files from which that state can be restored. */
    CompletableFuture<List<Checkpoint.StateFile>> writeFile(long step, List<ByteSlice> pieces) {
        if (!queryStateWrites.isEmpty()) {
            return queryStateWrites.remove().get().thenComposeAsync(_ -> writeFile(step, pieces), context.scope());
        }
        return commitFile(topic, Long.toString(step), pieces)
                .thenApplyAsync(
                        file -> {
                            chain.addLast(file);
                            if (chain.size() > context.getSettings().chainLength()) {
                                chain.removeFirst();
                            }
                            return List.copyOf(chain);
                        },
                        context.scope());
    }

    /** Stores a list of state files, after this task's own state file is durable. */
    CompletableFuture<Checkpoint.StateFile> writeIndexFile(List<List<Checkpoint.StateFile>> taskStates) {
        return commitFile(topic, "index", List.of(new StateIndex(taskStates).encodeIndex()));
    }

    /** Reads the files of each task in {@code checkpoint} whose key groups overlap those of this task. */
    CompletableFuture<List<List<ByteSlice>>> readOverlappingFiles(int dataflowId, Checkpoint checkpoint) {
        int writerCount = checkpoint.countTasks();
        if (writerCount == 0) {
            return CompletableFuture.completedFuture(List.of());
        }
        String sourceTopic = context.host().getNamespace().getCheckpointTopic(dataflowId);
        int firstKeyGroup = KeyGroups.getFirst(context.id().index(), context.getTaskCount());
        int lastKeyGroup = KeyGroups.getFirst(context.id().index() + 1, context.getTaskCount()) - 1;
        return Futures.collectAll(IntStream.rangeClosed(
                        KeyGroups.getOwner(firstKeyGroup, writerCount), KeyGroups.getOwner(lastKeyGroup, writerCount))
                .mapToObj(
                        task -> CheckpointReader.readTaskState(context.host().getLog(), sourceTopic, checkpoint, task))
                .toList());
    }

    CompletableFuture<?> commitCheckpoint(Checkpoint checkpoint) {
        PositionLog.Progress progress =
                new PositionLog.CheckpointProgress(context.id().generation(), checkpoint);
        return writer.commit(List.of(PositionLog.encodeProgress(
                context.host().getNamespace(), context.id().dataflowId(), progress)));
    }

    /** Deletes what precedes the files of a committed checkpoint. After a failure, the next checkpoint does it. */
    void deleteFilesBefore(Map<Integer, Long> firstOffsets) {
        firstOffsets.forEach((partition, offset) -> context.scope()
                .whenDone(
                        context.host().getLog().deleteRecords(new LogPartition(topic, partition), offset),
                        _ -> {},
                        failure ->
                                LOGGER.warn("Cannot delete old checkpoints of {}: {}", topic, failure.getMessage())));
    }

    private CompletableFuture<Checkpoint.StateFile> commitFile(
            String fileTopic, String suffix, List<ByteSlice> pieces) {
        String name = context.id().generation() + "." + context.id().index() + "." + suffix;
        LogPartition partition = new LogPartition(fileTopic, context.id().index() % PARTITION_COUNT);

        long byteCount = pieces.stream().mapToLong(ByteSlice::length).sum();
        return commitPieces(
                        partition,
                        name,
                        pieces.stream().map(ByteReader::new).collect(Collectors.toCollection(ArrayDeque::new)))
                .thenApply(offsets -> new Checkpoint.StateFile(name, partition.index(), offsets, byteCount));
    }

    /** A transaction copies its bytes twice, so a large file takes several. A piece is garbage once it is written. */
    private CompletableFuture<OffsetRange> commitPieces(LogPartition partition, String name, Deque<ByteReader> pieces) {
        List<RecordChunk> chunks = new ArrayList<>();
        long freeBytes = context.getSettings().maxStepBytes();
        while (freeBytes > 0 && !pieces.isEmpty()) {
            ByteReader piece = pieces.getFirst();
            ByteSlice bytes = piece.readBytes((int) Math.min(freeBytes, piece.getRemaining()));
            chunks.add(StoredFormat.CHECKPOINT.encodeRecords(partition, name, bytes));
            freeBytes -= bytes.length();
            if (piece.getRemaining() == 0) {
                pieces.removeFirst();
            }
        }
        CompletableFuture<OffsetRange> head =
                writer.commit(chunks).thenApply(offsets -> Objects.requireNonNull(offsets.get(partition)));
        return pieces.isEmpty()
                ? head
                : head.thenComposeAsync(
                        first -> commitPieces(partition, name, pieces)
                                .thenApply(rest -> new OffsetRange(first.start(), rest.end())),
                        context.scope());
    }
}

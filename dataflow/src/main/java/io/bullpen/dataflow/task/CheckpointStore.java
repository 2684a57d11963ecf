package io.bullpen.dataflow.task;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.Json;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.StoredFormat;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.KeyGroups;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.Futures;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.PartitionScanner;
import io.bullpen.environment.log.RecordCursor;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes and reads state files in a dataflow's checkpoint topic. */
public final class CheckpointStore {
    /** The partitions of a checkpoint topic. Tasks beyond this number share partitions. */
    public static final int PARTITION_COUNT = 16;

    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointStore.class);

    private static final Json JSON = new Json();

    private final TaskContext context;
    private final LogWriter writer;
    private final String topic;
    private final Deque<Checkpoint.StateFile> chain = new ArrayDeque<>();

    /** The contents of a {@link Checkpoint.IndexFile}. */
    private record Index(List<List<Checkpoint.StateFile>> taskStates) {}

    CheckpointStore(TaskContext context, LogWriter writer) {
        this.context = context;
        this.writer = writer;
        topic = context.host().getNamespace().getCheckpointTopic(context.id().dataflowId());
    }

    /** Stores this task's state after {@code step}, and returns the files from which that state can be restored. */
    CompletableFuture<List<Checkpoint.StateFile>> writeFile(long step, ByteSlice state) {
        return commitFile(Long.toString(step), state)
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
        return commitFile("index", JSON.encodeValue(new Index(taskStates)));
    }

    /** Reads the files of each task in {@code checkpoint} whose key groups overlap those of this task. */
    CompletableFuture<List<List<ByteSlice>>> readOverlappingFiles(int dataflowId, Checkpoint checkpoint) {
        int writerCount = checkpoint.countTasks();
        if (writerCount == 0) {
            return CompletableFuture.completedFuture(List.of());
        }
        int firstKeyGroup = KeyGroups.getFirst(context.id().index(), context.getTaskCount());
        int lastKeyGroup = KeyGroups.getFirst(context.id().index() + 1, context.getTaskCount()) - 1;
        return Futures.collectAll(IntStream.rangeClosed(
                        KeyGroups.getOwner(firstKeyGroup, writerCount), KeyGroups.getOwner(lastKeyGroup, writerCount))
                .mapToObj(task ->
                        listFiles(dataflowId, checkpoint, task).thenCompose(files -> readFiles(dataflowId, files)))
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

    private CompletableFuture<Checkpoint.StateFile> commitFile(String suffix, ByteSlice contents) {
        String name = context.id().generation() + "." + context.id().index() + "." + suffix;
        LogPartition partition = new LogPartition(topic, context.id().index() % PARTITION_COUNT);
        long byteCount = contents.length();
        return writer.commit(List.of(StoredFormat.CHECKPOINT.encodeRecords(partition, name, contents)))
                .thenApply(offsets -> new Checkpoint.StateFile(
                        name, partition.index(), Objects.requireNonNull(offsets.get(partition)), byteCount));
    }

    private CompletableFuture<List<Checkpoint.StateFile>> listFiles(int dataflowId, Checkpoint checkpoint, int task) {
        int firstTask = checkpoint.taskStates().size();
        if (task < firstTask) {
            return CompletableFuture.completedFuture(checkpoint.taskStates().get(task));
        }
        for (Checkpoint.IndexFile index : checkpoint.indexFiles()) {
            int entry = task - firstTask;
            if (entry < index.taskCount()) {
                return readFile(dataflowId, index.file())
                        .thenApply(bytes -> JSON.decodeValue(bytes, Index.class)
                                .taskStates()
                                .get(entry));
            }
            firstTask += index.taskCount();
        }
        throw new IllegalArgumentException("the checkpoint has no task " + task);
    }

    private CompletableFuture<List<ByteSlice>> readFiles(int dataflowId, List<Checkpoint.StateFile> files) {
        return Futures.collectAll(
                files.stream().map(file -> readFile(dataflowId, file)).toList());
    }

    private CompletableFuture<ByteSlice> readFile(int dataflowId, Checkpoint.StateFile file) {
        ByteWriter state = new ByteWriter(Math.toIntExact(file.byteCount()));
        LogPartition partition =
                new LogPartition(context.host().getNamespace().getCheckpointTopic(dataflowId), file.partition());
        Consumer<RecordCursor> visitor = record -> {
            ByteSlice key = record.getKey();
            if (key != null && key.decodeUtf8().equals(file.name())) {
                StoredFormat.CHECKPOINT.decodeRecord(record, state);
            }
        };
        return PartitionScanner.scanRange(
                        context.host().getLog(), Runnable::run, partition, file.offsets(), file.byteCount(), visitor)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        MissingData.translateFailure("the records of state file " + file.name(), failure)))
                .thenApply(_ -> {
                    if (state.getLength() != file.byteCount()) {
                        throw new QueryException(
                                SqlState.DATA_CORRUPTED,
                                "state file %s in %s has %d bytes, expected %d"
                                        .formatted(file.name(), partition, state.getLength(), file.byteCount()));
                    }
                    return state.toSlice();
                });
    }
}

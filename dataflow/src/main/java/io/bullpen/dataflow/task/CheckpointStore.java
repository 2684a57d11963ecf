package io.bullpen.dataflow.task;

import io.bullpen.catalog.Checkpoint;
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
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionScanner;
import io.bullpen.environment.log.RecordCursor;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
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

    CheckpointStore(TaskContext context, LogWriter writer) {
        this.context = context;
        this.writer = writer;
        topic = context.host().getNamespace().getCheckpointTopic(context.id().dataflowId());
    }

    /** Stores this task's state after {@code step}, and returns the files from which that state can be restored. */
    CompletableFuture<List<Checkpoint.StateFile>> writeFile(long step, ByteSlice state) {
        String name = context.id().generation() + "." + context.id().index() + "." + step;
        LogPartition partition = new LogPartition(topic, context.id().index() % PARTITION_COUNT);
        long byteCount = state.length();
        return writer.commit(List.of(StoredFormat.CHECKPOINT.encodeRecords(partition, name, state)))
                .thenApplyAsync(
                        offsets -> {
                            OffsetRange range = Objects.requireNonNull(offsets.get(partition));
                            chain.addLast(new Checkpoint.StateFile(name, partition.index(), range, byteCount));
                            if (chain.size() > context.getSettings().chainLength()) {
                                chain.removeFirst();
                            }
                            return List.copyOf(chain);
                        },
                        context.scope());
    }

    /** Reads the files of each task in {@code checkpoint} whose key groups overlap those of this task. */
    CompletableFuture<List<List<ByteSlice>>> readOverlappingFiles(int dataflowId, Checkpoint checkpoint) {
        List<List<Checkpoint.StateFile>> taskStates = checkpoint.taskStates();
        if (taskStates.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        int firstKeyGroup = KeyGroups.getFirst(context.id().index(), context.getTaskCount());
        int lastKeyGroup = KeyGroups.getFirst(context.id().index() + 1, context.getTaskCount()) - 1;
        return Futures.collectAll(taskStates
                .subList(
                        KeyGroups.getOwner(firstKeyGroup, taskStates.size()),
                        KeyGroups.getOwner(lastKeyGroup, taskStates.size()) + 1)
                .stream()
                .map(files -> Futures.collectAll(
                        files.stream().map(file -> readFile(dataflowId, file)).toList()))
                .toList());
    }

    CompletableFuture<?> commitCheckpoint(Checkpoint checkpoint) {
        PositionLog.Progress progress =
                new PositionLog.CheckpointProgress(context.id().generation(), checkpoint);
        return writer.commit(List.of(PositionLog.encodeProgress(
                context.host().getNamespace(), context.id().dataflowId(), progress)));
    }

    /** Deletes what precedes the files of a committed checkpoint. After a failure, the next checkpoint does it. */
    void deleteFilesBefore(Checkpoint checkpoint) {
        Map<Integer, Long> firstOffsets = new TreeMap<>();
        for (List<Checkpoint.StateFile> files : checkpoint.taskStates()) {
            firstOffsets.merge(
                    files.getFirst().partition(), files.getFirst().offsets().start(), Math::min);
        }
        firstOffsets.forEach((partition, offset) -> context.scope()
                .whenDone(
                        context.host().getLog().deleteRecords(new LogPartition(topic, partition), offset),
                        _ -> {},
                        failure ->
                                LOGGER.warn("Cannot delete old checkpoints of {}: {}", topic, failure.getMessage())));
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

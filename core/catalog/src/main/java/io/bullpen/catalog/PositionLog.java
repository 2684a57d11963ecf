package io.bullpen.catalog;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Position;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.Stored;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.RecordChunk;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The partitions in which writers commit their positions, and task 0 commits complete checkpoints. A reader waits for every open
 * transaction of a partition, so each dataflow has its own. It has one key per task and one for the checkpoint, so the keys of a
 * {@link PositionSnapshot} do not grow with the number of running queries. A saved state outlives its dataflow, and is in the shared partition.
 */
public final class PositionLog {
    private static final Json JSON = Json.forStoredData(Progress.class);

    private PositionLog() {}

    /** A record of the position topic. */
    public sealed interface Progress {
        int generation();
    }

    /**
     * The outputs that {@code task} writes are committed up to {@link #toWriterPosition}, as are these side outputs.
     *
     * @param readPositions how far {@code task} has read each of its source partitions
     * @param rowCounts the records that {@code task} has committed in this generation
     * @param writerIndex which writer of the task wrote this record
     */
    @Stored("WriterProgress")
    public record WriterProgress(
            @Stored("generation") int generation,
            @Stored("task") int task,
            @Stored("position") Position position,
            @Stored("sideOutputOffsets") Map<Integer, Long> sideOutputOffsets,
            @Stored("readPositions") Map<Integer, ReadPosition> readPositions,

            @Stored(value = "rowCounts", defaultJson = RowCounts.ZERO_JSON)
            RowCounts rowCounts,

            @Stored(value = "writerIndex", defaultJson = "0")
            int writerIndex,

            @Stored(value = "resultPositions", defaultJson = "{}")
            Map<Integer, Position> resultPositions,

            @Stored(value = "omittedPositions", defaultJson = "{}")
            Map<Integer, Position> omittedPositions)
            implements Progress {
        WriterPosition toWriterPosition() {
            return new WriterPosition(position, resultPositions, omittedPositions);
        }
    }

    /** The dataflow's last complete checkpoint. */
    @Stored("CheckpointProgress")
    public record CheckpointProgress(
            @Stored("generation") int generation,
            @Stored("checkpoint") Checkpoint checkpoint) implements Progress {}

    /**
     * One task's part of a {@link SavedState}, stored under the ID of the query.
     *
     * @param file the task's own state, or null if the state was copied
     * @param replayPoints those of the task's source partitions
     * @param readPositions how far the task had read them
     * @param copiedStates the copies of the state files of this task's share of the tasks that wrote the original
     */
    @Stored("SavedPart")
    public record SavedPart(
            @Stored("generation") int generation,
            @Stored("task") int task,
            @Stored("taskCount") int taskCount,
            @Stored("file") Checkpoint.@Nullable StateFile file,
            @Stored("replayPoints") List<SourcePoint> replayPoints,

            @Stored(value = "readPositions", defaultJson = "{}")
            Map<Integer, ReadPosition> readPositions,

            @Stored(value = "copiedStates", defaultJson = "[]")
            List<List<Checkpoint.StateFile>> copiedStates)
            implements Progress {
        List<List<Checkpoint.StateFile>> listTaskStates() {
            return file == null ? copiedStates : List.of(List.of(file));
        }
    }

    /** {@code ownerId} is that of the query for a {@link SavedPart}, and otherwise that of the dataflow. */
    public static RecordChunk encodeProgress(Namespace namespace, int ownerId, Progress progress) {
        String key = ownerId + "/"
                + switch (progress) {
                    case WriterProgress writer -> writer.task();
                    case SavedPart part -> part.task();
                    case CheckpointProgress _ -> "checkpoint";
                };
        // A snapshot keeps one record per key, and the replay points of thousands of partitions fit it only when
        // compressed.
        ByteSlice value = compressValue(JSON.encodeValue(progress));
        LogPartition partition = progress instanceof SavedPart
                ? namespace.getSharedPositionPartition()
                : namespace.getPositionPartition(ownerId);
        return StoredFormat.POSITION.encodeRecords(partition, key, value);
    }

    /** Returns the output writer of a record of the position topic, if that is a readable position of {@code dataflowId}. */
    public static Optional<String> parseWriterId(Namespace namespace, int dataflowId, ByteSlice key, ByteSlice value) {
        if (!key.decodeUtf8().matches(dataflowId + "/\\d+")) {
            return Optional.empty();
        }
        try {
            ByteWriter payload = new ByteWriter();
            StoredFormat.POSITION.decodeValue(/* offset= */ -1, value, payload);
            return JSON.decodeValue(decompressValue(payload.toSlice()), Progress.class) instanceof WriterProgress writer
                    ? Optional.of(namespace.getOutputWriterId(
                            dataflowId, writer.generation(), writer.task(), writer.writerIndex()))
                    : Optional.empty();
        } catch (QueryException _) {
            // readRecovery reports an unreadable record if it needs that one.
            return Optional.empty();
        }
    }

    /**
     * Computes where the inactive {@code generation} starts. The writers of its predecessor must have been fenced. During a promotion, it
     * is the argument of {@link DataflowChange.CompletePromotion}.
     *
     * @param queries the queries of the dataflow
     */
    public static CompletableFuture<Generation.Recovery> readRecovery(
            LogService log, Namespace namespace, int dataflowId, Generation generation, List<QueryEntry> queries) {
        Generation.Recovery inherited = generation.recovery();
        if (inherited.generationNumber() == 0) {
            return CompletableFuture.completedFuture(computeRecovery(generation, List.of(), queries));
        }
        LogPartition partition = namespace.getPositionPartition(dataflowId, inherited);
        return PositionSnapshot.readSnapshot(log, partition, inherited.positionTopicId())
                .thenApply(snapshot -> {
                    List<Progress> committed = snapshot.decodePayloads(dataflowId).stream()
                            .map(PositionLog::decodeProgress)
                            .filter(progress -> progress.generation()
                                    == (progress instanceof WriterProgress writer
                                            ? generation.getWriterNumber(writer.task())
                                            : inherited.generationNumber()))
                            .toList();
                    return computeRecovery(generation, committed, queries);
                });
    }

    /** Returns the last checkpoint that any generation of a dataflow has committed in its own position topic. */
    public static CompletableFuture<Optional<Checkpoint>> readLastCheckpoint(
            LogService log, Namespace namespace, int dataflowId) {
        return PositionSnapshot.readSnapshot(log, namespace.getPositionPartition(dataflowId))
                .thenApply(snapshot -> snapshot.decodePayloads(dataflowId).stream()
                        .flatMap(payload -> decodeProgress(payload) instanceof CheckpointProgress progress
                                ? Stream.of(progress.checkpoint())
                                : Stream.empty())
                        .findFirst());
    }

    /**
     * Returns the state of {@code suspended}. Its dataflow must have a checkpoint after its end, which the last generation
     * that wrote a part committed after all parts.
     */
    public static CompletableFuture<SavedState> readSavedState(
            LogService log, Namespace namespace, QueryEntry suspended) {
        int queryId = suspended.query().id();
        return PositionSnapshot.readSnapshot(log, namespace.getSharedPositionPartition())
                .thenApply(snapshot -> {
                    List<SavedPart> stored = snapshot.decodePayloads(queryId).stream()
                            .map(value -> (SavedPart) decodeProgress(value))
                            .sorted(Comparator.comparingInt(SavedPart::task))
                            .toList();
                    // Every generation replaces the part of task 0. Their numbers give no order, because a merge
                    // changes the
                    // dataflow.
                    List<SavedPart> parts = stored.stream()
                            .filter(part -> part.generation()
                                            == stored.getFirst().generation()
                                    && part.taskCount() == stored.getFirst().taskCount())
                            .toList();
                    if (parts.isEmpty() || parts.size() != parts.getFirst().taskCount()) {
                        throw new QueryException(
                                SqlState.DATA_CORRUPTED,
                                "the position topic lists only %d parts of the saved state of query \"%s\"; resume it with 'start' = 'latest'"
                                        .formatted(
                                                parts.size(), suspended.query().name()));
                    }
                    return new SavedState(
                            queryId,
                            new Checkpoint(
                                    Position.atTime(suspended.endNanos()),
                                    parts.stream()
                                            .flatMap(part -> part.replayPoints().stream())
                                            .toList(),
                                    parts.stream()
                                            .flatMap(part -> part.listTaskStates().stream())
                                            .toList(),
                                    List.of()),
                            parts.stream()
                                    .flatMap(part -> part.readPositions().entrySet().stream())
                                    .collect(Collectors.toMap(
                                            Map.Entry::getKey, Map.Entry::getValue, ReadPosition::max, TreeMap::new)));
                });
    }

    private static Generation.Recovery computeRecovery(
            Generation generation, List<Progress> committed, List<QueryEntry> queries) {
        Generation.Recovery inherited = generation.recovery();
        Checkpoint checkpoint = inherited.checkpoint();
        Map<Integer, Long> sideOutputOffsets = new TreeMap<>(inherited.sideOutputOffsets());
        Map<Integer, ReadPosition> readPositions = new TreeMap<>(inherited.readPositions());
        Map<Integer, WriterPosition> positionsByTask = new HashMap<>();
        Set<Integer> promotedTasks = generation.replication().listPromoted().stream()
                .map(Replication.Replica::task)
                .collect(Collectors.toSet());
        List<RowCounts> rowCounts =
                new ArrayList<>(promotedTasks.isEmpty() ? List.of(inherited.rowCounts()) : List.of());
        for (Progress progress : committed) {
            switch (progress) {
                case SavedPart _ -> {}
                case CheckpointProgress complete -> checkpoint = complete.checkpoint();
                case WriterProgress writer -> {
                    positionsByTask.put(writer.task(), writer.toWriterPosition());
                    if (promotedTasks.isEmpty() || promotedTasks.contains(writer.task())) {
                        rowCounts.add(writer.rowCounts());
                    }
                    writer.sideOutputOffsets()
                            .forEach((partition, offset) -> sideOutputOffsets.merge(partition, offset, Math::max));
                    writer.readPositions()
                            .forEach((partition, read) -> readPositions.merge(partition, read, ReadPosition::max));
                }
            }
        }
        OutputPositions inheritedPositions = inherited.outputs();
        Position start = checkpoint.position();
        ShardMap shards = generation.createShardMap();
        OutputPositions outputs = OutputPositions.collectPositions(
                queries.stream().map(QueryEntry::query).toList(), (query, output) -> {
                    int writer = inherited.positionTopicId() == null
                            ? query.getFormat3WriterShard(output, shards.getShardCount())
                            : query.getWriterShard(output, shards.getShardCount());
                    int task = shards.getShardCount() == 0 ? 0 : shards.getTask(writer);
                    // A writer that failed during its replay is behind the position that it inherited.
                    Position position = Position.max(
                            inheritedPositions.getPosition(query.id(), output),
                            positionsByTask
                                    .getOrDefault(task, WriterPosition.of(Position.BEGINNING))
                                    .getPosition(query.id(), output));
                    return Position.max(position, start);
                });
        Set<Integer> queryIds =
                queries.stream().map(entry -> entry.query().id()).collect(Collectors.toSet());
        return new Generation.Recovery(
                generation.number(),
                checkpoint,
                outputs,
                sideOutputOffsets,
                readPositions,
                RowCounts.sumCounts(rowCounts, queryIds::contains),
                inherited.positionTopicId(),
                /* resumption= */ null);
    }

    static Progress decodeProgress(ByteSlice payload) {
        return JSON.decodeValue(decompressValue(payload), Progress.class);
    }

    private static ByteSlice compressValue(ByteSlice value) {
        return filterBytes(value, DeflaterInputStream::new);
    }

    private static ByteSlice decompressValue(ByteSlice value) {
        return filterBytes(value, InflaterInputStream::new);
    }

    private static ByteSlice filterBytes(ByteSlice value, UnaryOperator<InputStream> filter) {
        try (InputStream stream =
                filter.apply(new ByteArrayInputStream(value.array(), value.offset(), value.length()))) {
            return ByteSlice.of(stream.readAllBytes());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}

package io.bullpen.dataflow.protocol;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.SourcePoint;
import java.util.List;
import java.util.stream.Stream;

/**
 * Reports that the state of consecutive shards at the open checkpoint is durable.
 *
 * @param serializedBytes the size of the state files that they wrote for this checkpoint
 * @param pageBytes the size of the new page files
 */
public record CheckpointPart(
        List<SourcePoint> replayPoints,
        List<List<Checkpoint.StateFile>> taskStates,
        List<Checkpoint.IndexFile> indexFiles,
        long serializedBytes,
        long pageBytes)
        implements ShardMessage {
    /** The state files from which one shard can be restored, oldest first, and the size of its new page files. */
    public record TaskFiles(List<Checkpoint.StateFile> files, long pageBytes) {}

    public static CheckpointPart ofShard(List<SourcePoint> replayPoints, TaskFiles task) {
        return new CheckpointPart(
                replayPoints,
                List.of(task.files()),
                List.of(),
                task.files().getLast().byteCount(),
                task.pageBytes());
    }

    /** Adds the part of the shards that follow these. */
    public CheckpointPart combine(CheckpointPart next) {

        return new CheckpointPart(
                concatenateLists(replayPoints, next.replayPoints),
                concatenateLists(taskStates, next.taskStates),
                concatenateLists(indexFiles, next.indexFiles),
                serializedBytes + next.serializedBytes,
                pageBytes + next.pageBytes);
    }

    /** Replaces {@code taskStates} by {@code file}, which lists them . */
    public CheckpointPart withIndexFile(Checkpoint.StateFile file) {
        var indexFile = new Checkpoint.IndexFile(taskStates.size(), file);
        return new CheckpointPart(replayPoints, List.of(), List.of(indexFile), serializedBytes, pageBytes);
    }

    private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}

package io.bullpen.dataflow.protocol;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.SourcePoint;
import java.util.List;
import java.util.stream.Stream;

/**
 * Reports that the state of consecutive shards at the open checkpoint is durable.
 *
 * @param uploadedBytes the size of the files that they wrote for it
 * @param supersededBytes the part of their previous upload that it no longer needs
 */
public record CheckpointPart(
        List<SourcePoint> replayPoints,
        List<List<Checkpoint.StateFile>> taskStates,
        List<Checkpoint.IndexFile> indexFiles,
        long uploadedBytes,
        long supersededBytes)
        implements ShardMessage {
    /** The state file of one shard, and its part of the two sizes. */
    public record TaskFiles(Checkpoint.StateFile file, long uploadedBytes, long supersededBytes) {}

    public static CheckpointPart ofShard(List<SourcePoint> replayPoints, TaskFiles task) {
        return new CheckpointPart(
                replayPoints, List.of(List.of(task.file())), List.of(), task.uploadedBytes(), task.supersededBytes());
    }

    /** Adds the part of the shards that follow these. */
    public CheckpointPart combine(CheckpointPart next) {

        return new CheckpointPart(
                concatenateLists(replayPoints, next.replayPoints),
                concatenateLists(taskStates, next.taskStates),
                concatenateLists(indexFiles, next.indexFiles),
                uploadedBytes + next.uploadedBytes,
                supersededBytes + next.supersededBytes);
    }

    /** Replaces {@code taskStates} by {@code file}, which lists them . */
    public CheckpointPart withIndexFile(Checkpoint.StateFile file) {
        var indexFile = new Checkpoint.IndexFile(taskStates.size(), file);
        return new CheckpointPart(replayPoints, List.of(), List.of(indexFile), uploadedBytes, supersededBytes);
    }

    private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}

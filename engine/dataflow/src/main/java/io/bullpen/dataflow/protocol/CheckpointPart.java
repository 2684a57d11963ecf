package io.bullpen.dataflow.protocol;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.SourcePoint;
import java.util.List;
import java.util.stream.Stream;

/**
 * Reports that the state of consecutive shards at the open checkpoint is durable.
 *
 * @param changedBytes the state files and changed records that they wrote, which a longer interval would write less often
 * @param appendedBytes the size of the other new page files
 */
public record CheckpointPart(
        List<SourcePoint> replayPoints,
        List<List<Checkpoint.StateFile>> taskStates,
        List<Checkpoint.IndexFile> indexFiles,
        long changedBytes,
        long appendedBytes)
        implements ShardMessage {
    /** The state file of one shard, and the sizes of its new files. */
    public record TaskFiles(Checkpoint.StateFile file, long changedBytes, long appendedBytes) {}

    public static CheckpointPart ofShard(List<SourcePoint> replayPoints, TaskFiles task) {
        return new CheckpointPart(
                replayPoints, List.of(List.of(task.file())), List.of(), task.changedBytes(), task.appendedBytes());
    }

    /** Adds the part of the shards that follow these. */
    public CheckpointPart combine(CheckpointPart next) {

        return new CheckpointPart(
                concatenateLists(replayPoints, next.replayPoints),
                concatenateLists(taskStates, next.taskStates),
                concatenateLists(indexFiles, next.indexFiles),
                changedBytes + next.changedBytes,
                appendedBytes + next.appendedBytes);
    }

    /** Replaces {@code taskStates} by {@code file}, which lists them . */
    public CheckpointPart withIndexFile(Checkpoint.StateFile file) {
        var indexFile = new Checkpoint.IndexFile(taskStates.size(), file);
        return new CheckpointPart(replayPoints, List.of(), List.of(indexFile), changedBytes, appendedBytes);
    }

    private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}

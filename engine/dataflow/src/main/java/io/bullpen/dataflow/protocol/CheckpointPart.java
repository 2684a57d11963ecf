package io.bullpen.dataflow.protocol;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.SourcePoint;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Reports that the state of consecutive tasks at the open checkpoint is durable.
 *
 * @param firstOffsets by partition of the checkpoint topic, the first offset that the state of these tasks needs
 * @param byteCount the state that they wrote for this checkpoint
 */
public record CheckpointPart(
        List<SourcePoint> replayPoints,
        List<List<Checkpoint.StateFile>> taskStates,
        List<Checkpoint.IndexFile> indexFiles,
        Map<Integer, Long> firstOffsets,
        long byteCount)
        implements TaskMessage {
    public static CheckpointPart ofTask(List<SourcePoint> replayPoints, List<Checkpoint.StateFile> files) {
        Checkpoint.StateFile oldest = files.getFirst();
        return new CheckpointPart(
                replayPoints,
                List.of(files),
                List.of(),
                Map.of(oldest.partition(), oldest.offsets().start()),
                files.getLast().byteCount());
    }

    /** Adds the part of the tasks that follow these. */
    public CheckpointPart combine(CheckpointPart next) {
        Map<Integer, Long> offsets = new TreeMap<>(firstOffsets);
        next.firstOffsets.forEach((partition, offset) -> offsets.merge(partition, offset, Math::min));
        return new CheckpointPart(
                concatenateLists(replayPoints, next.replayPoints),
                concatenateLists(taskStates, next.taskStates),
                concatenateLists(indexFiles, next.indexFiles),
                offsets,
                byteCount + next.byteCount);
    }

    /** Replaces {@code taskStates} by {@code file}, which lists them and follows one of them in its partition. */
    public CheckpointPart withIndexFile(Checkpoint.StateFile file) {
        var indexFile = new Checkpoint.IndexFile(taskStates.size(), file);
        return new CheckpointPart(replayPoints, List.of(), List.of(indexFile), firstOffsets, byteCount);
    }

    private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}

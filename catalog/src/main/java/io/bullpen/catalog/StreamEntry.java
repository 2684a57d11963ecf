package io.bullpen.catalog;

import io.bullpen.data.KeyGroups;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.plan.table.SourcePartitioning;
import io.bullpen.plan.table.StreamTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A stream table and the stored input that affects its watermarks.
 *
 * @param advances watermarks raised without data, including those with which new partitions joined, in recorded order
 * @param committedSideOutputs by partition, the offsets whose side outputs were committed by removed dataflows
 */
public record StreamEntry(
        StreamTable table,
        String topicId,
        int partitionCount,
        List<SourcePoint> advances,
        Map<Integer, List<OffsetRange>> committedSideOutputs)
        implements CatalogChange {
    /** Returns the task that reads {@code partition}: the owner of the partition's key group. */
    public int getReaderTask(int partition, int taskCount) {
        SourcePartitioning partitioning = table.partitioning();
        int count = partitioning == null ? partitionCount : partitioning.partitionCount();
        return KeyGroups.getOwner(KeyGroups.getFirst(partition % count, count), taskCount);
    }

    public StreamEntry withPartitionCount(int newPartitionCount) {
        return new StreamEntry(table, topicId, newPartitionCount, advances, committedSideOutputs);
    }

    /** Returns this entry with the side outputs that the stopped dataflow {@code removed} has committed. */
    public StreamEntry withSideOutputsOf(DataflowEntry removed) {
        Map<Integer, Long> startOffsets = new HashMap<>();
        removed.startPoints().forEach(point -> startOffsets.put(point.partition(), point.offset()));
        removed.sideOutputRanges()
                .forEach((partition, range) -> startOffsets.merge(partition, range.start(), Math::max));
        Map<Integer, List<OffsetRange>> merged = new TreeMap<>(committedSideOutputs);
        removed.proposeGeneration()
                .recovery()
                .sideOutputOffsets()
                .forEach((partition, endOffset) -> merged.merge(
                        partition,
                        List.of(new OffsetRange(startOffsets.getOrDefault(partition, 0L), endOffset)),
                        (earlier, added) ->
                                Stream.concat(earlier.stream(), added.stream()).toList()));
        return new StreamEntry(table, topicId, partitionCount, advances, merged);
    }

    StreamEntry withAdvances(List<SourcePoint> points) {
        List<SourcePoint> all =
                Stream.concat(advances.stream(), points.stream()).toList();
        return new StreamEntry(table, topicId, partitionCount, all, committedSideOutputs);
    }
}

package io.bullpen.catalog;

import io.bullpen.plan.table.StreamTable;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A stream table and the stored input that affects its watermarks.
 *
 * @param advances watermarks raised without data, including those with which new partitions joined, in recorded order
 * @param sideOutputOffsets by partition, the offset below which removed dataflows have committed the side outputs
 */
public record StreamEntry(
        StreamTable table,
        String topicId,
        int partitionCount,
        List<SourcePoint> advances,
        Map<Integer, Long> sideOutputOffsets)
        implements CatalogChange {
    StreamEntry withAdvances(List<SourcePoint> points) {
        List<SourcePoint> all =
                Stream.concat(advances.stream(), points.stream()).toList();
        return new StreamEntry(table, topicId, partitionCount, all, sideOutputOffsets);
    }
}

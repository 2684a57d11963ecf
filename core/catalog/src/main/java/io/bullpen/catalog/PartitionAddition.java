package io.bullpen.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Computes the transaction that adds partitions to a stream. */
public final class PartitionAddition {
    private PartitionAddition() {}

    /**
     * Returns no change if {@code table} has {@code partitionCount} partitions. New partitions join at the cut, so their
     * older records are late, and each dataflow divides its readers anew.
     *
     * @param cutNanos the earliest cut under a hold of every dataflow of {@code table}
     */
    public static List<CatalogChange> listChanges(Catalog catalog, String table, int partitionCount, long cutNanos) {
        StreamEntry stream = catalog.getStream(table);
        if (partitionCount <= stream.partitionCount()) {
            return List.of();
        }
        long watermarkNanos = Math.max(cutNanos, findAdvancedNanos(stream));
        List<SourcePoint> watermarks = IntStream.range(stream.partitionCount(), partitionCount)
                .mapToObj(partition -> new SourcePoint(partition, 0, watermarkNanos))
                .toList();
        List<CatalogChange> changes = new ArrayList<>();
        changes.add(stream.withPartitionCount(partitionCount));
        changes.add(new CatalogChange.AdvanceWatermarks(table, watermarks));
        catalog.listDataflows(table).stream()
                .filter(dataflow -> dataflow.generation() != null)
                .forEach(dataflow -> changes.add(new DataflowChange.ProposeGeneration().forDataflow(dataflow.id())));
        return changes;
    }

    /**
     * Returns the watermark to which every partition has been advanced. The dataflows may not have reached it yet, and
     * never would if an empty partition joined below it.
     */
    private static long findAdvancedNanos(StreamEntry stream) {
        return IntStream.range(0, stream.partitionCount())
                .mapToLong(partition ->
                        stream.computeWatermark(new SourcePoint(partition, Long.MAX_VALUE, Long.MIN_VALUE)))
                .min()
                .orElseThrow();
    }
}

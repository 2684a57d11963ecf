package io.bullpen.session.read;

import io.bullpen.catalog.Catalog;
import io.bullpen.dataflow.source.PartitionWatermark;
import io.bullpen.plan.table.StreamTable;

/** The stream that a preview reads, with the catalog and the wall-clock time by which it classifies the records. */
record PreviewInput(Topic topic, StreamTable table, Catalog catalog, long nowNanos) {
    PartitionWatermark createWatermark(int partition) {
        PartitionWatermark watermark = new PartitionWatermark(table, partition, Long.MIN_VALUE);
        watermark.setCatalog(catalog);
        watermark.setClock(nowNanos);
        return watermark;
    }
}

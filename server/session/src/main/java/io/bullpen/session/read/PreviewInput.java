package io.bullpen.session.read;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.dataflow.source.PartitionWatermark;
import io.bullpen.plan.table.StreamTable;

/** The stream that a preview reads, with the catalog and the wall-clock time by which it classifies the records. */
record PreviewInput(Topic topic, StreamTable table, Catalog catalog, long nowNanos) {
    PartitionWatermark createWatermark(SourcePoint start) {
        PartitionWatermark watermark = new PartitionWatermark(table, start.partition(), start.watermarkNanos());
        watermark.setCatalog(catalog);
        watermark.setClock(nowNanos);
        return watermark;
    }
}

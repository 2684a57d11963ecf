package io.bullpen.session.read;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.source.PartitionWatermark;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.plan.table.StreamTable;

/** The stream that a preview reads, with the catalog and the wall-clock time by which it classifies the records. */
record PreviewInput(Topic topic, StreamTable table, Catalog catalog, long nowNanos) {
    PreviewInput {
        if (!CatalogLookup.requireStream(catalog, table.name()).topicId().equals(topic.id())) {
            throw new QueryException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "topic \"%s\" was deleted and created again, so it lacks the records of \"%s\""
                            .formatted(topic.name(), table.name()));
        }
    }

    PartitionWatermark createWatermark(SourcePoint start) {
        PartitionWatermark watermark = new PartitionWatermark(table, start.partition(), start.watermarkNanos());
        watermark.setCatalog(catalog);
        watermark.setClock(nowNanos);
        return watermark;
    }
}

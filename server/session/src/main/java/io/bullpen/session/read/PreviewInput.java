package io.bullpen.session.read;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.source.PartitionWatermark;
import io.bullpen.dataflow.source.RecordClassifier;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.plan.table.StreamTable;
import java.util.List;
import java.util.Map;

/** The stream that a preview reads, with the catalog and the wall-clock time by which it classifies the records. */
record PreviewInput(Topic topic, StreamTable table, Catalog catalog, long nowNanos) {
    PreviewInput {
        if (!CatalogLookup.requireStream(catalog, table.name()).topicId().equals(topic.id())) {
            throw new QueryException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "topic \"%s\" was deleted and created again, so it lacks the records of \"%s\"; create the table again or, if it has queries, run RESUME AFTER GAP"
                            .formatted(topic.name(), table.name()));
        }
    }

    /** A preview needs only the newest records, so it also reads a topic that was created again, without the old one's offsets. */
    static PreviewInput createForCurrentTopic(Topic topic, StreamTable table, Catalog catalog, long nowNanos) {
        StreamEntry stream = CatalogLookup.requireStream(catalog, table.name());
        if (stream.topicId().equals(topic.id())
                || !catalog.listDataflows(table.name()).isEmpty()) {
            return new PreviewInput(topic, table, catalog, nowNanos);
        }
        StreamEntry current = new StreamEntry(
                        stream.table(), topic.id(), topic.offsets().size(), List.of(), Map.of())
                .withSchemaHistory(stream.schemaHistory().truncateAt(_ -> 0));
        return new PreviewInput(topic, table, catalog.apply(List.of(current)), nowNanos);
    }

    RecordClassifier createClassifier() {
        return new RecordClassifier(catalog.getStream(table.name()).withTable(table));
    }

    PartitionWatermark createWatermark(SourcePoint start) {
        PartitionWatermark watermark = new PartitionWatermark(table, start.partition(), start.watermarkNanos());
        watermark.setCatalog(catalog);
        watermark.setClock(nowNanos);
        return watermark;
    }
}

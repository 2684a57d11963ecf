package io.bullpen.session.index;

import io.bullpen.catalog.Json;
import io.bullpen.data.Column;
import io.bullpen.data.Stored;
import io.bullpen.environment.log.OffsetRange;
import java.util.List;

/**
 * The last record of a snapshot. The topic of an index has one partition, in which each snapshot is a run of {@link StoredFormat#INDEX}
 * values with the key {@code rows}, each a sequence of length-prefixed rows, and then this record as JSON.
 *
 * @param offsets those of the result topic that the rows reflect
 * @param rowRange the offsets of the snapshot's own topic that hold the rows
 */
record SnapshotManifest(
        @Stored("indexId") long indexId,
        @Stored("columns") List<Column> columns,
        @Stored("offsets") List<Long> offsets,
        @Stored("rowRange") OffsetRange rowRange,
        @Stored("rowCount") long rowCount) {
    static final String ROWS_KEY = "rows";
    static final String KEY = "manifest";
    static final Json JSON = Json.forStoredData();
}

package io.bullpen.catalog;

import io.bullpen.data.Column;
import io.bullpen.data.Stored;
import java.util.List;
import java.util.Map;

/**
 * An interval of event time for which failed queries have incomplete results or none, because their input or state was
 * lost. Each query continues after it as a new version with empty state.
 *
 * @param cause the error of the failed dataflow
 * @param startNanos the time below which the results are complete
 * @param endNanos the start of the new versions
 * @param resultOffsets by ID of a new version, the end offsets of its topic before its first row
 * @param sideOutputOffsets by name, the end offsets of the late and the rejected topic
 * @param sourceOffsets by partition, an offset from which no side output lies below {@code sideOutputOffsets}
 * @param sourceReplaced true if the topic may have been replaced or truncated, so that its offsets do not show the loss
 * @param removedWriters the versions with output that left the catalog with the failed dataflows
 */
@Stored("SourceGap")
public record SourceGap(
        @Stored("table") String table,
        @Stored("cause") String cause,
        @Stored("startNanos") long startNanos,
        @Stored("endNanos") long endNanos,
        @Stored("resultOffsets") Map<Integer, List<Long>> resultOffsets,
        @Stored("sideOutputOffsets") Map<String, List<Long>> sideOutputOffsets,
        @Stored("sourceOffsets") List<Long> sourceOffsets,

        @Stored(value = "sourceReplaced", defaultJson = "true")
        boolean sourceReplaced,

        @Stored(value = "removedWriters", defaultJson = "[]")
        List<RemovedWriter> removedWriters)
        implements CatalogChange {
    /** A version whose rows may remain in the result topic with the ID {@code topicId}. The times bound its output. */
    public record RemovedWriter(
            @Stored("topicId") String topicId,
            @Stored("queryId") int queryId,
            @Stored("columns") List<Column> columns,
            @Stored(value = "schemaId", defaultJson = "0") int schemaId,
            @Stored(value = "startNanos", defaultJson = "0") long startNanos,
            @Stored(value = "endNanos", defaultJson = "0") long endNanos) {}

    /** Returns a gap in the late and rejected records alone. It exempts only those below {@code sourceOffsets} from verification. */
    public static SourceGap ofSideOutputs(String table, String cause, List<Long> sourceOffsets) {
        return new SourceGap(
                table, cause, Long.MIN_VALUE, Long.MIN_VALUE, Map.of(), Map.of(), sourceOffsets, false, List.of());
    }

    public boolean affectsResults() {
        return endNanos != Long.MIN_VALUE;
    }
}

package io.bullpen.dataflow.graph;

import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.SourcePartitioning;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.sql.SqlText;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Tables, queries and boxed stream rows. {@code referenceVersions} yields a new version of the reference table per call. */
record Workload(
        StreamTable stream,
        ReferenceTable reference,
        Map<String, SqlText> queriesByName,
        List<List<Object>> rows,
        Supplier<List<List<Object>>> referenceVersions) {
    static final int PARTITION_COUNT = 6;

    /** Declares the stream {@code 'partitioned-by'} a column, and omits the rows that this would reject. */
    Workload withPartitioning(int columnIndex) {
        var partitioning = new SourcePartitioning(columnIndex, SourcePartitioning.Partitioner.MURMUR2, PARTITION_COUNT);
        StreamTable partitioned = new StreamTable(
                stream.name(),
                stream.columns(),
                stream.timeColumnIndex(),
                0,
                stream.topic(),
                stream.format(),
                null,
                null,
                partitioning,
                stream.options());
        List<List<Object>> accepted =
                rows.stream().filter(row -> row.get(columnIndex) != null).toList();
        return accepted.isEmpty()
                ? this
                : new Workload(partitioned, reference, queriesByName, accepted, referenceVersions);
    }
}

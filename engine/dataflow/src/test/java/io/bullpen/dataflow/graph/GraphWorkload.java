package io.bullpen.dataflow.graph;

import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.SourcePartitioning;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.plan.table.Table;
import io.bullpen.sql.SqlText;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Tables, queries and boxed stream rows. {@code referenceVersions} yields a new version of the reference table per call.
 * The {@code streams} have equal columns, and a second one gets every third row.
 */
record GraphWorkload(
        List<StreamTable> streams,
        ReferenceTable reference,
        Map<String, SqlText> queriesByName,
        List<List<Object>> rows,
        Supplier<List<List<Object>>> referenceVersions) {
    static final int PARTITION_COUNT = 6;

    StreamTable stream() {
        return streams.getFirst();
    }

    int getStreamIndex(long offset) {
        return offset % 3 == 2 ? streams.size() - 1 : 0;
    }

    List<Table> listTables() {
        return Stream.<Table>concat(streams.stream(), Stream.of(reference)).toList();
    }

    /** Adds the stream {@code others}. If the first is partitioned, it is partitioned alike, in another way or not at all. */
    GraphWorkload withSecondStream(Random random) {
        SourcePartitioning first = stream().partitioning();
        SourcePartitioning partitioning = first == null || random.nextInt(3) == 0
                ? null
                : new SourcePartitioning(
                        first.columnIndex(),
                        SourcePartitioning.Partitioner.values()[random.nextInt(2)],
                        PARTITION_COUNT);
        var second = new StreamTable(
                "others",
                stream().columns(),
                stream().timeColumnIndex(),
                0,
                "others",
                stream().format(),
                null,
                null,
                partitioning,
                stream().options());
        return new GraphWorkload(List.of(stream(), second), reference, queriesByName, rows, referenceVersions);
    }

    /** Declares the stream {@code 'partitioned-by'} a column, and omits the rows that this would reject. */
    GraphWorkload withPartitioning(int columnIndex) {
        var partitioning = new SourcePartitioning(columnIndex, SourcePartitioning.Partitioner.MURMUR2, PARTITION_COUNT);
        StreamTable partitioned = stream().withSource(stream().topic(), partitioning);
        List<List<Object>> accepted =
                rows.stream().filter(row -> row.get(columnIndex) != null).toList();
        return accepted.isEmpty()
                ? this
                : new GraphWorkload(List.of(partitioned), reference, queriesByName, accepted, referenceVersions);
    }
}

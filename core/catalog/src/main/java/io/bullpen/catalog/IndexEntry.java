package io.bullpen.catalog;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.Stored;
import java.util.List;

/**
 * An index: the last committed row of each key in the results of {@code query}. Its rows are a function of the result topic from
 * {@code startOffsets}, so every coordinator computes them for itself.
 *
 * @param id differs from that of every earlier index
 * @param topicId the ID of the result topic
 * @param startNanos the commit time from which no row had expired at the creation, or {@code Long.MIN_VALUE} if none had
 */
@Stored("IndexEntry")
public record IndexEntry(
        @Stored("id") long id,
        @Stored("name") String name,
        @Stored("owner") String owner,
        @Stored("query") String query,
        @Stored("keyColumns") List<String> keyColumns,
        @Stored("topicId") String topicId,
        @Stored("startOffsets") List<Long> startOffsets,
        @Stored("startNanos") long startNanos)
        implements CatalogChange {
    /** Returns the index of the column whose TRUE removes a key, or -1 unless {@code columns} are those of a changing result. */
    public static int findDeletionColumn(List<Column> columns) {
        List<String> names = columns.stream().map(Column::name).toList();
        int index = names.indexOf("is_deleted");
        return index >= 0 && columns.get(index).type().equals(SqlType.BOOLEAN) && names.contains("change_time")
                ? index
                : -1;
    }
}

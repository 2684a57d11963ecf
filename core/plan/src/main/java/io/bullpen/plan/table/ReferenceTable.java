package io.bullpen.plan.table;

import io.bullpen.data.Column;
import io.bullpen.data.Stored;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A table whose rows are stored in the catalog and versioned in event time. */
public record ReferenceTable(
        @Stored("name") String name,
        @Stored("columns") List<Column> columns,
        @Stored("primaryKeyIndexes") List<Integer> primaryKeyIndexes)
        implements Table {
    public List<Object> extractKey(List<@Nullable Object> row) {
        return primaryKeyIndexes.stream()
                .map(index -> Objects.requireNonNull(row.get(index)))
                .toList();
    }
}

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
    /** Contains characters that the name of a table cannot have. */
    private static final String DROPPED_MARKER = " (dropped ";

    /** Returns this table under the name that it has, for the replaced queries that joined it, after a drop. */
    public ReferenceTable markDropped(long catalogVersion) {
        return new ReferenceTable(name + DROPPED_MARKER + catalogVersion + ")", columns, primaryKeyIndexes);
    }

    public boolean wasDropped() {
        return name.contains(DROPPED_MARKER);
    }

    public List<Object> extractKey(List<@Nullable Object> row) {
        return primaryKeyIndexes.stream()
                .map(index -> Objects.requireNonNull(row.get(index)))
                .toList();
    }
}

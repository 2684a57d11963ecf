package io.bullpen.plan.table;

import io.bullpen.data.Column;
import io.bullpen.data.Stored;
import java.util.List;

/** A table whose rows are stored in the catalog and versioned in event time. */
public record ReferenceTable(
        @Stored("name") String name,
        @Stored("columns") List<Column> columns,
        @Stored("primaryKeyIndexes") List<Integer> primaryKeyIndexes)
        implements Table {}

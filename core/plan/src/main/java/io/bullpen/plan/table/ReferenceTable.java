package io.bullpen.plan.table;

import io.bullpen.data.Column;
import java.util.List;

/** A table whose rows are stored in the catalog and versioned in event time. */
public record ReferenceTable(String name, List<Column> columns, List<Integer> primaryKeyIndexes) implements Table {}

package io.bullpen.plan.table;

import io.bullpen.data.Column;
import java.util.List;

/** The definition of a table. */
public sealed interface Table permits StreamTable, ReferenceTable {
    String name();

    List<Column> columns();
}

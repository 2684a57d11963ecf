package io.bullpen.lifecycle.lookup;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.table.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/** Resolves the column lists of {@code COPY}, {@code INSERT} and {@code UPDATE}. */
public final class ColumnLists {
    private ColumnLists() {}

    /** Returns the columns called {@code names}, or all columns if {@code names} is empty. */
    public static List<Column> resolveColumns(Table table, Collection<String> names) {
        List<Column> columns = new ArrayList<>();
        for (String name : names) {
            Column column = requireColumn(table, name);
            if (columns.contains(column)) {
                throw new QueryException(
                        SqlState.DUPLICATE_COLUMN, "column \"%s\" is listed more than once".formatted(name));
            }
            columns.add(column);
        }
        return columns.isEmpty() ? table.columns() : columns;
    }

    public static Column requireColumn(Table table, String name) {
        return table.columns().stream()
                .filter(column -> column.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new QueryException(
                        SqlState.UNDEFINED_COLUMN,
                        "table \"%s\" has no column \"%s\"; its columns are %s"
                                .formatted(table.name(), name, formatNames(table.columns()))));
    }

    public static String formatNames(List<Column> columns) {
        return columns.stream().map(Column::name).collect(Collectors.joining(", ", "(", ")"));
    }
}

package io.bullpen.console;

import io.bullpen.data.Column;
import io.bullpen.sql.ValueText;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows in PostgreSQL's text form, because a JavaScript number cannot hold every BIGINT or DECIMAL. */
record TextTable(List<TextColumn> columns, List<List<@Nullable String>> rows) {
    record TextColumn(String name, String type) {}

    static TextTable of(List<Column> columns, List<List<@Nullable Object>> rows) {
        return new TextTable(
                columns.stream()
                        .map(column -> new TextColumn(
                                column.name(),
                                column.type().isDate()
                                        ? "DATE"
                                        : column.type().isTime()
                                                ? "TIME"
                                                : column.type().kind().name()))
                        .toList(),
                rows.stream().map(row -> formatRow(columns, row)).toList());
    }

    private static List<@Nullable String> formatRow(List<Column> columns, List<@Nullable Object> row) {
        List<@Nullable String> cells = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            Object value = row.get(index);
            cells.add(
                    value == null
                            ? null
                            : ValueText.formatValue(value, columns.get(index).type()));
        }
        return cells;
    }
}

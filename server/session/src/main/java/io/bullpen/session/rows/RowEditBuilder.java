package io.bullpen.session.rows;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.schema.RowEdit;
import io.bullpen.lifecycle.schema.TableVersion;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.ReferenceWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects one edit of a table and enforces its primary key and {@code NOT NULL} constraints. Deletions come first. */
final class RowEditBuilder {
    private final ReferenceTable table;
    private final TableVersion version;
    private final ReferenceWriter deletedKeys;
    private final ReferenceWriter insertedRows;
    private int replacedCount;
    private boolean truncate;

    RowEditBuilder(TableVersion version) {
        this.version = version;
        table = version.getTable();
        deletedKeys = new ReferenceWriter(table);
        insertedRows = new ReferenceWriter(table);
    }

    /** Returns a row of {@code table} with {@code values} in {@code columns}, and NULL in the others. Throws if that is not allowed. */
    static List<@Nullable Object> completeRow(
            ReferenceTable table, List<Column> columns, List<@Nullable Object> values) {
        List<@Nullable Object> row = new ArrayList<>(table.columns().size());
        for (Column column : table.columns()) {
            int index = columns.indexOf(column);
            Object value = index < 0 ? null : values.get(index);
            if (value == null && !column.nullable()) {
                throw new QueryException(
                        SqlState.NOT_NULL_VIOLATION,
                        "column \"%s\" is NOT NULL and needs a value".formatted(column.name()));
            }
            row.add(value);
        }
        return row;
    }

    /** Throws if {@code version} has a row with the primary key of {@code row}. */
    static void requireNewKey(TableVersion version, List<@Nullable Object> row) {
        List<Object> key = version.getTable().extractKey(row);
        if (version.findRow(key).isPresent()) {
            throw new QueryException(
                    SqlState.UNIQUE_VIOLATION,
                    "primary key %s is already in table \"%s\"; use UPDATE or ON CONFLICT, or reload the table with the COPY option REPLACE"
                            .formatted(key, version.getTable().name()));
        }
    }

    void deleteAllRows() {
        truncate = true;
    }

    void deleteRow(List<@Nullable Object> row) {
        deletedKeys.upsertRow(table.expandKey(table.extractKey(row)));
        reserveMemory();
    }

    /** Inserts the {@linkplain #completeRow complete row} that has {@code values} in {@code columns}. */
    void insertRow(List<Column> columns, List<@Nullable Object> values) {
        List<@Nullable Object> row = completeRow(table, columns, values);
        if (!truncate && (deletedKeys.getBounds().rowCount() == 0 || !deletedKeys.containsKey(row))) {
            requireNewKey(version, row);
        }
        addRow(row);
    }

    /** Replaces the stored row that has the primary key of {@code row}. */
    void replaceRow(List<@Nullable Object> row) {
        addRow(completeRow(table, table.columns(), row));
        replacedCount++;
    }

    /** Returns true if this edit inserts or replaces a row with the primary key of {@code row}. */
    boolean writesKey(List<@Nullable Object> row) {
        return insertedRows.containsKey(row);
    }

    RowEdit build() {
        return RowEdit.ofStoredRows(truncate, deletedKeys.finishVersion(), insertedRows.finishVersion(), replacedCount);
    }

    private void addRow(List<@Nullable Object> row) {
        if (insertedRows.upsertRow(row)) {
            throw new QueryException(
                    SqlState.UNIQUE_VIOLATION,
                    "primary key %s occurs in more than one row".formatted(table.extractKey(row)));
        }
        reserveMemory();
    }

    private void reserveMemory() {
        version.reserveBytes(deletedKeys.getUsedBytes() + insertedRows.getUsedBytes());
    }
}

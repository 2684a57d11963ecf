package io.bullpen.session.rows;

import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.schema.RowEdit;
import io.bullpen.lifecycle.schema.TableVersion;
import io.bullpen.plan.table.ReferenceTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Collects one edit of a table and enforces its primary key and {@code NOT NULL} constraints. Deletions come first. */
final class RowEditBuilder {
    private final ReferenceTable table;
    private final Set<List<Object>> storedKeys;
    private final Set<List<Object>> insertedKeys = new HashSet<>();
    private final List<List<@Nullable Object>> deletedRows = new ArrayList<>();
    private final List<List<@Nullable Object>> insertedRows = new ArrayList<>();
    private final LongConsumer reservation;
    private long byteCount;
    private boolean truncate;

    RowEditBuilder(TableVersion version) {
        table = version.table();
        reservation = version.editReservation();
        storedKeys = new HashSet<>(version.rows().rowsByPrimaryKey().keySet());
    }

    void deleteAllRows() {
        truncate = true;
        storedKeys.clear();
    }

    void deleteRow(List<@Nullable Object> row) {
        storedKeys.remove(table.extractKey(row));
        addBytes(ReferenceEntry.estimateTextRowBytes(row));
        deletedRows.add(row);
    }

    /** Inserts a row with {@code values} in {@code columns}, and NULL in the table's other columns. */
    void insertRow(List<Column> columns, List<@Nullable Object> values) {
        List<@Nullable Object> row = new ArrayList<>();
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
        checkUnique(table.extractKey(row));
        addBytes(RowEdit.estimateInsertionBytes(row));
        insertedRows.add(row);
    }

    RowEdit build() {
        return RowEdit.of(truncate, deletedRows, insertedRows);
    }

    private void addBytes(long rowBytes) {
        byteCount += rowBytes;
        reservation.accept(byteCount);
    }

    private void checkUnique(List<Object> key) {
        if (storedKeys.contains(key)) {
            throw new QueryException(
                    SqlState.UNIQUE_VIOLATION,
                    "primary key %s is already in table \"%s\"; use UPDATE, or reload the table with the COPY option REPLACE"
                            .formatted(key, table.name()));
        }
        if (!insertedKeys.add(key)) {
            throw new QueryException(
                    SqlState.UNIQUE_VIOLATION, "primary key %s occurs in more than one row".formatted(key));
        }
    }
}

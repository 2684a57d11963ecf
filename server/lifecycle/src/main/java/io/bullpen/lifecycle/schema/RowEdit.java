package io.bullpen.lifecycle.schema;

import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.ReferenceVersion;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A validated {@link ReferenceEntry.Change} that has no event time yet.
 *
 * @param replacedCount the stored rows that {@code insertedRows} replace, and that {@code deletedRows} omit
 * @param usedBytes about the memory that the rows add to a table
 */
public record RowEdit(
        boolean truncate,
        List<List<@Nullable String>> deletedRows,
        List<List<@Nullable String>> insertedRows,
        int replacedCount,
        long usedBytes) {
    private static final int ROW_BYTES = 32;
    private static final int VALUE_BYTES = 8;

    /** Creates an edit from boxed values. */
    public static RowEdit of(
            boolean truncate, List<List<@Nullable Object>> deletedRows, List<List<@Nullable Object>> insertedRows) {
        return new RowEdit(
                truncate,
                deletedRows.stream().map(ReferenceTable::formatRow).toList(),
                insertedRows.stream().map(ReferenceTable::formatRow).toList(),
                0,
                Stream.concat(deletedRows.stream(), insertedRows.stream())
                        .mapToLong(RowEdit::estimateBytes)
                        .sum());
    }

    /** Creates an edit from all rows that were ever written to the storages of {@code deleted} and {@code inserted}. */
    public static RowEdit ofStoredRows(
            boolean truncate, ReferenceVersion deleted, ReferenceVersion inserted, int replacedCount) {
        return new RowEdit(
                truncate,
                deleted.listTexts(1, deleted.getBounds().endRow()),
                inserted.listTexts(1, inserted.getBounds().endRow()),
                replacedCount,
                deleted.getStorageBytes() + inserted.getStorageBytes());
    }

    public boolean isEmpty() {
        return !truncate && getRowCount() == 0;
    }

    /** Returns the number of affected rows. A row whose key is updated is both deleted and inserted, and counts once. */
    public int getRowCount() {
        return Math.max(deletedRows.size() + replacedCount, insertedRows.size());
    }

    public String formatSummary() {
        return "rows removed: %s, added: %d"
                .formatted(truncate ? "all" : deletedRows.size() + replacedCount, insertedRows.size());
    }

    public ReferenceEntry.Change toChange(long timeNanos) {
        return new ReferenceEntry.Change(timeNanos, truncate, deletedRows, insertedRows);
    }

    private static long estimateBytes(List<@Nullable Object> row) {
        return ROW_BYTES
                + row.stream()
                        .mapToLong(value -> VALUE_BYTES + (value instanceof String text ? 3L * text.length() : 0))
                        .sum();
    }
}

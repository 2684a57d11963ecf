package io.bullpen.lifecycle.schema;

import io.bullpen.catalog.ReferenceEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A validated {@link ReferenceEntry.Change} that has no event time yet. */
public record RowEdit(
        boolean truncate, List<List<@Nullable String>> deletedRows, List<List<@Nullable String>> insertedRows) {
    /** Creates an edit from boxed values. */
    public static RowEdit of(
            boolean truncate, List<List<@Nullable Object>> deletedRows, List<List<@Nullable Object>> insertedRows) {
        return new RowEdit(
                truncate,
                deletedRows.stream().map(RowEdit::formatRow).toList(),
                insertedRows.stream().map(RowEdit::formatRow).toList());
    }

    public boolean isEmpty() {
        return !truncate && getRowCount() == 0;
    }

    /** Returns the number of affected rows. An updated row is both deleted and inserted, and counts once. */
    public int getRowCount() {
        return Math.max(deletedRows.size(), insertedRows.size());
    }

    /** Estimates the heap that this edit adds on a node, while the previous version is still in use. */
    long estimateBytes() {
        return deletedRows.stream()
                        .mapToLong(ReferenceEntry::estimateTextRowBytes)
                        .sum()
                + insertedRows.stream()
                        .mapToLong(RowEdit::estimateInsertionBytes)
                        .sum();
    }

    public static long estimateInsertionBytes(List<?> row) {
        return ReferenceEntry.estimateTextRowBytes(row) + ReferenceEntry.estimateParsedRowBytes(row);
    }

    public String formatSummary() {
        return "rows removed: %s, added: %d".formatted(truncate ? "all" : deletedRows.size(), insertedRows.size());
    }

    public ReferenceEntry.Change toChange(long timeNanos) {
        return new ReferenceEntry.Change(timeNanos, truncate, deletedRows, insertedRows);
    }

    private static List<@Nullable String> formatRow(List<@Nullable Object> row) {
        List<@Nullable String> texts = new ArrayList<>(row.size());
        row.forEach(value -> texts.add(value == null ? null : value.toString()));
        return texts;
    }
}

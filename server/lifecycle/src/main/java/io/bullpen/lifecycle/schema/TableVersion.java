package io.bullpen.lifecycle.schema;

import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.ReferenceVersion;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows from which an edit is computed: a recorded version, and the small edits that precede it in the same transaction. */
public final class TableVersion {
    private final ReferenceTable table;
    private final ReferenceVersion recorded;
    private final LongConsumer editReservation;

    /** By primary key, the row after the pending edits, or null if they delete it. */
    private final Map<List<Object>, @Nullable List<@Nullable Object>> pendingRows = new LinkedHashMap<>();

    private long pendingBytes;

    /** {@code editReservation} receives the bytes of all edits while they grow, and throws if they do not fit in memory. */
    public TableVersion(ReferenceTable table, ReferenceVersion recorded, LongConsumer editReservation) {
        this.table = table;
        this.recorded = recorded;
        this.editReservation = editReservation;
    }

    public TableVersion(ReferenceTable table, ReferenceVersion recorded) {
        this(table, recorded, _ -> {});
    }

    public ReferenceTable getTable() {
        return table;
    }

    /** Returns true if the rows are certain to be those of {@code version}. */
    public boolean hasRowsOf(ReferenceVersion version) {
        return pendingRows.isEmpty()
                && recorded.getStorageId().equals(version.getStorageId())
                && recorded.getBounds().equals(version.getBounds());
    }

    /** Throws a {@code QueryException} unless there is memory for an edit with {@code usedBytes}. */
    public void reserveBytes(long usedBytes) {
        editReservation.accept(pendingBytes + usedBytes);
    }

    public Optional<List<@Nullable Object>> findRow(List<Object> key) {
        if (pendingRows.containsKey(key)) {
            return Optional.ofNullable(pendingRows.get(key));
        }
        int row = recorded.getRowCount() == 0 ? ReferenceVersion.NO_ROW : recorded.findRow(key);
        return row == ReferenceVersion.NO_ROW ? Optional.empty() : Optional.of(recorded.getRow(row));
    }

    public Stream<List<@Nullable Object>> streamRows() {
        return Stream.concat(
                recorded.streamRows()
                        .filter(row -> pendingRows.isEmpty() || !pendingRows.containsKey(table.extractKey(row))),
                pendingRows.values().stream().filter(Objects::nonNull));
    }

    /** Applies {@code edit}, which does not truncate the table. */
    void addPendingEdit(RowEdit edit) {
        pendingBytes += edit.usedBytes();
        edit.deletedRows().forEach(texts -> putPendingRow(table.parseRow(texts), /* isDeleted= */ true));
        edit.insertedRows().forEach(texts -> putPendingRow(table.parseRow(texts), /* isDeleted= */ false));
    }

    /** Returns one edit with the effect of all pending ones. */
    RowEdit mergePendingEdits() {
        List<List<@Nullable Object>> deleted = new ArrayList<>();
        List<List<@Nullable Object>> inserted = new ArrayList<>();
        pendingRows.forEach((key, row) -> {
            if (row == null) {
                deleted.add(table.expandKey(key));
            } else {
                inserted.add(row);
            }
        });
        return RowEdit.of(false, deleted, inserted);
    }

    private void putPendingRow(List<@Nullable Object> row, boolean isDeleted) {
        List<Object> key = table.extractKey(row);
        pendingRows.remove(key);
        pendingRows.put(key, isDeleted ? null : row);
    }
}

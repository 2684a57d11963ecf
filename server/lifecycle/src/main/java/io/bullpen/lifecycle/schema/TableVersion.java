package io.bullpen.lifecycle.schema;

import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.plan.table.ReferenceTable;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a reference table after all of its recorded changes.
 *
 * @param editReservation receives the estimated bytes of an edit while that grows, and throws if they do not fit in memory
 */
public record TableVersion(ReferenceTable table, ReferenceRows rows, LongConsumer editReservation) {
    public TableVersion(ReferenceTable table, ReferenceRows rows) {
        this(table, rows, _ -> {});
    }

    public static TableVersion ofNewest(ReferenceEntry entry) {
        return new TableVersion(entry.table(), entry.computeRows(Long.MAX_VALUE));
    }

    public List<List<@Nullable Object>> listRows() {
        return List.copyOf(rows.rowsByPrimaryKey().values());
    }
}

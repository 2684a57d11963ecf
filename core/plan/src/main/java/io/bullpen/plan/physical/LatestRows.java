package io.bullpen.plan.physical;

import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.table.ReferenceTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Has the meaning of the logical LATEST. At each multiple of {@code intervalNanos}, it retracts the rows that are no longer selected, and adds
 * the new ones. They have the event time 1 ns before that multiple, and keep their sequences. Requires the merge order of its keys.
 *
 * @param columns the input columns that it passes on, and {@link #EVENT_TIME}
 * @param tables after a change of one of them, it retracts and adds each row that is not permanent
 */
public record LatestRows(
        List<Expression> keys,
        List<ColumnReference> columns,
        @Nullable Expression time,
        long horizonNanos,
        long intervalNanos,
        List<ReferenceTable> tables,
        Routing placement)
        implements PhysicalOperator.WholeKey {
    /** Is -1 for a retraction, and 1 otherwise. */
    public static final ColumnReference WEIGHT = new ColumnReference("$weight", SqlType.BIGINT);

    /** The event time that a row had in the input. */
    public static final ColumnReference EVENT_TIME = new ColumnReference("$event_time", TIME.type());

    /** The time of the version of each reference table that a row joins. It is constant within a batch. */
    public static final ColumnReference VERSION_TIME = new ColumnReference("$version_time", TIME.type());

    /**
     * Is 0 unless a row is joined again, and then identifies it. Its retraction precedes its addition, and both precede all rows that differ
     * in the upper 32 bits.
     */
    public static final ColumnReference REJOIN_ID = new ColumnReference("$rejoin_id", SqlType.BIGINT);

    @Override
    public List<ColumnReference> listStateParts() {
        return columns;
    }

    public LatestRows withColumns(List<ColumnReference> newColumns) {
        return new LatestRows(keys, newColumns, time, horizonNanos, intervalNanos, tables, placement);
    }

    @Override
    public LatestRows addColumnsOf(WholeKey other) {
        return withColumns(WholeKey.uniteLists(columns, ((LatestRows) other).columns));
    }
}

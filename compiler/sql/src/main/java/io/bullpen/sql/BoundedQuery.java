package io.bullpen.sql;

import io.bullpen.data.Column;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.StreamTable;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A SELECT that runs once.
 *
 * @param plan its scan names a stream, a reference table, or {@link #NO_TABLE}
 * @param columns the first columns of {@code plan}; any others exist only for {@code order}
 * @param order terms over the result columns of {@code plan}
 * @param limit null if there is no LIMIT
 * @param streamInput if the query aggregates streams without a window, the plan whose results {@code plan} scans as stored rows
 */
public record BoundedQuery(
        LogicalPlan plan,
        List<Column> columns,
        List<SortKey> order,
        long offset,
        @Nullable Long limit,
        @Nullable LogicalPlan streamInput) {
    /** The name in the scan of a SELECT without FROM, which reads one row of no columns. */
    public static final String NO_TABLE = "";

    /** Stored rows are grouped as if they all lay in the first of these windows after the Unix epoch. */
    public static final Window WINDOW_OF_STORED_ROWS =
            new Window(Window.Kind.TUMBLE, TimeUnit.DAYS.toNanos(1), TimeUnit.DAYS.toNanos(1), 0);

    /** Describes stored rows, such as committed results, as a table that has no topic and no event-time column. */
    public static StreamTable describeStoredRows(String name, List<Column> columns) {
        return new StreamTable(
                name, columns, -1, 0, "", DataFormat.JSON, null, null, null, Collections.emptySortedMap());
    }
}

package io.bullpen.sql;

import io.bullpen.data.Column;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.StreamTable;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A SELECT that runs once.
 *
 * @param plan a streaming plan, or one whose only scan names stored rows, one of {@code inputs}, or {@link #NO_TABLE}
 * @param columns the first columns of {@code plan}; any others exist only for {@code order}
 * @param order terms over the result columns of {@code plan}
 * @param limit null if there is no LIMIT
 * @param inputs the computed tables that the scans of the whole statement name
 */
public record BoundedQuery(
        LogicalPlan plan,
        List<Column> columns,
        List<SortKey> order,
        long offset,
        @Nullable Long limit,
        Map<String, ComputedRows> inputs) {
    /** The name in the scan of a SELECT without FROM, which reads one row of no columns. */
    public static final String NO_TABLE = "";

    /** Stored rows are grouped as if they all lay in the first of these windows after the Unix epoch. */
    public static final Window WINDOW_OF_STORED_ROWS =
            new Window(Window.Kind.TUMBLE, TimeUnit.DAYS.toNanos(1), TimeUnit.DAYS.toNanos(1), 0);

    /** Returns {@code plan}, and the plans over stored rows that its inputs read. */
    public List<LogicalPlan> listPlans() {
        return Stream.concat(Stream.of(plan), inputs.values().stream().flatMap(input -> input.listInputs().stream()))
                .toList();
    }

    /** Describes stored rows, such as committed results, as a table that has no topic and no event-time column. */
    public static StreamTable describeStoredRows(String name, List<Column> columns) {
        return new StreamTable(
                name, columns, -1, 0, "", DataFormat.JSON, null, null, null, Collections.emptySortedMap());
    }
}

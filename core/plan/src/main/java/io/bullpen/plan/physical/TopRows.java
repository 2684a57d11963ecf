package io.bullpen.plan.physical;

import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.RankFunction;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.expression.Window;
import java.util.List;

/**
 * Emits the rows of each window and key that {@code function} ranks within {@code limit}, with the window's bounds and time. It
 * sorts by {@code order} and then by position, so rows may arrive in any order.
 *
 * @param columns the input columns that it passes on
 */
public record TopRows(
        Window window,
        List<Expression> keys,
        List<SortKey> order,
        RankFunction function,
        int limit,
        List<ColumnReference> columns,
        ColumnReference windowStart,
        ColumnReference windowEnd,
        ColumnReference rowNumber,
        Routing placement)
        implements PhysicalOperator.WholeKey {
    @Override
    public List<ColumnReference> listStateParts() {
        return columns;
    }

    @Override
    public TopRows addColumnsOf(WholeKey other) {
        return withColumns(WholeKey.uniteLists(columns, other.listStateParts()));
    }

    public TopRows withColumns(List<ColumnReference> newColumns) {
        return new TopRows(
                window, keys, order, function, limit, newColumns, windowStart, windowEnd, rowNumber, placement);
    }
}

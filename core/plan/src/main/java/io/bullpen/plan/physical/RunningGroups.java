package io.bullpen.plan.physical;

import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.SortKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates all rows of each key. At each multiple of {@code intervalNanos}, it emits the groups that have had input since the previous one,
 * with the event time 1 ns before it. Requires the merge order of its keys.
 *
 * @param revised true if the input has the weights of {@link LatestRows}, and false if it has the partial aggregates of panes
 * @param order for revised rows, their event order, if a call depends on it
 */
public record RunningGroups(
        long intervalNanos,
        List<NamedExpression> groupKeys,
        List<AggregateCall> calls,
        boolean revised,
        List<SortKey> order,
        @Nullable GroupExpiry expiry,
        Routing placement)
        implements PhysicalOperator.WholeKey {
    /** Is FALSE if all rows of a group have been retracted. */
    public static final ColumnReference HAS_ROWS = new ColumnReference("$has_rows", SqlType.BOOLEAN);

    @Override
    public List<Expression> keys() {
        return groupKeys.stream().map(NamedExpression::expression).toList();
    }

    @Override
    public List<ColumnReference> listStateParts() {
        return calls.stream().map(AggregateCall::toReference).toList();
    }

    @Override
    public RunningGroups addColumnsOf(WholeKey other) {
        var groups = (RunningGroups) other;
        return new RunningGroups(
                intervalNanos,
                groupKeys,
                WholeKey.uniteLists(calls, groups.calls),
                revised,
                order.isEmpty() ? groups.order : order,
                expiry,
                placement);
    }
}

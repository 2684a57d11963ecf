package io.bullpen.plan.physical;

import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import java.util.List;

/** Has the meaning of the logical session aggregate. Requires the merge order of its keys. */
public record SessionGroups(
        long gapNanos,
        List<NamedExpression> groupKeys,
        ColumnReference windowStart,
        ColumnReference windowEnd,
        List<AggregateCall> calls,
        Routing placement)
        implements PhysicalOperator.WholeKey {
    @Override
    public List<Expression> keys() {
        return groupKeys.stream().map(NamedExpression::expression).toList();
    }

    @Override
    public List<ColumnReference> listStateParts() {
        return calls.stream().map(AggregateCall::toReference).toList();
    }

    @Override
    public SessionGroups addColumnsOf(WholeKey other) {
        return new SessionGroups(
                gapNanos,
                groupKeys,
                windowStart,
                windowEnd,
                WholeKey.uniteLists(calls, ((SessionGroups) other).calls),
                placement);
    }
}

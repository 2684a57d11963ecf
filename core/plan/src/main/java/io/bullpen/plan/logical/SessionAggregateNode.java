package io.bullpen.plan.logical;

import io.bullpen.data.Stored;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.logical.InputRequirements.Order;
import java.util.List;

/**
 * Is {@link WindowAggregateNode} for sessions. The session of a key starts at a row, and ends {@code gapNanos} after its last row. Times
 * are first rounded down to the precision of the bounds.
 */
@Stored("SessionAggregate")
public record SessionAggregateNode(
        @Stored("input") LogicalNode input,
        @Stored("gapNanos") long gapNanos,
        @Stored("keys") List<NamedExpression> keys,
        @Stored("windowStart") ColumnReference windowStart,
        @Stored("windowEnd") ColumnReference windowEnd,
        @Stored("calls") List<AggregateCall> calls)
        implements LogicalNode, UnaryNode {
    @Override
    public LogicalNode withInputs(List<LogicalNode> inputs) {
        return new SessionAggregateNode(inputs.getFirst(), gapNanos, keys, windowStart, windowEnd, calls);
    }

    @Override
    public List<InputRequirements> getInputRequirements() {
        return List.of(new InputRequirements(
                keys.stream().map(NamedExpression::expression).toList(), Order.SEQUENTIAL, List.of()));
    }

    @Override
    public TimeRequirements getTimeRequirements() {
        return TimeRequirements.ofIdleTime(gapNanos);
    }
}

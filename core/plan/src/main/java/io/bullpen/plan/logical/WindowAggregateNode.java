package io.bullpen.plan.logical;

import io.bullpen.data.Stored;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.logical.InputRequirements.Order;
import java.util.List;

/**
 * Produces the keys, the window bounds and the calls, once for each window and key that has a row.
 *
 * @param awaitsInput true if its first window starts where {@code input} is {@linkplain WindowStarts complete}, and false if
 *     at the query's start plus {@link #getDelayNanos}
 */
@Stored("WindowAggregate")
public record WindowAggregateNode(
        @Stored("input") LogicalNode input,
        @Stored("window") Window window,
        @Stored("keys") List<NamedExpression> keys,
        @Stored("windowStart") ColumnReference windowStart,
        @Stored("windowEnd") ColumnReference windowEnd,
        @Stored("calls") List<AggregateCall> calls,

        @Stored(value = "awaitsInput", defaultJson = "false")
        boolean awaitsInput)
        implements LogicalNode, UnaryNode {
    public WindowAggregateNode(
            LogicalNode input,
            Window window,
            List<NamedExpression> keys,
            ColumnReference windowStart,
            ColumnReference windowEnd,
            List<AggregateCall> calls) {
        this(input, window, keys, windowStart, windowEnd, calls, WindowStarts.delaysRows(input));
    }

    @Override
    public LogicalNode withInputs(List<LogicalNode> inputs) {
        return new WindowAggregateNode(inputs.getFirst(), window, keys, windowStart, windowEnd, calls, awaitsInput);
    }

    @Override
    public List<InputRequirements> getInputRequirements() {
        return List.of(new InputRequirements(
                keys.stream().map(NamedExpression::expression).toList(),
                calls.stream().anyMatch(AggregateCall::dependsOnOrder) ? Order.COMPARED : Order.IGNORED,
                List.of()));
    }

    @Override
    public TimeRequirements getTimeRequirements() {
        return new TimeRequirements(List.of(window), List.of());
    }
}

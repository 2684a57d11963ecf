package io.bullpen.plan.logical;

import io.bullpen.data.Stored;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.plan.logical.InputRequirements.Order;
import java.util.List;

/**
 * Follows each result of the aggregation {@code input} with a row for each of the next {@code windowCount} windows, until its key
 * has another result. Such a row has the key and its own bounds, and its other input columns are NULL.
 *
 * @param carried columns that are appended to each result, and repeated in the rows that follow it
 */
@Stored("GapFill")
public record GapFillNode(
        @Stored("input") LogicalNode input,
        @Stored("windowCount") int windowCount,
        @Stored("carried") List<NamedExpression> carried)
        implements LogicalNode, UnaryNode {
    public WindowAggregateNode getAggregate() {
        return (WindowAggregateNode) input;
    }

    @Override
    public LogicalNode withInputs(List<LogicalNode> inputs) {
        return new GapFillNode(inputs.getFirst(), windowCount, carried);
    }

    @Override
    public List<InputRequirements> getInputRequirements() {
        // The aggregation already emits the windows of a key in order.
        return List.of(new InputRequirements(
                getAggregate().keys().stream()
                        .<Expression>map(NamedExpression::toReference)
                        .toList(),
                Order.IGNORED,
                List.of()));
    }

    @Override
    public TimeRequirements getTimeRequirements() {
        return TimeRequirements.ofIdleTime(
                new WindowGrid(getAggregate().window()).getPanes().computeMaxSpanNanos(windowCount));
    }
}

package io.bullpen.plan.logical;

import io.bullpen.data.Stored;
import io.bullpen.plan.expression.Expression;
import java.util.List;

/** Keeps the rows for which {@code predicate} is TRUE. */
@Stored("Filter")
public record FilterNode(
        @Stored("input") LogicalNode input,
        @Stored("predicate") Expression predicate) implements LogicalNode, UnaryNode {
    @Override
    public LogicalNode withInputs(List<LogicalNode> inputs) {
        return new FilterNode(inputs.getFirst(), predicate);
    }
}

package io.bullpen.plan.logical;

import io.bullpen.data.Stored;
import io.bullpen.plan.expression.NamedExpression;
import java.util.List;

/** Produces exactly {@code columns}. */
@Stored("Project")
public record ProjectNode(
        @Stored("input") LogicalNode input,
        @Stored("columns") List<NamedExpression> columns) implements LogicalNode, UnaryNode {
    @Override
    public LogicalNode withInputs(List<LogicalNode> inputs) {
        return new ProjectNode(inputs.getFirst(), columns);
    }
}

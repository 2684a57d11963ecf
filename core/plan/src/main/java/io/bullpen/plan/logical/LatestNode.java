package io.bullpen.plan.logical;

import io.bullpen.data.Stored;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects, at each snapshot of the {@link ChangesNode} above it, the last row of each key in event order. Only nodes that
 * {@linkplain #isTransparent treat each row by itself} lie between the two.
 *
 * @param columns the columns of {@code input} that later nodes can read
 * @param time null if every row can be revised for ever
 * @param horizonNanos a row can be revised until the event time exceeds its {@code time} by this much, and is then permanent
 */
@Stored("Latest")
public record LatestNode(
        @Stored("input") LogicalNode input,
        @Stored("keys") List<Expression> keys,
        @Stored("columns") List<ColumnReference> columns,
        @Stored("time") @Nullable Expression time,
        @Stored("horizonNanos") long horizonNanos)
        implements LogicalNode, UnaryNode {
    /** Returns true if {@code node} can process rows that are later revised. */
    public static boolean isTransparent(LogicalNode node) {
        return node instanceof FilterNode
                || node instanceof ProjectNode
                || node instanceof LookupJoinNode
                || node instanceof TableJoinNode;
    }

    @Override
    public LogicalNode withInputs(List<LogicalNode> inputs) {
        return new LatestNode(inputs.getFirst(), keys, columns, time, horizonNanos);
    }

    @Override
    public List<InputRequirements> getInputRequirements() {
        return List.of(new InputRequirements(keys, InputRequirements.Order.SEQUENTIAL, List.of()));
    }
}

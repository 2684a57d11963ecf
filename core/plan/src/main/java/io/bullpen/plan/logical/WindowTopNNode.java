package io.bullpen.plan.logical;

import io.bullpen.data.Stored;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.RankFunction;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.logical.InputRequirements.Order;
import java.util.List;

/**
 * Appends the BIGINT {@code rank} of each result among those of its window and {@code keys}, and keeps the rows
 * whose rank is at most {@code limit}. Rows of one key leave in sorted order, in which ties follow event order.
 */
@Stored("WindowTopN")
public record WindowTopNNode(
        @Stored("input") LogicalNode input,
        @Stored("keys") List<Expression> keys,
        @Stored("order") List<SortKey> order,
        @Stored("limit") int limit,
        @Stored("rank") ColumnReference rank,

        @Stored(value = "function", defaultJson = "\"ROW_NUMBER\"")
        RankFunction function)
        implements LogicalNode, UnaryNode, TopNNode {
    @Override
    public LogicalNode withInputs(List<LogicalNode> inputs) {
        return new WindowTopNNode(inputs.getFirst(), keys, order, limit, rank, function);
    }

    @Override
    public LogicalNode withLimit(int newLimit) {
        return new WindowTopNNode(input, keys, order, newLimit, rank, function);
    }

    @Override
    public List<InputRequirements> getInputRequirements() {
        return List.of(new InputRequirements(keys, Order.SEQUENTIAL, order));
    }
}

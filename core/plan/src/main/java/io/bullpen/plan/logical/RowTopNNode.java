package io.bullpen.plan.logical;

import io.bullpen.data.Stored;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.RankFunction;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.logical.InputRequirements.Order;
import java.util.List;

/**
 * Ranks the input rows of each window as {@link WindowTopNNode} ranks window results, and appends the window's bounds and the rank.
 * These rows are window results, which the rank orders within a key. Ties are in event order, or in its reverse if
 * {@link RankFunction#ranksLatestFirst}.
 *
 * @param columns the input columns that later nodes may read
 * @param awaitsInput see {@link WindowAggregateNode#awaitsInput}
 */
@Stored("RowTopN")
public record RowTopNNode(
        @Stored("input") LogicalNode input,
        @Stored("window") Window window,
        @Stored("keys") List<Expression> keys,
        @Stored("order") List<SortKey> order,
        @Stored("limit") int limit,
        @Stored("columns") List<ColumnReference> columns,
        @Stored("windowStart") ColumnReference windowStart,
        @Stored("windowEnd") ColumnReference windowEnd,
        @Stored("rank") ColumnReference rank,
        @Stored("function") RankFunction function,

        @Stored(value = "awaitsInput", defaultJson = "false")
        boolean awaitsInput)
        implements LogicalNode, UnaryNode, TopNNode {
    public RowTopNNode(
            LogicalNode input,
            Window window,
            List<Expression> keys,
            List<SortKey> order,
            int limit,
            List<ColumnReference> columns,
            ColumnReference windowStart,
            ColumnReference windowEnd,
            ColumnReference rank,
            RankFunction function) {
        this(
                input,
                window,
                keys,
                order,
                limit,
                columns,
                windowStart,
                windowEnd,
                rank,
                function,
                WindowStarts.delaysRows(input));
    }

    @Override
    public LogicalNode withInputs(List<LogicalNode> inputs) {
        return new RowTopNNode(
                inputs.getFirst(),
                window,
                keys,
                order,
                limit,
                columns,
                windowStart,
                windowEnd,
                rank,
                function,
                awaitsInput);
    }

    @Override
    public LogicalNode withLimit(int newLimit) {
        return new RowTopNNode(
                input, window, keys, order, newLimit, columns, windowStart, windowEnd, rank, function, awaitsInput);
    }

    @Override
    public List<InputRequirements> getInputRequirements() {
        return List.of(new InputRequirements(keys, Order.COMPARED, List.of()));
    }

    @Override
    public TimeRequirements getTimeRequirements() {
        return new TimeRequirements(List.of(window), List.of());
    }
}

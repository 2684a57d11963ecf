package io.bullpen.plan.logical;

import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.RankFunction;
import io.bullpen.plan.expression.SortKey;
import java.util.List;

/** Keeps the rows of each window and key whose rank is at most a limit. */
public sealed interface TopNNode permits WindowTopNNode, RowTopNNode {
    List<Expression> keys();

    List<SortKey> order();

    int limit();

    ColumnReference rank();

    RankFunction function();

    LogicalNode withLimit(int newLimit);
}

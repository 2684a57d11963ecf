package io.bullpen.plan.logical;

import java.util.List;
import io.bullpen.plan.expression.RankFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.expression.Expression;
/** Keeps the rows of each window and key whose rank is at most a limit. */
public sealed interface TopNNode permits WindowTopNNode, RowTopNNode {
    List<Expression> keys();

    List<SortKey> order();

    int limit();

    ColumnReference rank();

    RankFunction function();

    LogicalNode withLimit(int newLimit);
}

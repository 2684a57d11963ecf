package io.bullpen.plan.logical;

import io.bullpen.data.Stored;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.table.ReferenceTable;
import java.util.List;

/**
 * Appends the columns of the reference row whose primary key equals {@code keys}, as {@code columnNames}. The keys
 * have the types of the primary key. Without a match, it appends NULLs if {@code outer}, and else drops the row.
 */
@Stored("LookupJoin")
public record LookupJoinNode(
        @Stored("input") LogicalNode input,
        @Stored("table") ReferenceTable table,
        @Stored("keys") List<Expression> keys,
        @Stored("columnNames") List<String> columnNames,
        @Stored("outer") boolean outer)
        implements LogicalNode, UnaryNode {
    @Override
    public LogicalNode withInputs(List<LogicalNode> inputs) {
        return new LookupJoinNode(inputs.getFirst(), table, keys, columnNames, outer);
    }
}

package io.bullpen.plan.logical;

import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.StreamTable;
import java.util.List;

/**
 * The meaning of a query, as a chain of operators over one stream.
 *
 * <p>Every row has an implicit event time. That of a window result is its window's end minus 1 ns, and window results
 * with equal times are ordered by their group keys, ascending with NULL first.
 *
 * <p>Errors are values, and pass through projections and aggregate results. A row is removed, with one error record,
 * at the first node that finds an error in a predicate, a key, a sort key or an aggregate argument, or else if a
 * result column holds one.
 */
public sealed interface LogicalNode {
    /** Produces the accepted rows of {@code table}, under the table's column names. */
    record Scan(StreamTable table) implements LogicalNode {}

    /** Keeps the rows for which {@code predicate} is TRUE. */
    record Filter(LogicalNode input, Expression predicate) implements LogicalNode {}

    /** Produces exactly {@code columns}. */
    record Project(LogicalNode input, List<NamedExpression> columns) implements LogicalNode {}

    /**
     * Appends the columns of the reference row whose primary key equals {@code keys}, as {@code columnNames}. The keys
     * have the types of the primary key. Without a match, it appends NULLs if {@code outer}, and else drops the row.
     */
    record LookupJoin(
            LogicalNode input, ReferenceTable table, List<Expression> keys, List<String> columnNames, boolean outer)
            implements LogicalNode {}

    /** Appends one column per call. */
    record Over(LogicalNode input, List<Expression> keys, List<OverCall> calls) implements LogicalNode {}

    /** Produces the keys, the window bounds and the calls, once for each window and key that has a row. */
    record WindowAggregate(
            LogicalNode input,
            Window window,
            List<NamedExpression> keys,
            ColumnReference windowStart,
            ColumnReference windowEnd,
            List<AggregateCall> calls)
            implements LogicalNode {}

    /**
     * Keeps the first {@code limit} window results of each window and {@code keys}, and appends their 1-based BIGINT
     * {@code rank}. Ties follow event order. Rows of one key leave in rank order.
     */
    record WindowTopN(LogicalNode input, List<Expression> keys, List<SortKey> order, int limit, ColumnReference rank)
            implements LogicalNode {}
}

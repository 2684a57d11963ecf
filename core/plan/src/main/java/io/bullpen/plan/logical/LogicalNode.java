package io.bullpen.plan.logical;

import io.bullpen.data.Stored;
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
    @Stored("Scan")
    record Scan(@Stored("table") StreamTable table) implements LogicalNode {}

    /** Keeps the rows for which {@code predicate} is TRUE. */
    @Stored("Filter")
    record Filter(
            @Stored("input") LogicalNode input,
            @Stored("predicate") Expression predicate) implements LogicalNode {}

    /** Produces exactly {@code columns}. */
    @Stored("Project")
    record Project(
            @Stored("input") LogicalNode input,
            @Stored("columns") List<NamedExpression> columns) implements LogicalNode {}

    /**
     * Appends the columns of the reference row whose primary key equals {@code keys}, as {@code columnNames}. The keys
     * have the types of the primary key. Without a match, it appends NULLs if {@code outer}, and else drops the row.
     */
    @Stored("LookupJoin")
    record LookupJoin(
            @Stored("input") LogicalNode input,
            @Stored("table") ReferenceTable table,
            @Stored("keys") List<Expression> keys,
            @Stored("columnNames") List<String> columnNames,
            @Stored("outer") boolean outer)
            implements LogicalNode {}

    /** Appends one column per call. */
    @Stored("Over")
    record Over(
            @Stored("input") LogicalNode input,
            @Stored("keys") List<Expression> keys,
            @Stored("calls") List<OverCall> calls)
            implements LogicalNode {}

    /** Produces the keys, the window bounds and the calls, once for each window and key that has a row. */
    @Stored("WindowAggregate")
    record WindowAggregate(
            @Stored("input") LogicalNode input,
            @Stored("window") Window window,
            @Stored("keys") List<NamedExpression> keys,
            @Stored("windowStart") ColumnReference windowStart,
            @Stored("windowEnd") ColumnReference windowEnd,
            @Stored("calls") List<AggregateCall> calls)
            implements LogicalNode {}

    /**
     * Keeps the first {@code limit} window results of each window and {@code keys}, and appends their 1-based BIGINT
     * {@code rank}. Ties follow event order. Rows of one key leave in rank order.
     */
    @Stored("WindowTopN")
    record WindowTopN(
            @Stored("input") LogicalNode input,
            @Stored("keys") List<Expression> keys,
            @Stored("order") List<SortKey> order,
            @Stored("limit") int limit,
            @Stored("rank") ColumnReference rank)
            implements LogicalNode {}
}

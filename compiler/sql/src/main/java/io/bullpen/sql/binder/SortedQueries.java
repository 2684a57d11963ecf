package io.bullpen.sql.binder;

import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.sql.BoundedQuery;
import io.bullpen.sql.ComputedRows;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOrderBy;

/** Binds {@code ORDER BY}, {@code OFFSET} and {@code LIMIT}, which only a {@code SELECT} that runs once can have. */
final class SortedQueries {
    private static final String UNBOUNDED_MESSAGE =
            "a subquery of a stream has no ORDER BY or LIMIT; bound its event time in WHERE, or use ROW_NUMBER for the top rows of each window";

    private SortedQueries() {}

    /** Returns {@code query} before its computed tables are resolved. {@code planBinder} binds a query without those clauses. */
    static BoundedQuery bindQuery(BindingContext context, SqlNode query, Function<SqlNode, LogicalPlan> planBinder) {
        if (!(query instanceof SqlOrderBy ordered)) {
            LogicalPlan plan = planBinder.apply(query);
            return new BoundedQuery(plan, plan.columns(), List.of(), 0, null, Map.of());
        }
        var _ = context.resolveDistinctOn(ordered.query, ordered.orderList);
        LogicalPlan visible = planBinder.apply(ordered.query);
        OrderByBinder orderBinder = new OrderByBinder(context, ordered, visible);
        LogicalPlan plan = orderBinder.selectMissingTerms(() -> planBinder.apply(ordered.query))
                ? planBinder.apply(ordered.query)
                : visible;
        List<SortKey> order = orderBinder.bindSortKeys(plan);
        orderBinder.removeMissingTerms();
        return new BoundedQuery(
                plan,
                visible.columns(),
                order,
                ordered.offset == null ? 0 : bindRowCount(context, ordered.offset),
                ordered.fetch == null ? null : bindRowCount(context, ordered.fetch),
                Map.of());
    }

    static Relation bindSubquery(
            BindingContext context, SqlOrderBy ordered, Function<SqlNode, Relation> relationBinder) {
        ComputedTables tables = context.getComputedTables();
        BoundedQuery query = bindQuery(context, ordered, node -> {
            Relation relation = relationBinder.apply(node);
            WindowTableBinder.requireGrouped(context, node, relation);
            return tables.storeRows(relation, UNBOUNDED_MESSAGE).buildPlan(context);
        });
        return tables.defineTable(
                NameScope.declareColumns(context, "", query.columns()),
                (_, _) -> new ComputedRows.Sorted(tables.resolveQuery(query)));
    }

    private static long bindRowCount(BindingContext context, SqlNode node) {
        return new ExpressionBinder(context, NameScope.EMPTY)
                .bindExpression(node, value -> Literals.requireInteger(value, "the row count", 0, Long.MAX_VALUE));
    }
}

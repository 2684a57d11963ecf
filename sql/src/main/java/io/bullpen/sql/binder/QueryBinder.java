package io.bullpen.sql.binder;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.Table;
import io.bullpen.sql.BoundedQuery;
import io.bullpen.sql.SqlText;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.util.Litmus;

/** Parses and binds one query or expression. */
public final class QueryBinder {
    private final QuerySyntax syntax;
    private final BindingContext context;

    public QueryBinder(SqlText text) {
        syntax = new QuerySyntax(text);
        context = new BindingContext(syntax);
    }

    public LogicalPlan bindStandingQuery(Collection<? extends Table> tables) {
        SqlNode query = syntax.parseQuery();
        Relation relation = bindRelation(query, tables);
        if (relation.eventTime() == null) {
            throw context.createUnsupportedError(
                    query, "a standing query must read a stream; name a table with a WATERMARK first in FROM");
        }
        return buildPlan(relation);
    }

    public BoundedQuery bindBoundedQuery(Collection<? extends Table> tables) {
        SqlNode query = syntax.parseQuery();
        if (!(query instanceof SqlOrderBy ordered)) {
            return new BoundedQuery(buildPlan(bindRelation(query, tables)), List.of(), 0, null);
        }
        Relation relation = bindRelation(ordered.query, tables);
        LogicalPlan plan = buildPlan(relation);
        ExpressionBinder binder = new ExpressionBinder(context, Scope.declareColumns(context, "", plan.columns()));
        List<SortKey> order = ordered.orderList.stream()
                .map(term -> SqlNodes.bindSortKey(term, node -> bindSortTerm(node, ordered.query, plan, binder)))
                .toList();
        return new BoundedQuery(
                plan,
                order,
                ordered.offset == null ? 0 : bindRowCount(ordered.offset, binder),
                ordered.fetch == null ? null : bindRowCount(ordered.fetch, binder));
    }

    public Expression bindExpression(String table, List<Column> columns, SqlType type) {
        return new ExpressionBinder(context, Scope.declareColumns(context, table, columns))
                .bindExpression(
                        syntax.parseExpression(), value -> Coercions.requireType(value, type, "the expression"));
    }

    private Relation bindRelation(SqlNode query, Collection<? extends Table> tables) {
        Relation relation = new RelationBinder(context, tables).bindRelation(query, 0);
        WindowTableBinder.requireGrouped(context, query, relation);
        return relation;
    }

    /** As in Flink SQL, a repeated column name gets the lowest numeric suffix that makes it unique. */
    private LogicalPlan buildPlan(Relation relation) {
        Set<String> names = new HashSet<>();
        List<NamedExpression> expressions = new ArrayList<>();
        List<Column> columns = new ArrayList<>();
        for (Scope.Field field : relation.scope().fields()) {
            String name = field.name();
            for (int suffix = 0; !names.add(name); suffix++) {
                name = field.name() + suffix;
            }
            expressions.add(new NamedExpression(name, field.expression()));
            columns.add(new Column(name, field.expression().type(), context.isNullable(field.expression())));
        }
        return new LogicalPlan(
                new LogicalNode.Project(relation.node(), List.copyOf(expressions)), List.copyOf(columns));
    }

    /** Binds a 1-based column index, a repetition of a select item, or an expression over the result columns. */
    private static Expression bindSortTerm(SqlNode term, SqlNode query, LogicalPlan plan, ExpressionBinder binder) {
        List<NamedExpression> columns = plan.root().columns();
        if (term instanceof SqlNumericLiteral) {
            long ordinal = binder.bindExpression(
                    term, value -> Literals.requireInteger(value, "the ORDER BY index", 1, columns.size()));
            return columns.get((int) ordinal - 1).toReference();
        }
        if (query instanceof SqlSelect select && select.getSelectList().size() == columns.size()) {
            for (int index = 0; index < columns.size(); index++) {
                if (term.equalsDeep(SqlNodes.unwrapCall(select.getSelectList().get(index), SqlKind.AS), Litmus.IGNORE)
                        && columns.stream().noneMatch(column -> column.name().equals(term.toString()))) {
                    return columns.get(index).toReference();
                }
            }
        }
        return binder.bindExpression(term, Coercions::requireStorable);
    }

    private static long bindRowCount(SqlNode node, ExpressionBinder binder) {
        return binder.bindExpression(node, value -> Literals.requireInteger(value, "the row count", 0, Long.MAX_VALUE));
    }
}

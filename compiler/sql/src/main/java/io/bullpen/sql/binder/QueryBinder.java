package io.bullpen.sql.binder;

import io.bullpen.data.Column;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.table.Definition;
import io.bullpen.plan.table.Table;
import io.bullpen.sql.BoundedQuery;
import io.bullpen.sql.SqlText;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOrderBy;
import org.jspecify.annotations.Nullable;

/** Parses and binds one query or expression. */
final class QueryBinder {
    private final QuerySyntax syntax;
    private final BindingContext context;

    QueryBinder(SqlText text) {
        this(text, Map.of(), null);
    }

    QueryBinder(SqlText text, Map<String, Definition> definitions, @Nullable Instant statementTime) {
        this(text, definitions, statementTime, DefinitionExpander.RelationCheck.NONE);
    }

    QueryBinder(
            SqlText text,
            Map<String, Definition> definitions,
            @Nullable Instant statementTime,
            DefinitionExpander.RelationCheck relationCheck) {
        syntax = new QuerySyntax(text);
        context = new BindingContext(new DefinitionExpander(syntax, definitions, relationCheck), statementTime);
    }

    LogicalPlan bindStandingQuery(Collection<? extends Table> tables) {
        SqlNode query = syntax.parseQuery();
        Relation relation = bindRelation(query, tables);
        if (relation.eventTime() == null) {
            throw context.createUnsupportedError(
                    query, "a standing query must read a stream; name a table with a WATERMARK first in FROM");
        }
        return buildPlan(relation);
    }

    LogicalPlan bindView(Collection<? extends Table> tables) {
        return buildPlan(bindRelation(syntax.parseQuery(), tables));
    }

    BoundedQuery bindBoundedQuery(Collection<? extends Table> tables) {
        SqlNode query = syntax.parseQuery();
        if (!(query instanceof SqlOrderBy ordered)) {
            LogicalPlan plan = buildPlan(bindRelation(query, tables));
            return context.getStreamInputs().createQuery(plan, plan.columns(), List.of(), 0, null);
        }
        var _ = context.resolveDistinctOn(ordered.query, ordered.orderList);
        LogicalPlan visible = buildPlan(bindRelation(ordered.query, tables));
        OrderByBinder orderBinder = new OrderByBinder(context, ordered, visible);
        LogicalPlan plan = orderBinder.selectMissingTerms(() -> bindRelation(ordered.query, tables))
                ? buildPlan(bindRelation(ordered.query, tables))
                : visible;
        return context.getStreamInputs()
                .createQuery(
                        plan,
                        visible.columns(),
                        orderBinder.bindSortKeys(plan),
                        ordered.offset == null ? 0 : bindRowCount(ordered.offset),
                        ordered.fetch == null ? null : bindRowCount(ordered.fetch));
    }

    Expression bindExpression(String table, List<Column> columns, UnaryOperator<Expression> converter) {
        return new ExpressionBinder(context, NameScope.declareColumns(context, table, columns))
                .bindExpression(syntax.parseExpression(), converter);
    }

    /** The second half of {@code columns} repeats the first, and has the qualifier {@code excluded}. */
    Expression bindConflictExpression(String table, List<Column> columns, UnaryOperator<Expression> converter) {
        int count = columns.size() / 2;
        List<NameScope.Field> excluded = IntStream.range(0, count)
                .mapToObj(index -> new NameScope.Field(
                        "excluded", columns.get(index).name(), context.declareColumn(columns.get(count + index)), true))
                .toList();
        NameScope scope = NameScope.declareColumns(context, table, columns.subList(0, count))
                .appendFields(excluded);
        return new ExpressionBinder(context, scope).bindExpression(syntax.parseExpression(), converter);
    }

    private Relation bindRelation(SqlNode query, Collection<? extends Table> tables) {
        Relation relation = new RelationBinder(context, tables).bindRelation(query, 0);
        WindowTableBinder.requireGrouped(context, query, relation);
        return relation;
    }

    private LogicalPlan buildPlan(Relation relation) {

        List<NamedExpression> expressions = new ArrayList<>();
        List<Column> columns = new ArrayList<>();
        relation.scope().assignUniqueNames().forEach((name, expression) -> {
            expressions.add(new NamedExpression(name, expression));
            columns.add(new Column(name, expression.type(), context.isNullable(expression)));
        });
        return new LogicalPlan(new ProjectNode(relation.node(), List.copyOf(expressions)), List.copyOf(columns));
    }

    private long bindRowCount(SqlNode node) {
        return new ExpressionBinder(context, NameScope.EMPTY)
                .bindExpression(node, value -> Literals.requireInteger(value, "the row count", 0, Long.MAX_VALUE));
    }
}

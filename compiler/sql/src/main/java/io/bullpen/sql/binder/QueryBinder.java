package io.bullpen.sql.binder;

import io.bullpen.data.Column;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.Definition;
import io.bullpen.plan.table.Table;
import io.bullpen.sql.BoundedQuery;
import io.bullpen.sql.SqlText;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlNode;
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
        SqlNode query = context.parseOutermostQuery(syntax);
        Relation relation = bindRelation(query, tables);
        if (relation.eventTime() == null) {
            throw context.createUnsupportedError(
                    query, "a standing query must read a stream; name a table with a WATERMARK first in FROM");
        }
        return LatestBinder.requireAggregated(context, query, relation.buildPlan(context));
    }

    LogicalPlan bindView(Collection<? extends Table> tables) {
        return bindRelation(syntax.parseQuery(), tables).buildPlan(context);
    }

    /** Binds {@code SELECT * FROM name} to the plan of that view or standing query, even if no other query could read it. */
    LogicalPlan bindDefinition(Collection<? extends Table> tables) {
        context.allowChangingDefinition();
        return bindView(tables);
    }

    BoundedQuery bindBoundedQuery(Collection<? extends Table> tables) {
        return context.getComputedTables()
                .resolveStatement(SortedQueries.bindQuery(
                        context,
                        context.parseOutermostQuery(syntax),
                        query -> LatestBinder.requireAggregated(
                                context, query, bindRelation(query, tables).buildPlan(context))));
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
}

package io.bullpen.sql.binder;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.Table;
import io.bullpen.sql.BoundedQuery;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import java.time.Instant;
import java.util.Collection;
import java.util.List;

/** Binds queries and expressions to table definitions. */
public final class QueryTranslator {
    static {
        var _ = translateExpression(SqlText.of("ABS(1) + 1"), "", List.of(), SqlType.BIGINT);
    }

    private QueryTranslator() {}

    /** Runs the initializer, which loads Calcite. That would otherwise take most of the first statement's time. */
    public static void loadParser() {}

    /** Translates the SELECT of a standing query. */
    public static LogicalPlan translateQuery(SqlText query, Collection<? extends Table> tables) {
        return new QueryBinder(query).bindStandingQuery(tables);
    }

    /** Translates a SELECT that runs once, which may read stored rows, call NOW() and have ORDER BY and LIMIT. */
    public static BoundedQuery translateSelect(
            SqlText query, Collection<? extends Table> tables, Instant statementTime) {
        return new QueryBinder(query, statementTime).bindBoundedQuery(tables);
    }

    /** Translates a scalar expression over the {@code columns} of {@code table}, and converts it to {@code type}. */
    public static Expression translateExpression(SqlText expression, String table, List<Column> columns, SqlType type) {
        return new QueryBinder(expression)
                .bindExpression(table, columns, value -> Coercions.requireType(value, type, "the expression"));
    }

    /** Translates the expression of a computed column. */
    public static Expression translateColumn(SqlText expression, List<Column> columns) {
        return new QueryBinder(expression).bindExpression("", columns, Coercions::requireStorable);
    }

    /** Returns the table of {@code statement}, which must list its columns, with those that are computed. */
    public static Table translateTable(Statement.CreateTable statement) {
        return statement.pending() == null
                ? statement.table()
                : statement.pending().buildTable(List.of(), QueryTranslator::translateColumn);
    }
}

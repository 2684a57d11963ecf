package io.bullpen.sql.binder;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.Definition;
import io.bullpen.plan.table.Table;
import io.bullpen.sql.BoundedQuery;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
        return translateQuery(query, tables, Map.of());
    }

    /** Translates the SELECT of a standing query, which may use {@code definitions} by name. */
    public static LogicalPlan translateQuery(
            SqlText query, Collection<? extends Table> tables, Map<String, Definition> definitions) {
        return translateQuery(query, tables, definitions, _ -> {});
    }

    /** {@code relationCheck} receives each table and view that the text of {@code query} itself names, and may refuse it. */
    public static LogicalPlan translateQuery(
            SqlText query,
            Collection<? extends Table> tables,
            Map<String, Definition> definitions,
            Consumer<String> relationCheck) {
        return new QueryBinder(query, definitions, null, new DefinitionExpander.RelationCheck(0, relationCheck))
                .bindStandingQuery(tables);
    }

    /** Returns the tables and views that the text of {@code view} itself names. */
    public static Set<String> listInputs(
            String view, Collection<? extends Table> tables, Map<String, Definition> definitions) {
        Set<String> names = new TreeSet<>();
        var _ = new QueryBinder(formatUse(view), definitions, null, new DefinitionExpander.RelationCheck(1, names::add))
                .bindDefinition(tables);
        return names;
    }

    /** Returns the plan that the view or standing query called {@code view} has now. */
    public static LogicalPlan translateDefinition(
            String view, Collection<? extends Table> tables, Map<String, Definition> definitions) {
        return new QueryBinder(formatUse(view), definitions, Instant.EPOCH).bindDefinition(tables);
    }

    private static SqlText formatUse(String view) {
        return SqlText.of("SELECT * FROM " + SqlScript.quoteIdentifier(view));
    }

    /** Translates a SELECT that runs once, which may read stored rows, call NOW() and have ORDER BY and LIMIT. */
    public static BoundedQuery translateSelect(
            SqlText query,
            Collection<? extends Table> tables,
            Map<String, Definition> definitions,
            Instant statementTime) {
        return translateSelect(query, tables, definitions, statementTime, _ -> {});
    }

    /** Takes a {@code relationCheck} like {@link #translateQuery(SqlText, Collection, Map, Consumer)}. */
    public static BoundedQuery translateSelect(
            SqlText query,
            Collection<? extends Table> tables,
            Map<String, Definition> definitions,
            Instant statementTime,
            Consumer<String> relationCheck) {
        return new QueryBinder(
                        query, definitions, statementTime, new DefinitionExpander.RelationCheck(0, relationCheck))
                .bindBoundedQuery(tables);
    }

    /** Validates a view, and derives its columns. */
    public static Definition translateView(
            Statement.CreateView view,
            String owner,
            Collection<? extends Table> tables,
            Map<String, Definition> definitions,
            Consumer<String> relationCheck) {
        LogicalPlan plan = new QueryBinder(
                        view.query(), definitions, null, new DefinitionExpander.RelationCheck(0, relationCheck))
                .bindView(tables);
        List<Column> selected = plan.columns();
        List<String> names = view.columnNames().isEmpty()
                ? selected.stream().map(Column::name).toList()
                : view.columnNames();
        if (names.size() != selected.size()) {
            throw new QueryException(
                    SqlState.SYNTAX_ERROR,
                    "view \"%s\" lists %d column names; list all %d"
                            .formatted(view.name(), names.size(), selected.size()));
        }
        List<Column> columns = IntStream.range(0, names.size())
                .mapToObj(index -> new Column(
                        names.get(index),
                        selected.get(index).type(),
                        selected.get(index).nullable()))
                .toList();
        SortedMap<String, Integer> columnCounts = new TreeMap<>();
        plan.getStreams()
                .forEach(stream -> columnCounts.put(
                        stream.name(), stream.listRecordColumns().size()));
        return new Definition.View(view.name(), owner, view.query().text(), columns, columnCounts);
    }

    /** Validates a function, and derives its type. {@code jarCheck} gets the path of a JAR before it is read, and may throw. */
    public static Definition translateFunction(
            Statement.CreateFunction function,
            String owner,
            Map<String, Definition> definitions,
            Consumer<String> jarCheck) {
        if (!isUndefinedFunction(function.name())) {
            throw new QueryException(
                    SqlState.DUPLICATE_OBJECT,
                    "\"%s\" already has a meaning in expressions; choose another name".formatted(function.name()));
        }
        SqlType declared = function.resultType();
        if (function.javaBody() != null && declared != null) {
            return new Definition.SqlFunction(
                    function.name(),
                    owner,
                    function.body().text(),
                    function.parameters(),
                    declared,
                    function.javaBody().loadRoutine(function.name(), function.parameters(), declared, jarCheck));
        }
        Expression body = new QueryBinder(function.body(), definitions, null)
                .bindExpression(
                        function.name(),
                        function.parameters(),
                        value -> declared == null
                                ? Coercions.requireStorable(value)
                                : Coercions.requireType(value, declared, "the result"));
        return new Definition.SqlFunction(
                function.name(), owner, function.body().text(), function.parameters(), body.type(), null);
    }

    /** Translates a scalar expression over the {@code columns} of {@code table}, and converts it to {@code type}. */
    public static Expression translateExpression(SqlText expression, String table, List<Column> columns, SqlType type) {
        return new QueryBinder(expression)
                .bindExpression(table, columns, value -> Coercions.requireType(value, type, "the expression"));
    }

    /** Is {@link #translateExpression} for a value of {@code INSERT} or {@code UPDATE}, which an integer {@code type} rounds. */
    public static Expression translateAssignment(SqlText expression, String table, List<Column> columns, SqlType type) {
        return new QueryBinder(expression).bindExpression(table, columns, value -> assignValue(value, type));
    }

    /** Returns the input of the expressions of {@code ON CONFLICT}: the {@code columns} of the stored row, and then of the new one. */
    public static List<Column> listConflictColumns(List<Column> columns) {
        return Stream.concat(
                        columns.stream(),
                        columns.stream()
                                .map(column ->
                                        new Column("$excluded_" + column.name(), column.type(), column.nullable())))
                .toList();
    }

    /** Is {@link #translateAssignment} over the {@link #listConflictColumns}. */
    public static Expression translateConflictValue(
            SqlText expression, String table, List<Column> columns, SqlType type) {
        return new QueryBinder(expression)
                .bindConflictExpression(table, listConflictColumns(columns), value -> assignValue(value, type));
    }

    /** Translates the {@code WHERE} clause of {@code ON CONFLICT} over the {@link #listConflictColumns}. */
    public static Expression translateConflictCondition(SqlText condition, String table, List<Column> columns) {
        return new QueryBinder(condition)
                .bindConflictExpression(
                        table, listConflictColumns(columns), value -> Coercions.requireBoolean(value, "the condition"));
    }

    private static Expression assignValue(Expression value, SqlType type) {
        Expression adapted = Coercions.adaptLiteral(value, type);
        boolean hasFraction =
                TypeRules.isNumeric(adapted.type()) && !adapted.type().isInteger();
        return Coercions.requireType(
                type.isInteger() && hasFraction ? LibraryCalls.buildCall(ScalarFunction.ROUND, adapted) : adapted,
                type,
                "the expression");
    }

    /** Translates a condition that is evaluated once, over the {@code columns} of {@code table}. */
    public static Expression translateCondition(
            SqlText condition,
            String table,
            List<Column> columns,
            Map<String, Definition> definitions,
            Instant statementTime) {
        return new QueryBinder(condition, definitions, statementTime)
                .bindExpression(table, columns, value -> Coercions.requireBoolean(value, "the condition"));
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

    /** Binds a call, which is the one test that covers keywords, aggregates and every kind of built-in function. */
    private static boolean isUndefinedFunction(String name) {
        try {
            var _ = translateSelect(SqlText.of("SELECT " + name + "()"), List.of(), Map.of(), Instant.EPOCH);
            return false;
        } catch (QueryException error) {
            return Objects.equals(
                    error.getMessage(),
                    ScalarFunctions.createUndefinedError(name.toUpperCase(Locale.ROOT))
                            .getMessage());
        }
    }
}

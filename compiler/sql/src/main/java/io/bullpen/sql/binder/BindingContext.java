package io.bullpen.sql.binder;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.functions.aggregate.AggregateDefinition;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Lambda;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.ScanNode;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.jspecify.annotations.Nullable;

/** The state that the binders of one query share: its syntax, and the columns of its plan. */
final class BindingContext {
    private static final int MAX_SCAN_COUNT = 64;

    private final DefinitionExpander expander;
    private final ComputedTables computedTables = new ComputedTables();
    private final Map<String, Boolean> nullabilityByColumn = new HashMap<>();

    /** Bounds that a window table function exposes, which have no value until GROUP BY replaces them. */
    private final Set<ColumnReference> ungroupedBounds = new HashSet<>();

    /** Event times that are a window_time for some rows, and so up to 1 ms below the time of those rows. */
    private final Set<Expression> inexactTimes = new HashSet<>();

    private final IdentityHashMap<SqlSelect, DistinctOn> distinctOnClauses = new IdentityHashMap<>();

    /** The terms of ORDER BY, by identity. Some are appended to the select list. */
    private final Set<SqlNode> sortTerms = Collections.newSetFromMap(new IdentityHashMap<>());

    /** The expression of each select item in its latest binding. */
    private final IdentityHashMap<SqlNode, Expression> expressionsBySelectItem = new IdentityHashMap<>();

    /** The value of each scalar subquery, EXISTS and IN (SELECT ...) in its latest binding. */
    private final IdentityHashMap<SqlNode, Expression> valuesBySubquery = new IdentityHashMap<>();

    private final @Nullable Instant statementTime;
    private @Nullable SqlSelect changingSelect;
    private boolean allowsChangingDefinition;
    private int generatedNameCount;
    private int scanCount;

    BindingContext(DefinitionExpander expander, @Nullable Instant statementTime) {
        this.expander = expander;
        this.statementTime = statementTime;
    }

    ComputedTables getComputedTables() {
        return computedTables;
    }

    /** Returns true if {@code relation} can become stored rows, which allow SQL that a standing query or a view cannot have. */
    boolean canStoreRows(Relation relation) {
        return statementTime != null
                && !expander.isExpanding()
                && changingSelect == null
                && (relation.window() == null || relation.window().grouped());
    }

    /** Parses a query that may have EMIT CHANGES, and notes the SELECT to which that belongs. */
    SqlNode parseOutermostQuery(QuerySyntax syntax) {
        SqlNode query = syntax.parseOutermostQuery();
        EmitClause clause = syntax.getEmitClause();
        if (clause != null) {
            SqlNode body = query instanceof SqlOrderBy ordered ? ordered.query : query;
            if (!((body instanceof SqlWith with ? with.body : body) instanceof SqlSelect select)) {
                throw clause.createUnsupportedError(
                        "EMIT CHANGES needs one SELECT with GROUP BY; move the rest of the query to a subquery");
            }
            changingSelect = select;
        }
        return query;
    }

    /** Returns false for a SELECT that runs once and has no EMIT CHANGES, because it could store the rows of LATEST. */
    boolean allowsRevisedRows() {
        return statementTime == null || changingSelect != null || allowsChangingDefinition;
    }

    /** Is for a statement that only stands for one definition. */
    void allowChangingDefinition() {
        allowsChangingDefinition = true;
    }

    /** Parses the text of a view or a standing query that another query reads. */
    SqlNode parseDefinition(QuerySyntax syntax) {
        return allowsChangingDefinition && expander.getDepth() == 1 ? parseOutermostQuery(syntax) : syntax.parseQuery();
    }

    @Nullable
    EmitClause findEmitClause(SqlSelect select) {
        return select.equals(changingSelect) ? expander.getSyntax().getEmitClause() : null;
    }

    DefinitionExpander getExpander() {
        return expander;
    }

    /** Returns null if the result must not depend on the clock. */
    @Nullable
    Instant getStatementTime() {
        return statementTime;
    }

    /** Returns the DISTINCT ON clause of {@code query}, with the {@code order} that the first call for it passed. */
    @Nullable
    DistinctOn resolveDistinctOn(SqlNode query, List<SqlNode> order) {
        SqlNode body = query instanceof SqlWith with ? with.body : query;
        return body instanceof SqlSelect select
                ? distinctOnClauses.computeIfAbsent(select, _ -> DistinctOn.extractClause(select, order))
                : null;
    }

    void recordSubquery(SqlNode subquery, Expression value) {
        valuesBySubquery.put(subquery, value);
    }

    @Nullable
    Expression findSubqueryValue(SqlNode subquery) {
        return valuesBySubquery.get(subquery);
    }

    void markSortTerm(SqlNode term) {
        sortTerms.add(term);
    }

    boolean isSortTerm(SqlNode item) {
        return sortTerms.contains(item);
    }

    void recordSelectItem(SqlNode item, Expression expression) {
        expressionsBySelectItem.put(item, expression);
    }

    /** Returns true if two items of one select list have been bound to the same expression. */
    boolean haveSameExpression(SqlNode firstItem, SqlNode secondItem) {
        Expression first = expressionsBySelectItem.get(firstItem);
        return first != null && first.equals(expressionsBySelectItem.get(secondItem));
    }

    boolean isAsOfJoin(SqlJoin join) {
        return expander.getSyntax()
                .getToken(join.getJoinTypeNode().getParserPosition())
                .matches("asof");
    }

    /** Bounds the size of the plan, in which each use of a common table expression is a copy. */
    void countScan(SqlNode node) {
        if (++scanCount > MAX_SCAN_COUNT) {
            throw createError(node, SqlState.PROGRAM_LIMIT_EXCEEDED, describeScanLimit());
        }
    }

    /** Counts the scans of a further copy of {@code node}. */
    void countScans(LogicalNode node) {
        if (node instanceof ScanNode && ++scanCount > MAX_SCAN_COUNT) {
            throw new QueryException(SqlState.PROGRAM_LIMIT_EXCEEDED, describeScanLimit());
        }
        node.getInputs().forEach(this::countScans);
    }

    private static String describeScanLimit() {
        return "query reads tables more than %d times; split it".formatted(MAX_SCAN_COUNT);
    }

    void markInexactTime(Expression eventTime) {
        inexactTimes.add(eventTime);
    }

    boolean hasInexactTime(Relation relation) {
        return inexactTimes.contains(relation.eventTime());
    }

    QueryException createError(SqlNode node, SqlState state, String message) {
        return expander.getSyntax().getToken(node.getParserPosition()).createError(state, message);
    }

    QueryException createUnsupportedError(SqlNode node, String message) {
        return createError(node, SqlState.FEATURE_NOT_SUPPORTED, message);
    }

    /** Runs {@code action}, and gives the position of {@code node} to an error that has none. */
    <T> T locateErrors(SqlNode node, Supplier<T> action) {
        try {
            return action.get();
        } catch (QueryException error) {
            throw error.getPosition() > 0
                    ? error
                    : createError(node, error.getState(), String.valueOf(error.getMessage()));
        }
    }

    ColumnReference declareColumn(Column column) {
        nullabilityByColumn.put(column.name(), column.nullable());
        return new ColumnReference(column.name(), column.type());
    }

    /** Declares a column with a unique name that contains {@code label}. */
    ColumnReference createColumn(String label, SqlType type, boolean nullable) {
        generatedNameCount++;
        return declareColumn(new Column("$" + label + "_" + generatedNameCount, type, nullable));
    }

    /** Declares the result column of {@code call}. No window or frame is empty, so most calls are NULL only for NULLs. */
    AggregateCall nameCall(AggregateCall call) {
        boolean nullable = call.function().hasTrait(AggregateDefinition.Trait.NULLABLE)
                || (!call.function().hasTrait(AggregateDefinition.Trait.COUNTING)
                        && call.listArguments().stream().anyMatch(this::isNullable));
        String label = call.function().name().toLowerCase(Locale.ROOT);
        return call.withName(createColumn(label, call.type(), nullable).name());
    }

    ColumnReference createUngroupedBound(String label, SqlType type) {
        ColumnReference bound = createColumn(label, type, false);
        ungroupedBounds.add(bound);
        return bound;
    }

    /** Notes that a node gives values to the bounds of {@code window}. */
    void markComputable(WindowColumns window) {
        ungroupedBounds.remove(window.start());
        ungroupedBounds.remove(window.end());
    }

    /** Returns {@code expression}, which is about to enter the plan and so must not read an ungrouped window bound. */
    Expression requireComputable(SqlNode node, Expression expression) {
        if (!ungroupedBounds.isEmpty()
                && !Collections.disjoint(ungroupedBounds, Expressions.collectColumns(expression))) {
            throw createUnsupportedError(
                    node,
                    "window columns have values only after GROUP BY window_start, window_end; use them in the select"
                            + " list or HAVING clause of that aggregation, or beside a ROW_NUMBER that is partitioned by them");
        }
        return expression;
    }

    /** Returns false only if {@code expression} can never be NULL. */
    boolean isNullable(Expression expression) {
        return isNullable(expression, column -> nullabilityByColumn.getOrDefault(column.name(), true));
    }

    private static boolean isNullable(Expression expression, Predicate<ColumnReference> isColumnNullable) {
        if (!(expression instanceof Call call)) {
            return expression instanceof ColumnReference column
                    ? isColumnNullable.test(column)
                    : expression instanceof Literal literal && literal.text() == null;
        }
        List<Expression> arguments = call.arguments();
        Predicate<Expression> isOperandNullable = operand -> isNullable(operand, isColumnNullable);
        return switch (call.function()) {
            case IS_NULL -> false;
            case TRY_CAST -> true;
            case COALESCE -> arguments.stream().allMatch(isOperandNullable);
            case CASE ->
                IntStream.range(0, arguments.size())
                        .filter(index -> index % 2 == 1 || index == arguments.size() - 1)
                        .anyMatch(index -> isOperandNullable.test(arguments.get(index)));
            case APPLY -> {
                Set<ColumnReference> nullable = Expressions.collectColumns(Lambda.getBody(call));
                nullable.removeIf(parameter -> !isOperandNullable.test(Lambda.getArgument(call, parameter)));
                yield isNullable(Lambda.getBody(call), nullable::contains);
            }
            default -> arguments.stream().anyMatch(isOperandNullable);
        };
    }
}

package io.bullpen.planner.normalization;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.SortKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Maps the columns of a logical node to expressions over physical columns, which inlines projections. */
final class ColumnBindings {
    /** Nested projections that each use a column twice double the inlined size at every level. */
    private static final int MAX_EXPRESSION_NODES = 1_000_000;

    private final Map<ColumnReference, Expression> expressions = new LinkedHashMap<>();
    private final Consumer<Expression> readListener;

    /** Creates bindings that pass each resolved expression to {@code readListener}, also after a projection. */
    ColumnBindings(Consumer<Expression> readListener) {
        this.readListener = readListener;
    }

    Set<ColumnReference> listColumns() {
        return expressions.keySet();
    }

    void bindColumn(String logicalName, Expression expression) {
        expressions.put(new ColumnReference(logicalName, expression.type()), expression);
    }

    Expression resolveExpression(Expression logical) {
        Expression resolved = inlineColumns(logical);
        readListener.accept(resolved);
        return resolved;
    }

    /** Is {@link #resolveExpression} for a column that the query may never read. */
    Expression inlineColumns(Expression logical) {
        Expression resolved = Expressions.substitute(logical, expressions);
        countNodes(resolved, 0);
        return resolved;
    }

    List<Expression> resolveExpressions(List<Expression> logical) {
        return logical.stream().map(this::resolveExpression).toList();
    }

    SortKey resolveSortKey(SortKey key) {
        return new SortKey(resolveExpression(key.expression()), key.descending(), key.nullsFirst());
    }

    AggregateCall resolveCall(AggregateCall call) {
        return call.mapArguments(this::resolveExpression);
    }

    /** Returns the bindings after a projection to {@code columns}. */
    ColumnBindings projectColumns(List<NamedExpression> columns) {
        ColumnBindings projected = new ColumnBindings(readListener);
        columns.forEach(column -> projected.bindColumn(column.name(), inlineColumns(column.expression())));
        return projected;
    }

    private static int countNodes(Expression expression, int previousCount) {
        if (previousCount >= MAX_EXPRESSION_NODES) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "an expression has more than " + MAX_EXPRESSION_NODES
                            + " terms after its subqueries are expanded; refer to computed columns fewer times");
        }
        int count = previousCount + 1;
        if (expression instanceof Call call) {
            for (Expression argument : call.arguments()) {
                count = countNodes(argument, count);
            }
        }
        return count;
    }
}

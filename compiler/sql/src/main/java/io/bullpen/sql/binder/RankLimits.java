package io.bullpen.sql.binder;

import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.TopNNode;
import java.util.ArrayList;
import java.util.List;

/** Turns an upper bound on the rank in a filter into the limit of the top-N node below it. */
final class RankLimits {
    private RankLimits() {}

    /** Filters {@code input}. Taking out a conjunct is sound because it is never NULL and FALSE prevails over errors. */
    static LogicalNode buildFilter(LogicalNode input, Expression predicate) {
        if (!(input instanceof TopNNode topN)) {
            return new FilterNode(input, predicate);
        }
        int limit = topN.limit();
        List<Expression> remaining = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
            long bound = findUpperBound(conjunct, topN.rank());
            if (bound > 0) {
                limit = (int) Math.min(limit, bound);
            } else {
                remaining.add(conjunct);
            }
        }
        LogicalNode limited = topN.withLimit(limit);
        return remaining.isEmpty() ? limited : new FilterNode(limited, Expressions.combineConjuncts(remaining));
    }

    /** Returns a positive n only if {@code conjunct} is equivalent to {@code rank <= n}. */
    private static long findUpperBound(Expression conjunct, ColumnReference rank) {
        if (!(conjunct instanceof Call call
                && call.arguments().getFirst().equals(rank)
                && call.arguments().getLast() instanceof Literal literal
                && literal.toValue() instanceof Long bound
                && bound > 0)) {
            return 0;
        }
        return switch (call.function()) {
            case LESS_OR_EQUAL -> bound;
            case LESS -> bound - 1;
            case EQUAL -> bound == 1 ? 1 : 0;
            default -> 0;
        };
    }
}

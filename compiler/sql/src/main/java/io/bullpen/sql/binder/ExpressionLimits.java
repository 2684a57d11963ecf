package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;

/**
 * Bounds the size and depth of an expression tree. Inlining and forms such as BETWEEN repeat an operand, so short text
 * can describe an exponentially large tree.
 */
final class ExpressionLimits {
    private static final int MAX_NODE_COUNT = 100_000;
    private static final int MAX_DEPTH = 200;

    private ExpressionLimits() {}

    static Expression requireWithinLimits(Expression expression) {
        var _ = countNodes(expression, 1);
        return expression;
    }

    static void requireDepth(int depth) {
        if (depth > MAX_DEPTH) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "expression is more than %d operations deep; group its terms with parentheses"
                            .formatted(MAX_DEPTH));
        }
    }

    private static int countNodes(Expression expression, int depth) {
        requireDepth(depth);
        int nodeCount = 1;
        if (expression instanceof Call call) {
            for (Expression argument : call.arguments()) {
                nodeCount += countNodes(argument, depth + 1);
                if (nodeCount > MAX_NODE_COUNT) {
                    throw new QueryException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "expression expands to more than %d terms; simplify it, or join a reference table"
                                    .formatted(MAX_NODE_COUNT));
                }
            }
        }
        return nodeCount;
    }
}

package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Lambda;

/**
 * Bounds the size and depth of an expression tree. Definitions that use each other can describe a huge tree in short text.
 */
final class ExpressionLimits {
    private static final int MAX_NODE_COUNT = 100_000;
    private static final int MAX_DEPTH = 200;

    private ExpressionLimits() {}

    /** Fails if {@code expression} exceeds a limit. */
    static int countNodes(Expression expression) {
        return countNodes(expression, 1);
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
        int nodeCount = expression instanceof Lambda lambda ? countNodes(lambda.body(), depth) : 1;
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

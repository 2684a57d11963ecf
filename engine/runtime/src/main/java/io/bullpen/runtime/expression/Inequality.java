package io.bullpen.runtime.expression;

import io.bullpen.plan.expression.ScalarFunction;
import org.jspecify.annotations.Nullable;

/**
 * A comparison by order.
 *
 * @param greater true if it holds where the first operand is the greater one
 * @param inclusive true if it holds for equal operands
 */
record Inequality(boolean greater, boolean inclusive) {
    static @Nullable Inequality find(ScalarFunction function) {
        return switch (function) {
            case LESS -> new Inequality(false, false);
            case LESS_OR_EQUAL -> new Inequality(false, true);
            case GREATER -> new Inequality(true, false);
            case GREATER_OR_EQUAL -> new Inequality(true, true);
            default -> null;
        };
    }
}

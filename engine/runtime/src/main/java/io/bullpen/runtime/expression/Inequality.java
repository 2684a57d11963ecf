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
            case LESS -> new Inequality(/* greater= */ false, /* inclusive= */ false);
            case LESS_OR_EQUAL -> new Inequality(/* greater= */ false, /* inclusive= */ true);
            case GREATER -> new Inequality(/* greater= */ true, /* inclusive= */ false);
            case GREATER_OR_EQUAL -> new Inequality(/* greater= */ true, /* inclusive= */ true);
            default -> null;
        };
    }
}

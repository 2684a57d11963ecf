package io.bullpen.runtime.expression;

import java.util.Arrays;
import java.util.function.DoubleSupplier;

/**
 * Decides whether a generated loop can overflow in the current batch. The bound of a result never falls as those of the
 * inputs rise, so it is computed again only when an input exceeds the bound with which it was last found safe.
 */
final class OverflowCheck {
    /** The safe bound of an input on which the result's bound does not depend. */
    private static final double UNUSED = Double.POSITIVE_INFINITY;

    private ScopeColumn[] inputs = {};
    private double[] safeBounds = {};
    private boolean safe;

    /** Returns a supplier of the magnitude bound of {@code input}, for use in the argument of {@link #isSafe}. */
    DoubleSupplier bindInput(ScopeColumn input) {
        int index = inputs.length;
        inputs = Arrays.copyOf(inputs, index + 1);
        inputs[index] = input;
        safeBounds = Arrays.copyOf(safeBounds, index + 1);
        safeBounds[index] = UNUSED;
        return () -> {
            safeBounds[index] = input.readMagnitudeBound();
            return safeBounds[index];
        };
    }

    boolean isSafe(DoubleSupplier resultBound) {
        for (int i = 0; safe && i < inputs.length; i++) {
            safe = safeBounds[i] == UNUSED || inputs[i].readMagnitudeBound() <= safeBounds[i];
        }
        safe = safe || !Double.isNaN(resultBound.getAsDouble());
        return safe;
    }
}

package io.bullpen.runtime.expression;

import io.bullpen.data.Vector;
import java.util.function.IntPredicate;

/** The functions that compare values of any type. */
final class ComparisonKernels {
    private ComparisonKernels() {}

    static StrictKernel createComparison(IntPredicate acceptsOrder) {
        return (arguments, row, result) -> {
            int order = VectorRows.compareValues(arguments[0], row, arguments[1], row);
            VectorRows.setBoolean(result, row, acceptsOrder.test(order));
        };
    }

    /** Yields the argument whose order relative to every other one satisfies {@code prefersOrder}. */
    static StrictKernel createExtreme(IntPredicate prefersOrder) {
        return (arguments, row, result) -> {
            Vector extreme = arguments[0];
            for (int i = 1; i < arguments.length; i++) {
                if (prefersOrder.test(VectorRows.compareValues(arguments[i], row, extreme, row))) {
                    extreme = arguments[i];
                }
            }
            VectorRows.copyRow(extreme, row, result, row);
        };
    }
}

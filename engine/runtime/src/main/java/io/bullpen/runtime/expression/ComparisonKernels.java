package io.bullpen.runtime.expression;

import io.bullpen.data.Decimals;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.functions.StrictKernel;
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
            int scale = extreme.getType().scale();
            if (scale == result.getType().scale()) {
                VectorRows.copyRow(extreme, row, result, row);
            } else {
                Decimals.rescale(extreme.getHighWord(row), extreme.getWords()[row], scale, result, row);
            }
        };
    }
}

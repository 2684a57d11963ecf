package io.bullpen.runtime.expression;

import io.bullpen.runtime.RowMask;
import java.util.function.Supplier;

/** Runs a {@link MaskPredicate} for all filters of a scope that have its predicate. */
final class SharedPredicate {
    /** A filter with fewer rows than one in this many runs the predicate alone, which then need not compute its operand for all rows. */
    private static final int MAX_ROWS_PER_SELECTED_ROW = 4;

    private final ExpressionScope scope;
    private final MaskPredicate predicate;
    private final Supplier<RowMask> maskBuffer;
    private int filterCount;
    private long maskBatchNumber = -1;
    private boolean hasMask;

    SharedPredicate(ExpressionScope scope, MaskPredicate predicate) {
        this.scope = scope;
        this.predicate = predicate;
        maskBuffer = scope.getBorrower().bindBuffer(RowMask.class, RowMask::new);
    }

    RowFilter bindFilter(RowFilter fallback) {
        filterCount++;
        return mask -> {
            if (!tryKeepRows(mask)) {
                fallback.filterRows(mask);
            }
        };
    }

    private boolean tryKeepRows(RowMask mask) {
        if (maskBatchNumber != scope.getBatchNumber()) {
            if (filterCount == 1 || mask.countRows() * MAX_ROWS_PER_SELECTED_ROW < scope.getRowCount()) {
                return predicate.tryKeepRows(mask);
            }
            maskBuffer.get().selectAll(scope.getRowCount());
            hasMask = predicate.tryKeepRows(maskBuffer.get());
            maskBatchNumber = scope.getBatchNumber();
        }
        if (hasMask) {
            mask.intersectWith(maskBuffer.get().getWords());
        }
        return hasMask;
    }
}

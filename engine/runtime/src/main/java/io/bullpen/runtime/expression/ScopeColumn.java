package io.bullpen.runtime.expression;

import io.bullpen.data.Vector;
import io.bullpen.runtime.ColumnReader;
import org.jspecify.annotations.Nullable;

/** An expression of a scope. Its column and its magnitude bound are each computed at most once per batch. */
final class ScopeColumn implements ColumnReader {
    /** A consumer that needs fewer rows than one in this many does not cause the whole column to be copied. */
    private static final int MIN_ROWS_PER_SPARSE_ROW = 4;

    private final ExpressionScope scope;
    private final ColumnReader source;
    private final boolean canSkipRows;
    private @Nullable Vector column;
    private long columnBatchNumber;
    private double bound;
    private long boundBatchNumber = -1;

    ScopeColumn(ExpressionScope scope, ColumnReader source) {
        this.scope = scope;
        this.source = source;
        canSkipRows = source.canSkipRows();
    }

    @Override
    public Vector read() {
        if (column == null || columnBatchNumber != scope.getBatchNumber()) {
            column = source.read();
            columnBatchNumber = scope.getBatchNumber();
        }
        return column;
    }

    @Override
    public void gatherRows(int[] rows, int count, Vector target) {
        if (canSkipRows
                && columnBatchNumber != scope.getBatchNumber()
                && count * MIN_ROWS_PER_SPARSE_ROW <= scope.getRowCount()) {
            source.gatherRows(rows, count, target);
        } else {
            target.gather(read(), rows, count);
        }
    }

    @Override
    public boolean canSkipRows() {
        return canSkipRows;
    }

    /** Returns an upper bound of the absolute values in the current batch. */
    double readMagnitudeBound() {
        if (boundBatchNumber != scope.getBatchNumber()) {
            bound = MagnitudeBounds.computeBound(read(), scope.getRowCount());
            boundBatchNumber = scope.getBatchNumber();
        }
        return bound;
    }
}

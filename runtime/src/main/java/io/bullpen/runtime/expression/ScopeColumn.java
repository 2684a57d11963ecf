package io.bullpen.runtime.expression;

import io.bullpen.data.Vector;
import io.bullpen.runtime.ColumnReader;
import org.jspecify.annotations.Nullable;

/** An expression of a scope. Its column and its magnitude bound are each computed at most once per batch. */
final class ScopeColumn implements ColumnReader {
    private final ExpressionScope scope;
    private final ColumnReader source;
    private @Nullable Vector column;
    private long columnBatchNumber;
    private double bound;
    private long boundBatchNumber = -1;

    ScopeColumn(ExpressionScope scope, ColumnReader source) {
        this.scope = scope;
        this.source = source;
    }

    @Override
    public Vector read() {
        if (column == null || columnBatchNumber != scope.getBatchNumber()) {
            column = source.read();
            columnBatchNumber = scope.getBatchNumber();
        }
        return column;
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

package io.bullpen.runtime.expression;

import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Estimates;
import io.bullpen.runtime.RowMask;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An expression of a scope. Its column, and each fact about that column, is computed at most once per batch. */
final class ScopeColumn implements ColumnReader {
    /** Consumers that together need at most this share of the rows do not cause the whole column to be computed. */
    private static final double MAX_SPARSE_SHARE = 0.25;

    /** Replaces {@link #MAX_SPARSE_SHARE} for a decimal kernel, which costs far more per row than gathering its arguments. */
    private static final double MAX_SPARSE_SHARE_OF_DECIMAL_KERNEL = 0.8;

    private final ExpressionScope scope;
    private final Expression expression;
    private final ColumnReader source;
    private final boolean sourceSkipsRows;
    private final double maxSparseShare;
    private final BufferPool.Borrower borrower;
    private final Supplier<RowMask> maskBuffer;
    private @Nullable SubsetEvaluator subsetEvaluator;
    private @Nullable Vector column;
    private long columnBatchNumber = -1;
    private double bound;
    private long boundBatchNumber = -1;
    private boolean hasErrors;
    private long errorBatchNumber = -1;
    private long maskBatchNumber = -1;
    private long requestedRowCount;
    private long requestBatchNumber = -1;
    private boolean dense;
    private boolean previousBatchDense;

    /** {@code source} takes the buffer of its result from {@code borrower}. */
    ScopeColumn(ExpressionScope scope, Expression expression, ColumnReader source, BufferPool.Borrower borrower) {
        this.scope = scope;
        this.expression = expression;
        this.source = source;
        this.borrower = borrower;
        sourceSkipsRows = source.canSkipRows();
        maxSparseShare = source instanceof KernelReader && expression.type().kind() == TypeKind.DECIMAL
                ? MAX_SPARSE_SHARE_OF_DECIMAL_KERNEL
                : MAX_SPARSE_SHARE;
        maskBuffer = scope.getBorrower().bindBuffer(RowMask.class, RowMask::new);
    }

    @Override
    public Vector read() {
        if (column == null || columnBatchNumber != scope.getBatchNumber()) {
            column = source.read();
            columnBatchNumber = scope.getBatchNumber();
            scope.returnAfterBatch(borrower);
        }
        return column;
    }

    @Override
    public void gatherRows(int[] rows, int count, Vector target) {
        if (requestRows(count)) {
            target.gather(read(), rows, count);
        } else {
            computeRows(rows, count, target);
        }
    }

    @Override
    public boolean canSkipRows() {
        return sourceSkipsRows || expression instanceof Call;
    }

    @Override
    public boolean canEstimate() {
        return source.canEstimate();
    }

    @Override
    public @Nullable Estimates readEstimates() {
        boolean recentlyDense = dense && requestBatchNumber >= scope.getBatchNumber() - 1;
        return columnBatchNumber == scope.getBatchNumber() || recentlyDense ? null : source.readEstimates();
    }

    /** Returns true for an inequality whose operands are too slow to compute for every row. */
    boolean isEstimatedComparison() {
        return source instanceof EstimatedComparison estimated && estimated.avoidsSlowEvaluation();
    }

    /** Notes that a consumer needs {@code count} rows, and returns true if it should read the whole column. */
    boolean requestRows(int count) {
        if (requestBatchNumber != scope.getBatchNumber()) {
            requestBatchNumber = scope.getBatchNumber();
            requestedRowCount = 0;
            previousBatchDense = dense;
        }
        requestedRowCount += count;
        dense = requestedRowCount > maxSparseShare * scope.getRowCount();
        return dense || previousBatchDense || columnBatchNumber == requestBatchNumber || !canSkipRows();
    }

    /** Is {@link #gatherRows} after {@link #requestRows} has returned false. */
    void computeRows(int[] rows, int count, Vector target) {
        if (sourceSkipsRows) {
            source.gatherRows(rows, count, target);
            return;
        }
        if (subsetEvaluator == null) {
            subsetEvaluator = new SubsetEvaluator(scope, (Call) expression);
        }
        subsetEvaluator.computeRows(rows, count, target);
    }

    /** Returns the mask of the TRUE rows. A column that was computed only for it is returned while it is in the cache. */
    long[] readTrueRows() {
        if (maskBatchNumber == scope.getBatchNumber()) {
            return maskBuffer.get().getWords();
        }
        boolean hasOtherReaders = columnBatchNumber == scope.getBatchNumber();
        if (!hasOtherReaders
                && source instanceof EstimatedComparison estimated
                && estimated.trySelectTrue(maskBuffer.get())) {
            hasErrors = false;
            errorBatchNumber = scope.getBatchNumber();
        } else {
            maskBuffer.get().selectTrue(read(), scope.getRowCount());
            if (!hasErrors() && !hasOtherReaders) {
                columnBatchNumber = -1;
                borrower.returnBuffers();
            }
        }
        maskBatchNumber = scope.getBatchNumber();
        return maskBuffer.get().getWords();
    }

    boolean hasErrors() {
        if (errorBatchNumber != scope.getBatchNumber()) {
            hasErrors = read().hasErrors(scope.getRowCount());
            errorBatchNumber = scope.getBatchNumber();
        }
        return hasErrors;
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

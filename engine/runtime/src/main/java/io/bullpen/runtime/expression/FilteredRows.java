package io.bullpen.runtime.expression;

import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.Origin;
import io.bullpen.runtime.RowMask;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows of a batch that pass a list of filters. Only a mask is computed, until a consumer reads a column. */
final class FilteredRows implements Origin {
    private final ExpressionScope scope;
    private final @Nullable Origin input;
    private final List<RowFilter> filters;
    private final Supplier<RowMask> maskBuffer;
    private final BufferPool.Borrower rowBorrower;
    private final Supplier<int[]> rowBuffer;
    private long batchNumber = -1;
    private int rowCount;
    private boolean hasRowIndexes;

    /** {@code input} is a subset of {@code scope}, or null for all of its rows. */
    FilteredRows(ExpressionScope scope, @Nullable Origin input, List<RowFilter> filters) {
        this.scope = scope;
        this.input = input;
        this.filters = filters;
        maskBuffer = scope.getBorrower().bindBuffer(RowMask.class, RowMask::new);
        rowBorrower = scope.getPool().createBorrower();
        rowBuffer = rowBorrower.bindIndexArray();
    }

    @Override
    public ExpressionScope getScope() {
        return scope;
    }

    @Override
    public long[] readMask() {
        return computeMask().getWords();
    }

    @Override
    public int readRowCount() {
        computeMask();
        return rowCount;
    }

    @Override
    public int[] readRows() {
        if (input == null) {
            return RowMask.listAllRows();
        }
        if (readRowCount() == input.readRowCount()) {
            return input.readRows();
        }
        if (!hasRowIndexes) {
            maskBuffer.get().listRows(rowBuffer.get());
            hasRowIndexes = true;
        }
        return rowBuffer.get();
    }

    /** Lets the next filter reuse the array of {@link #readRows} while it is in the cache. */
    void releaseRows() {
        hasRowIndexes = false;
        rowBorrower.returnBuffers();
    }

    private RowMask computeMask() {
        RowMask mask = maskBuffer.get();
        if (batchNumber == scope.getBatchNumber()) {
            return mask;
        }
        if (input == null) {
            mask.selectAll(scope.getRowCount());
        } else {
            mask.copyFrom(input.readMask(), scope.getRowCount());
        }
        for (int i = 0; i < filters.size() && !mask.isEmpty(); i++) {
            filters.get(i).filterRows(mask);
        }
        batchNumber = scope.getBatchNumber();
        rowCount = mask.countRows();
        hasRowIndexes = false;
        return mask;
    }
}

package io.bullpen.runtime.expression;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.RowMask;
import java.util.function.Supplier;

/** Removes and reports the rows in which a column is an error. For a predicate, it keeps only the TRUE ones. */
final class ColumnFilter implements RowFilter {
    private final ExpressionScope scope;
    private final ScopeColumn column;
    private final boolean predicate;
    private final RowErrorListener errorListener;
    private final BufferPool.Borrower borrower;
    private final Supplier<int[]> rowBuffer;
    private final Supplier<Vector> valueBuffer;

    ColumnFilter(ExpressionScope scope, Expression expression, boolean predicate, RowErrorListener errorListener) {
        this.scope = scope;
        this.predicate = predicate;
        this.errorListener = errorListener;
        column = scope.bindColumn(expression);
        borrower = scope.getPool().createBorrower();
        rowBuffer = borrower.bindIndexArray();
        valueBuffer = borrower.bindVector(expression.type());
    }

    @Override
    public void filterRows(RowMask mask) {
        int count = mask.countRows();
        if (!column.requestRows(count)) {
            filterFewRows(mask, count);
            return;
        }
        long[] trueRows = predicate ? column.readTrueRows() : null;
        if (column.hasErrors()) {
            removeErrors(mask);
        }
        if (trueRows != null) {
            mask.intersectWith(trueRows);
        }
    }

    private void removeErrors(RowMask mask) {
        Vector values = column.read();
        for (int row = 0; row < scope.getRowCount(); row++) {
            if (values.getMark(row) > Vector.NULL && mask.containsRow(row)) {
                removeRow(mask, row, values.getMark(row));
            }
        }
    }

    private void filterFewRows(RowMask mask, int count) {
        int[] rows = rowBuffer.get();
        Vector values = valueBuffer.get();
        mask.listRows(rows);
        column.computeRows(rows, count, values);
        for (int i = 0; i < count; i++) {
            byte mark = values.getMark(i);
            if (mark > Vector.NULL || (predicate && (mark == Vector.NULL || values.getWords()[i] == 0))) {
                removeRow(mask, rows[i], mark);
            }
        }
        borrower.returnBuffers();
    }

    private void removeRow(RowMask mask, int row, byte mark) {
        mask.removeRow(row);
        if (mark > Vector.NULL) {
            errorListener.onRowError(row, Vector.toError(mark));
        }
    }
}

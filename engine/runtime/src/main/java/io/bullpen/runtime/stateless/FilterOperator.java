package io.bullpen.runtime.stateless;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.expression.RowSelector;
import java.util.function.Supplier;

/** Passes on the rows that a selector chooses. Nothing downstream runs for a batch in which it chooses none. */
public final class FilterOperator implements Operator {
    private final InputBinder input;
    private final BufferPool.Borrower borrower;
    private final Supplier<int[]> inputRowBuffer;
    private final RowSelector selector;
    private final BatchConsumer downstream;
    private RowSelector.Selection selection = new RowSelector.Selection(new int[0], 0);
    private int inputRowCount;

    public FilterOperator(InputBinder input, RowSelector selector, BatchConsumer downstream) {
        this.input = input;
        this.selector = selector;
        this.downstream = downstream;
        borrower = input.getPool().createBorrower();
        inputRowBuffer = borrower.bindIndexArray();
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        return bindSelected(column);
    }

    /** Returns the selected rows of an expression that is evaluated over the input. Each read copies them again. */
    public ColumnReader bindSelected(Expression expression) {
        return new SelectedColumn(input.bind(expression), borrower.bindVector(expression.type()));
    }

    /** Returns the input index of each row of the current output batch. */
    public int[] getSelectedRows() {
        return selection.listRows(inputRowCount);
    }

    int getSelectedCount() {
        return selection.count();
    }

    @Override
    public long getIdleEndNanos() {
        return Long.MAX_VALUE;
    }

    @Override
    public void acceptBatch(int rowCount) {
        inputRowCount = rowCount;
        selection = selector.selectRows(rowCount);
        if (selection.count() > 0) {
            downstream.acceptBatch(selection.count());
            borrower.returnBuffers();
        }
        selector.releaseSelection();
    }

    private final class SelectedColumn implements ColumnReader {
        private final ColumnReader source;
        private final Supplier<Vector> buffer;

        SelectedColumn(ColumnReader source, Supplier<Vector> buffer) {
            this.source = source;
            this.buffer = buffer;
        }

        @Override
        public Vector read() {
            if (selection.count() == inputRowCount) {
                return source.read();
            }
            Vector selected = buffer.get();
            source.gatherRows(selection.rows(), selection.count(), selected);
            return selected;
        }

        @Override
        public void gatherRows(int[] rows, int count, Vector target) {
            int[] selectedRows = getSelectedRows();
            int[] inputRows = inputRowBuffer.get();
            for (int i = 0; i < count; i++) {
                inputRows[i] = selectedRows[rows[i]];
            }
            source.gatherRows(inputRows, count, target);
        }

        @Override
        public boolean canSkipRows() {
            return true;
        }
    }
}

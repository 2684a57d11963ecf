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
    private final RowSelector selector;
    private final BatchConsumer downstream;
    private RowSelector.Selection selection = new RowSelector.Selection(new int[0], 0);
    private int inputRowCount;

    public FilterOperator(InputBinder input, RowSelector selector, BatchConsumer downstream) {
        this.input = input;
        this.selector = selector;
        this.downstream = downstream;
        borrower = input.getPool().createBorrower();
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        return bindSelected(column);
    }

    /** Returns the selected rows of an expression that is evaluated over the input. Each read copies them again. */
    public ColumnReader bindSelected(Expression expression) {
        ColumnReader reader = input.bind(expression);
        Supplier<Vector> target = borrower.bindVector(expression.type());
        return () -> {
            if (selection.count() == inputRowCount) {
                return reader.read();
            }
            Vector selected = target.get();
            selected.gather(reader.read(), selection.rows(), selection.count());
            return selected;
        };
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
}

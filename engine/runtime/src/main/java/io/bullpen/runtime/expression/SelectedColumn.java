package io.bullpen.runtime.expression;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Origin;
import java.util.function.Supplier;

/** The rows that an {@link Origin} selects of an expression over its batch. */
final class SelectedColumn implements ColumnReader {
    private final Origin origin;
    private final ColumnReader source;
    private final Supplier<Vector> buffer;
    private final BufferPool.Borrower rowBorrower;
    private final Supplier<int[]> rowBuffer;

    SelectedColumn(Origin origin, Expression expression, Supplier<Vector> buffer) {
        this.origin = origin;
        this.buffer = buffer;
        source = origin.getScope().bind(expression);
        rowBorrower = origin.getScope().getPool().createBorrower();
        rowBuffer = rowBorrower.bindIndexArray();
    }

    @Override
    public Vector read() {
        if (origin.readRowCount() == origin.getScope().getRowCount()) {
            return source.read();
        }
        source.gatherRows(origin.readRows(), origin.readRowCount(), buffer.get());
        return buffer.get();
    }

    @Override
    public void gatherRows(int[] rows, int count, Vector target) {
        int[] selectedRows = origin.readRows();
        int[] originRows = rowBuffer.get();
        for (int i = 0; i < count; i++) {
            originRows[i] = selectedRows[rows[i]];
        }
        source.gatherRows(originRows, count, target);
        rowBorrower.returnBuffers();
    }

    @Override
    public boolean canSkipRows() {
        return true;
    }
}

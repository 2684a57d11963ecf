package io.bullpen.runtime.expression;

import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.MaskKernels;
import io.bullpen.runtime.Origin;
import java.util.function.Supplier;

/** The rows that an {@link Origin} selects of an expression over its batch. */
final class SelectedColumn implements ColumnReader {
    /** With fewer selected rows per vector, copying them one by one is faster. */
    private static final int MIN_ROWS_PER_VECTOR = 2;

    private final FilteredRows origin;
    private final ScopeColumn source;
    private final Supplier<Vector> buffer;
    private final BufferPool.Borrower rowBorrower;
    private final Supplier<int[]> rowBuffer;

    SelectedColumn(FilteredRows origin, Expression expression, Supplier<Vector> buffer) {
        this.origin = origin;
        this.buffer = buffer;
        source = origin.getScope().bindColumn(expression);
        rowBorrower = origin.getScope().getPool().createBorrower();
        rowBuffer = rowBorrower.bindIndexArray();
    }

    @Override
    public Vector read() {
        if (origin.readRowCount() == origin.getScope().getRowCount()) {
            return source.read();
        }
        int count = origin.readRowCount();
        Vector target = buffer.get();
        if (!source.requestRows(count)) {
            source.computeRows(origin.readRows(), count, target);
        } else if (source.read().isWide()
                || count * MaskKernels.LONGS.length()
                        < MIN_ROWS_PER_VECTOR * origin.getScope().getRowCount()) {
            target.gather(source.read(), origin.readRows(), count);
        } else {
            compressRows(source.read(), count, target);
        }
        return target;
    }

    private void compressRows(Vector values, int count, Vector target) {
        target.reset(count + MaskKernels.LONGS.length());
        if (values.getType().kind() == TypeKind.VARCHAR) {
            target.setDictionary(values.getDictionary());
        }
        MaskKernels.compressWords(
                origin.readMask(), origin.getScope().getRowCount(), values.getWords(), target.getWords());
        if (values.hasMarks()) {
            target.appendMarks(0, values, origin.readRows(), count);
        }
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

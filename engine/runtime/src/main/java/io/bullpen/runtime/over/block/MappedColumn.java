package io.bullpen.runtime.over.block;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Estimates;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A column in which each row is some row of another. It copies them only if it is read in full. */
public abstract class MappedColumn implements ColumnReader {
    private final ColumnReader source;
    private final Supplier<Vector> resultBuffer;
    private final Supplier<int[]> rowBuffer;
    private final Supplier<EstimateBuffer> estimateBuffer;
    private long copiedBatchNumber = -1;

    /** {@code borrower} must keep its buffers until each batch ends. */
    protected MappedColumn(ColumnReader source, SqlType type, BufferPool.Borrower borrower) {
        this.source = source;
        resultBuffer = borrower.bindVector(type);
        rowBuffer = borrower.bindIndexArray();
        estimateBuffer = borrower.bindBuffer(EstimateBuffer.class, EstimateBuffer::new);
    }

    protected abstract long getBatchNumber();

    protected abstract int getRowCount();

    /** Returns the source's row for each row of the batch, or null if the indexes are equal. */
    protected abstract int @Nullable [] findSourceRows();

    @Override
    public final Vector read() {
        int[] sourceRows = findSourceRows();
        if (sourceRows == null) {
            return source.read();
        }
        if (copiedBatchNumber != getBatchNumber()) {
            copiedBatchNumber = getBatchNumber();
            resultBuffer.get().gather(source.read(), sourceRows, getRowCount());
        }
        return resultBuffer.get();
    }

    @Override
    public final void gatherRows(int[] rows, int count, Vector target) {
        int[] sourceRows = findSourceRows();
        int[] gatheredRows = sourceRows == null ? rows : rowBuffer.get();
        for (int i = 0; sourceRows != null && i < count; i++) {
            gatheredRows[i] = sourceRows[rows[i]];
        }
        source.gatherRows(gatheredRows, count, target);
    }

    @Override
    public final boolean canSkipRows() {
        return true;
    }

    @Override
    public final boolean canEstimate() {
        return source.canEstimate();
    }

    @Override
    public final @Nullable Estimates readEstimates() {
        Estimates estimates = source.readEstimates();
        int[] sourceRows = findSourceRows();
        return estimates == null || sourceRows == null
                ? estimates
                : estimateBuffer.get().gatherRows(estimates, sourceRows, getRowCount());
    }
}

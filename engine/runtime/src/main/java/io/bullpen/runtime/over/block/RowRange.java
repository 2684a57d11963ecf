package io.bullpen.runtime.over.block;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Estimates;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Presents consecutive rows of some columns as a batch, and copies them only if they are read in full. */
public final class RowRange {
    private final BufferPool.Borrower borrower;
    private final Supplier<int[]> rowBuffer;
    private final Supplier<RowIndexes> rowIndexes;
    private int start;
    private int rowCount;
    private long batchNumber;

    public RowRange(BufferPool pool) {
        borrower = pool.createBorrower();
        rowBuffer = borrower.bindIndexArray();
        rowIndexes = borrower.bindBuffer(RowIndexes.class, RowIndexes::new);
    }

    /** Passes the rows {@code [firstRow, endRow)} to {@code consumer}, in as few batches as possible. */
    public void emitRows(int firstRow, int endRow, BatchConsumer consumer) {
        for (start = firstRow; start < endRow; start += rowCount) {
            rowCount = Math.min(endRow - start, Vector.BATCH_CAPACITY);
            batchNumber++;
            consumer.acceptBatch(rowCount);
            borrower.returnBuffers();
        }
    }

    /** Returns the first row of the batch that is being emitted. */
    public int getStart() {
        return start;
    }

    /** Returns a reader of the rows of {@code column} that are being emitted. */
    public ColumnReader sliceColumn(ColumnReader column, SqlType type) {
        return new SlicedColumn(column, borrower.bindVector(type));
    }

    private final class SlicedColumn implements ColumnReader {
        private final ColumnReader source;
        private final Supplier<Vector> buffer;
        private final Supplier<EstimateBuffer> estimateBuffer =
                borrower.bindBuffer(EstimateBuffer.class, EstimateBuffer::new);
        private long copiedBatchNumber;

        SlicedColumn(ColumnReader source, Supplier<Vector> buffer) {
            this.source = source;
            this.buffer = buffer;
        }

        @Override
        public Vector read() {
            if (start == 0) {
                return source.read();
            }
            if (copiedBatchNumber != batchNumber) {
                copiedBatchNumber = batchNumber;
                buffer.get().reset(rowCount);
buffer.get().appendRange(0, source.read(), start, rowCount);
            }
            return buffer.get();
        }

        @Override
        public void gatherRows(int[] rows, int count, Vector target) {
            int[] sourceRows = rowBuffer.get();
            for (int i = 0; i < count; i++) {
                sourceRows[i] = start + rows[i];
            }
            source.gatherRows(sourceRows, count, target);
        }

        @Override
        public boolean canSkipRows() {
            return true;
        }

        @Override
        public boolean canEstimate() {
            return source.canEstimate();
        }

        @Override
        public @Nullable Estimates readEstimates() {
            Estimates estimates = source.readEstimates();
            return estimates == null || start == 0
                    ? estimates
                    : estimateBuffer
                            .get()
                            .gatherRows(estimates, rowIndexes.get().listRows(start, rowCount), rowCount);
        }
    }
}

package io.bullpen.runtime.over.block;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Presents consecutive rows of some columns as a batch, and copies them only if they are read in full. */
public final class RowRange {
    private final BufferPool.Borrower borrower;

    private final Supplier<RowIndexes> rowIndexes;
    private int start;
    private int rowCount;
    private long batchNumber;

    public RowRange(BufferPool pool) {
        borrower = pool.createBorrower();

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
        return new SlicedColumn(column, type);
    }

    private final class SlicedColumn extends MappedColumn {
        SlicedColumn(ColumnReader source, SqlType type) {
            super(source, type, borrower);
        }

        @Override
        protected long getBatchNumber() {
            return batchNumber;
        }

        @Override
        protected int getRowCount() {
            return rowCount;
        }

        @Override
        protected int @Nullable [] findSourceRows() {
            return start == 0 ? null : rowIndexes.get().listRows(start, rowCount);
        }
    }
}

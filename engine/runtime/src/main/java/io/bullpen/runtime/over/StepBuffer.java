package io.bullpen.runtime.over;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects the batches of a step into one block, and divides the block's results into batches again. A RANGE frame
 * includes later rows with the same time, which may arrive in any later batch of the step.
 */
final class StepBuffer implements InputBinder, BatchConsumer {
    private final InputBinder source;
    private final List<Expression> expressions = new ArrayList<>();
    private final List<ColumnReader> readers = new ArrayList<>();
    private final List<ColumnBuffer> buffers = new ArrayList<>();
    private final RowIndexes rowIndexes = new RowIndexes();
    private int rowCount;
    private int batchStart;
    private long batchNumber;

    StepBuffer(InputBinder source) {
        this.source = source;
    }

    @Override
    public ColumnReader bind(Expression expression) {
        if (!expressions.contains(expression)) {
            expressions.add(expression);
            readers.add(source.bind(expression));
            buffers.add(new ColumnBuffer(expression.type()));
        }
        int index = expressions.indexOf(expression);
        return () -> buffers.get(index).vector;
    }

    @Override
    public void acceptBatch(int batchRowCount) {
        for (int i = 0; i < buffers.size(); i++) {
            buffers.get(i).copyRows(readers.get(i).read(), batchRowCount, rowCount);
        }
        rowCount += batchRowCount;
    }

    long getRetainedBytes() {
        long byteCount = 0;
        for (ColumnBuffer buffer : buffers) {
            byteCount += buffer.getRetainedBytes();
        }
        return byteCount;
    }

    int getRowCount() {
        return rowCount;
    }

    /** Returns a reader of the rows of {@code blockColumn} that are in the batch being emitted. */
    ColumnReader sliceColumn(ColumnReader blockColumn, SqlType type) {
        return new ColumnReader() {
            private final Vector batch = new Vector(type);
            private long copiedBatchNumber;

            @Override
            public Vector read() {
                if (copiedBatchNumber != batchNumber) {
                    copiedBatchNumber = batchNumber;
                    batch.gather(
                            blockColumn.read(), rowIndexes.listRows(batchStart, countBatchRows()), countBatchRows());
                }
                return batch;
            }
        };
    }

    /** Passes the block to {@code consumer} in batches, and discards it. */
    void emitBatches(BatchConsumer consumer) {
        for (batchStart = 0; batchStart < rowCount; batchStart += Vector.BATCH_CAPACITY) {
            batchNumber++;
            consumer.acceptBatch(countBatchRows());
        }
        rowCount = 0;
        buffers.replaceAll(
                buffer -> buffer.vector.getDictionary().isFull() ? new ColumnBuffer(buffer.vector.getType()) : buffer);
    }

    private int countBatchRows() {
        return Math.min(rowCount - batchStart, Vector.BATCH_CAPACITY);
    }
}

package io.bullpen.exchange;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.Runs;
import java.util.function.Supplier;

/**
 * Runs {@link PhysicalOperator.TileSort}. A batch that already has long runs passes unchanged.
 */
public final class TileSortOperator implements Operator {
    private final InputBinder input;
    private final BatchConsumer downstream;
    private final BoundColumns keyColumns;
    private final KeyGrouper grouper;
    private final Runs runs = new Runs();
    private final BufferPool.Borrower borrower;
    private final Supplier<int[]> rowBuffer;

    /** The number of input rows that {@code rowBuffer} lists, or 0 while a batch passes unchanged. */
    private int sortedRowCount;

    /** {@code input} must resolve the columns of the plan's joins. */
    public TileSortOperator(PhysicalOperator.TileSort plan, InputBinder input, BatchConsumer downstream) {
        this.input = input;
        this.downstream = downstream;
        keyColumns = new BoundColumns(plan.keys().columns(), input);
        grouper = new KeyGrouper(
                plan.keys().columns().stream().map(Expression::type).toList(), null);
        borrower = input.getPool().createBorrower();
        rowBuffer = borrower.bindIndexArray();
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        ColumnReader source = input.bind(column);
        Supplier<Vector> buffer = borrower.bindVector(column.type());
        return () -> {
            if (sortedRowCount == 0) {
                return source.read();
            }
            buffer.get().gather(source.read(), rowBuffer.get(), sortedRowCount);
            return buffer.get();
        };
    }

    @Override
    public long getIdleEndNanos() {
        return Long.MAX_VALUE;
    }

    @Override
    public void acceptBatch(int rowCount) {
        Vector[] keys = keyColumns.readVectors();
        if (runs.tryFindLongRuns(keys, rowCount)) {
            sortedRowCount = 0;
            downstream.acceptBatch(rowCount);
            return;
        }
        grouper.beginRows(rowCount);
        grouper.addKeys(keys, 0, rowCount);
        for (Section section : grouper.groupRows(RowMask.listAllRows(), 0, rowCount)) {
            sortedRowCount = section.end() - section.start();
            System.arraycopy(grouper.getOrder(), section.start(), rowBuffer.get(), 0, sortedRowCount);
            downstream.acceptBatch(sortedRowCount);
            borrower.returnBuffers();
        }
    }

    @Override
    public long getRetainedBytes() {
        return grouper.getBufferBytes() + getCacheBytes();
    }

    @Override
    public long getCacheBytes() {
        return grouper.getCacheBytes();
    }

    @Override
    public void clearCaches() {
        grouper.clearCache();
    }
}

package io.bullpen.runtime.over.block;

import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntConsumer;

/**
 * Regroups batches into blocks that never separate <em>peers</em>, the rows with one key and time, because a RANGE frame
 * includes all of them. The last peers of a batch may continue in the next, so they are copied and form a block of their
 * own, which can exceed the capacity of a batch. All other rows pass through.
 */
public final class PeerBuffer implements BlockInput, BatchConsumer {
    private final InputBinder source;
    private final IntConsumer blockConsumer;
    private final RowRange passedRows;
    private final Map<Expression, BufferedColumn> columns = new LinkedHashMap<>();
    private final List<BufferedColumn> comparedColumns = new ArrayList<>();
    private final RowIndexes rowIndexes = new RowIndexes();
    private int bufferedCount;

    /** Creates a buffer that passes the row count of each block to {@code blockConsumer}. */
    public PeerBuffer(InputBinder source, List<Expression> keys, IntConsumer blockConsumer) {
        this.source = source;
        this.blockConsumer = blockConsumer;
        passedRows = new RowRange(source.getPool());
        comparedColumns.add(bindColumn(PhysicalOperator.TIME));
        keys.forEach(key -> comparedColumns.add(bindColumn(key)));
    }

    @Override
    public ColumnReader bind(Expression expression) {
        return bindColumn(expression);
    }

    @Override
    public InputBinder getSource() {
        return source;
    }

    @Override
    public int getFirstSourceRow() {
        return holdsRows() ? -1 : passedRows.getStart();
    }

    @Override
    public void acceptBatch(int rowCount) {
        int start = 0;
        while (bufferedCount > 0 && start < rowCount && isPeer(start, column -> column.buffer.read(), 0)) {
            start++;
        }
        bufferRows(0, start);
        if (start == rowCount) {
            return;
        }
        flushRows();
        int end = rowCount - 1;
        while (end > start && isPeer(end - 1, column -> column.input.read(), end)) {
            end--;
        }
        passedRows.emitRows(start, end, blockConsumer::accept);
        bufferRows(end, rowCount);
    }

    /** Emits the buffered rows. Requires that they have no further peers. */
    public void flushRows() {
        if (bufferedCount > 0) {
            blockConsumer.accept(bufferedCount);
            bufferedCount = 0;
        }
    }

    public boolean holdsRows() {
        return bufferedCount > 0;
    }

    public long getRetainedBytes() {
        long byteCount = 0;
        for (BufferedColumn column : columns.values()) {
            byteCount += column.buffer.getRetainedBytes();
        }
        return byteCount;
    }

    private BufferedColumn bindColumn(Expression expression) {
        return columns.computeIfAbsent(expression, BufferedColumn::new);
    }

    /** Compares {@code row} of the input with {@code otherRow} of the vectors that {@code otherVectors} returns. */
    private boolean isPeer(int row, Function<BufferedColumn, Vector> otherVectors, int otherRow) {
        for (BufferedColumn column : comparedColumns) {
            Vector input = column.input.read();
            Vector other = otherVectors.apply(column);
            byte mark = input.getMark(row);
            if (mark != other.getMark(otherRow)
                    || (mark == Vector.PRESENT && VectorRows.compareValues(input, row, other, otherRow) != 0)) {
                return false;
            }
        }
        return true;
    }

    private void bufferRows(int start, int end) {
        if (start < end) {
            int[] rows = rowIndexes.listRows(start, end - start);
            columns.values().forEach(column -> column.appendRows(rows, end - start));
            bufferedCount += end - start;
        }
    }

    private final class BufferedColumn extends ForwardingColumn {
        private final ColumnReader input;
        private final ColumnReader passed;
        private final Vector gathered;
        private ColumnBuffer buffer;

        BufferedColumn(Expression expression) {
            input = source.bind(expression);
            passed = passedRows.sliceColumn(input, expression.type());
            gathered = new Vector(expression.type());
            buffer = new ColumnBuffer(expression.type());
        }

        void appendRows(int[] rows, int count) {
            if (bufferedCount == 0 && buffer.read().getDictionary().isFull()) {
                buffer = new ColumnBuffer(gathered.getType());
            }
            input.gatherRows(rows, count, gathered);
            buffer.copyRows(gathered, count, bufferedCount);
        }

        @Override
        protected ColumnReader getDelegate() {
            return holdsRows() ? buffer : passed;
        }
    }
}

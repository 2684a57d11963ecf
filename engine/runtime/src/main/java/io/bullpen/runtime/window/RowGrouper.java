package io.bullpen.runtime.window;

import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.window.aggregate.AggregateTable;
import io.bullpen.runtime.window.aggregate.GroupedRows;
import java.util.List;
import java.util.function.Supplier;

/** Finds the group of each input row from its key and time, and passes the rows to the aggregates. */
final class RowGrouper {
    private final PaneTable table;
    private final AggregateTable.Input input;
    private final BoundColumns keyColumns;
    private final ColumnReader timeColumn;
    private final BufferPool.Borrower borrower;
    private final Supplier<int[]> keyIdBuffer;
    private final Supplier<int[]> groupBuffer;
    private final Supplier<int[]> earlierRowBuffer;
    private final Supplier<int[]> laterRowBuffer;

    /** Creates a grouper for the batches of {@code binder}, on which {@code input} is also bound. */
    RowGrouper(PaneTable table, List<Expression> keys, InputBinder binder, AggregateTable.Input input) {
        this.table = table;
        this.input = input;
        keyColumns = new BoundColumns(keys, binder);
        timeColumn = binder.bind(PhysicalOperator.TIME);
        borrower = binder.getPool().createBorrower();
        keyIdBuffer = borrower.bindIndexArray();
        groupBuffer = borrower.bindIndexArray();
        earlierRowBuffer = borrower.bindIndexArray();
        laterRowBuffer = borrower.bindIndexArray();
    }

    /** A step within one pane reads no times. */
    void addBatch(int rowCount) {
        int[] keyIds = keyIdBuffer.get();
        table.getKeys().internKeys(keyColumns.readVectors(), rowCount, keyIds);
        long firstIndex = table.getStepFirstPaneIndex();
        if (table.getStepLastPaneIndex() == firstIndex) {
            addToPane(firstIndex, keyIds, RowMask.listAllRows(), rowCount);
        } else if (table.getStepLastPaneIndex() == firstIndex + 1) {
            addToAdjacentPanes(firstIndex, keyIds, rowCount);
        } else {
            GroupedRows batch = GroupedRows.ofAllRows(groupBuffer.get(), rowCount);
            table.assignGroupsByTime(timeColumn.read().getWords(), keyIds, batch);
            input.addRows(batch);
        }
        borrower.returnBuffers();
    }

    private void addToPane(long paneIndex, int[] keyIds, int[] rows, int count) {
        if (count > 0) {
            var batch = new GroupedRows(rows, groupBuffer.get(), count);
            table.assignGroups(table.getOrCreatePane(paneIndex), keyIds, batch);
            input.addRows(batch);
        }
    }

    /** Partitions the rows without a branch, because rows in key order alternate between the panes. */
    private void addToAdjacentPanes(long firstIndex, int[] keyIds, int count) {
        long[] times = timeColumn.read().getWords();
        long boundaryNanos = table.getGrid().getStartNanos(firstIndex + 1);
        int[] earlierRows = earlierRowBuffer.get();
        int[] laterRows = laterRowBuffer.get();
        int earlierCount = 0;
        for (int row = 0; row < count; row++) {
            earlierRows[earlierCount] = row;
            laterRows[row - earlierCount] = row;
            earlierCount += (int) ((times[row] - boundaryNanos) >>> 63);
        }
        addToPane(firstIndex, keyIds, earlierRows, earlierCount);
        addToPane(firstIndex + 1, keyIds, laterRows, count - earlierCount);
    }
}

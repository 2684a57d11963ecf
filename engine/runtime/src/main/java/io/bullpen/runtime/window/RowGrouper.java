package io.bullpen.runtime.window;

import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Origin;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.window.aggregate.AggregateTable;
import io.bullpen.runtime.window.aggregate.GroupedRows;
import io.bullpen.runtime.window.aggregate.GroupedRuns;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the group of each input row from its key and time, and passes the rows to the aggregates. */
final class RowGrouper {
    /** The end of a run costs a mispredicted branch, which is about what its loop saves on this many rows. */
    private static final int MIN_MEAN_RUN_LENGTH = 6;

    private static final int CACHED_PANE_COUNT = 8;

    private final PaneTable table;
    private final AggregateTable.Input input;
    private final BoundColumns keyColumns;
    private final ColumnReader timeColumn;
    private final BufferPool.Borrower borrower;
    private final Supplier<int[]> keyIdBuffer;
    private final Supplier<int[]> groupBuffer;
    private final Supplier<int[]> runStartBuffer;
    private final Supplier<int[]> firstRowBuffer;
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
        runStartBuffer = borrower.bindIndexArray();
        firstRowBuffer = borrower.bindIndexArray();
        earlierRowBuffer = borrower.bindIndexArray();
        laterRowBuffer = borrower.bindIndexArray();
    }

    void addBatch(int rowCount) {
        int[] keyIds = keyIdBuffer.get();
        table.getKeys().internKeys(keyColumns.readVectors(), rowCount, keyIds);
        addRows(keyIds, RowMask.listAllRows(), rowCount);
    }

    /** Adds the rows that {@code selection} has of a batch with the given key IDs and their runs. */
    void addSelection(int[] keyIds, IdRuns runs, Origin selection) {
        if (runs.getCount() * MIN_MEAN_RUN_LENGTH <= selection.readRowCount()
                && table.getStepFirstPaneIndex() == table.getStepLastPaneIndex()) {
            addRuns(keyIds, runs, selection);
        } else {
            addRows(keyIds, selection.readRows(), selection.readRowCount());
        }
    }

    private void addRuns(int[] keyIds, IdRuns runs, Origin selection) {
        int[] rows = selection.readRows();
        int[] starts = runStartBuffer.get();
        int runCount = runs.selectRuns(selection.readMask(), selection.readRowCount(), starts);
        var firstRows = new GroupedRows(firstRowBuffer.get(), groupBuffer.get(), runCount);
        for (int run = 0; run < runCount; run++) {
            firstRows.rows()[run] = rows[starts[run]];
        }
        table.assignGroups(table.getOrCreatePane(table.getStepFirstPaneIndex()), keyIds, firstRows);
        input.addRuns(new GroupedRuns(rows, starts, firstRows.groups(), runCount));
        borrower.returnBuffers();
    }

    /** Adds the first {@code count} of {@code rows}, which index {@code keyIds}. A step within one pane reads no times. */
    private void addRows(int[] keyIds, int[] rows, int count) {
        long firstIndex = table.getStepFirstPaneIndex();
        if (table.getStepLastPaneIndex() == firstIndex) {
            addToPane(firstIndex, keyIds, rows, count);
        } else if (table.getStepLastPaneIndex() == firstIndex + 1) {
            addToAdjacentPanes(firstIndex, keyIds, rows, count);
        } else {
            addToAnyPanes(keyIds, rows, count);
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
    private void addToAdjacentPanes(long firstIndex, int[] keyIds, int[] rows, int count) {
        long[] times = timeColumn.read().getWords();
        long boundaryNanos = table.getGrid().getStartNanos(firstIndex + 1);
        int[] earlierRows = earlierRowBuffer.get();
        int[] laterRows = laterRowBuffer.get();
        int earlierCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            earlierRows[earlierCount] = row;
            laterRows[i - earlierCount] = row;
            earlierCount += (int) ((times[row] - boundaryNanos) >>> 63);
        }
        addToPane(firstIndex, keyIds, earlierRows, earlierCount);
        addToPane(firstIndex + 1, keyIds, laterRows, count - earlierCount);
    }

    private void addToAnyPanes(int[] keyIds, int[] rows, int count) {
        long[] times = timeColumn.read().getWords();
        int[] groups = groupBuffer.get();
        PaneGrid grid = table.getGrid();
        @Nullable Pane[] cachedPanes = new Pane[CACHED_PANE_COUNT];
        for (int i = 0; i < count; i++) {
            long paneIndex = grid.getPaneIndex(times[rows[i]]);
            int slot = (int) paneIndex & (CACHED_PANE_COUNT - 1);
            Pane pane = cachedPanes[slot];
            if (pane == null || pane.getIndex() != paneIndex) {
                int expectedRowCount = pane == null ? count : 1;
                pane = table.getOrCreatePane(paneIndex);
                pane.reserveKeys(table.getKeys().size(), expectedRowCount);
                cachedPanes[slot] = pane;
            }
            groups[i] = pane.getOrCreateGroup(keyIds[rows[i]]);
        }
        input.addRows(new GroupedRows(rows, groups, count));
    }
}

package io.bullpen.runtime.window;

import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchScope;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Origin;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.window.aggregate.AggregateTable;
import io.bullpen.runtime.window.aggregate.GroupedRows;
import io.bullpen.runtime.window.aggregate.GroupedRuns;
import java.util.List;
import java.util.function.Supplier;

/**
 * Is a {@link RowGrouper} for the rows that an {@link Origin} selects, without copying them. The panes behind all filters
 * share the batch's arguments, its key IDs, their runs, and its division at a pane boundary.
 */
final class SelectionGrouper {
    /** The end of a run costs a mispredicted branch, which is about what its loop saves on this many rows. */
    private static final int MIN_MEAN_RUN_LENGTH = 6;

    private final PaneTable table;
    private final Origin selection;
    private final AggregateTable.Input input;
    private final BatchKeys keys;
    private final ColumnReader timeColumn;
    private final BatchDivider divider;

    private final BufferPool.Borrower borrower;
    private final Supplier<RowMask> maskBuffer;
    private final Supplier<int[]> rowBuffer;
    private final Supplier<int[]> runStartBuffer;
    private final Supplier<int[]> firstRowBuffer;
    private final Supplier<int[]> groupBuffer;

    /** {@code input} is bound on the scope of {@code selection}. */
    SelectionGrouper(PaneTable table, List<Expression> keyExpressions, Origin selection, AggregateTable.Input input) {
        this.table = table;
        this.selection = selection;
        this.input = input;
        BatchScope scope = selection.getScope();
        keys = BatchKeys.shareIn(scope, keyExpressions);
        timeColumn = scope.bind(PhysicalOperator.TIME);
        divider = BatchDivider.shareIn(scope);

        borrower = scope.getPool().createBorrower();
        maskBuffer = borrower.bindBuffer(RowMask.class, RowMask::new);
        rowBuffer = borrower.bindIndexArray();
        runStartBuffer = borrower.bindIndexArray();
        firstRowBuffer = borrower.bindIndexArray();
        groupBuffer = borrower.bindIndexArray();
    }

    /** Adds the {@code rowCount} selected rows, or returns false if they are so few that a copy is cheaper. */
    boolean tryAddBatch(int rowCount) {
        if (!keys.requestRows(rowCount)) {
            return false;
        }
        long firstIndex = table.getStepFirstPaneIndex();
        if (table.getStepLastPaneIndex() == firstIndex) {
            addToPane(firstIndex, selection.readMask(), selection.readRows(), rowCount);
        } else if (table.getStepLastPaneIndex() == firstIndex + 1) {
            BatchDivider.Division division = divider.divideAt(table.getGrid().getStartNanos(firstIndex + 1));
            addIntersection(firstIndex, division.earlierRows());
            addIntersection(firstIndex + 1, division.laterRows());
        } else {
            var batch = new GroupedRows(selection.readRows(), groupBuffer.get(), rowCount);
            table.assignGroupsByTime(timeColumn.read().getWords(), keys.readKeyIds(table.getKeys()), batch);
            input.addRows(batch);
        }
        borrower.returnBuffers();
        return true;
    }

    private void addIntersection(long paneIndex, long[] paneRows) {
        RowMask mask = maskBuffer.get();
        mask.copyFrom(selection.readMask(), selection.getScope().getRowCount());
        mask.intersectWith(paneRows);
        int count = mask.countRows();
        if (count > 0) {
            mask.listRows(rowBuffer.get());
            addToPane(paneIndex, mask.getWords(), rowBuffer.get(), count);
        }
    }

    /** Adds the rows of {@code mask}, which {@code rows} lists. */
    private void addToPane(long paneIndex, long[] mask, int[] rows, int count) {
        Pane pane = table.getOrCreatePane(paneIndex);
        int[] keyIds = keys.readKeyIds(table.getKeys());
        if (keys.readRuns().getCount() * MIN_MEAN_RUN_LENGTH > count) {
            var batch = new GroupedRows(rows, groupBuffer.get(), count);
            table.assignGroups(pane, keyIds, batch);
            input.addRows(batch);
            return;
        }
        int[] starts = runStartBuffer.get();
        int runCount = keys.readRuns().selectRuns(mask, count, starts);
        var firstRows = new GroupedRows(firstRowBuffer.get(), groupBuffer.get(), runCount);
        for (int run = 0; run < runCount; run++) {
            firstRows.rows()[run] = rows[starts[run]];
        }
        table.assignGroups(pane, keyIds, firstRows);
        input.addRuns(new GroupedRuns(rows, starts, firstRows.groups(), runCount));
    }
}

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
import io.bullpen.runtime.window.aggregate.MaskedRuns;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Is a {@link RowGrouper} for the rows that an {@link Origin} selects, without copying them. The panes behind all filters
 * share the batch's arguments, its key IDs, their runs, and its division at a pane boundary. Long runs are reduced under the
 * mask, and only the other rows are listed.
 */
final class SelectionGrouper {
    private final PaneTable table;
    private final Origin selection;
    private final AggregateTable.Input input;
    private final AggregateTable.@Nullable RunInput runInput;
    private final RowDeferrer deferrer;
    private final BatchKeys keys;
    private final ColumnReader timeColumn;
    private final BatchDivider divider;
    private final BufferPool.Borrower borrower;
    private final Supplier<RowMask> maskBuffer;
    private final Supplier<MaskedRuns> runBuffer;
    private final Supplier<int[]> rowBuffer;
    private final Supplier<int[]> groupBuffer;

    /** {@code input} is bound on the scope of {@code selection}. */
    SelectionGrouper(
            PaneTable table,
            List<Expression> keyExpressions,
            Origin selection,
            AggregateTable.Input input,
            RowDeferrer deferrer) {
        this.deferrer = deferrer;
        this.table = table;
        this.selection = selection;
        this.input = input;
        runInput = input instanceof AggregateTable.RunInput values ? values : null;
        BatchScope scope = selection.getScope();
        keys = BatchKeys.shareIn(scope, keyExpressions);
        timeColumn = scope.bind(PhysicalOperator.TIME);
        divider = BatchDivider.shareIn(scope);
        borrower = scope.getPool().createBorrower();
        maskBuffer = borrower.bindBuffer(RowMask.class, RowMask::new);
        runBuffer = borrower.bindBuffer(MaskedRuns.class, MaskedRuns::new);
        rowBuffer = borrower.bindIndexArray();
        groupBuffer = borrower.bindIndexArray();
    }

    /** Adds the {@code rowCount} selected rows, or returns false if they are so few that a copy is cheaper. */
    boolean tryAddBatch(int rowCount) {
        if (!keys.requestRows(rowCount) && !deferrer.isActive()) {
            return false;
        }
        long firstIndex = table.getStepFirstPaneIndex();
        long boundaryCount = table.getStepLastPaneIndex() - firstIndex;
        if (table.hasFewStepPanes()) {
            for (int i = 0; i <= boundaryCount; i++) {
                addToPane(firstIndex + i, selectRowsOfPane(firstIndex + i));
            }
        } else {
            var batch = new GroupedRows(selection.readRows(), groupBuffer.get(), rowCount);
            table.assignGroupsByTime(
                    timeColumn.read().getWords(), keys.getRuns().readRowKeyIds(table.getKeys()), batch);
            input.addRows(batch);
        }
        borrower.returnBuffers();
        return true;
    }

    /** A step within one pane reads no times. */
    private RowMask selectRowsOfPane(long paneIndex) {
        RowMask mask = maskBuffer.get();
        mask.copyFrom(selection.readMask(), selection.getScope().getRowCount());
        if (paneIndex > table.getStepFirstPaneIndex()) {
            mask.intersectWith(divider.selectRowsFrom(table.getGrid().getStartNanos(paneIndex)));
        }
        if (paneIndex < table.getStepLastPaneIndex()) {
            mask.removeRows(divider.selectRowsFrom(table.getGrid().getStartNanos(paneIndex + 1)));
        }
        return mask;
    }

    private void addToPane(long paneIndex, RowMask mask) {
        if (mask.isEmpty()) {
            return;
        }
        Pane pane = table.getOrCreatePane(paneIndex);
        deferrer.deferRows(pane, mask);
        if (runInput != null) {
            addLongRuns(pane, mask, runInput);
        }
        var batch = new GroupedRows(rowBuffer.get(), groupBuffer.get(), mask.listRows(rowBuffer.get()));
        if (batch.size() > 0) {
            table.assignGroups(pane, keys.getRuns().readRowKeyIds(table.getKeys()), batch);
            input.addRows(batch);
        }
    }

    /** Adds the rows of {@code mask} that are in long runs, and removes them from it. */
    private void addLongRuns(Pane pane, RowMask mask, AggregateTable.RunInput target) {
        LongRuns longRuns = keys.readLongRuns();
        if (longRuns.isEmpty()) {
            return;
        }
        int[] runKeyIds = keys.getRuns().readRunKeyIds(table.getKeys());
        if (table.getAggregates().dependsOnOrder() && longRuns.sharesKeysWithShortRuns(keys.getRuns(), runKeyIds)) {
            return;
        }
        MaskedRuns runs = runBuffer.get();
        runs.selectRows(longRuns.getSegments(), mask.getWords());
        if (runs.size() > 0) {
            table.assignGroups(pane, runKeyIds, runs.getGroupedRuns());
            target.addRuns(runs);
            mask.removeRows(longRuns.getRows());
        }
    }
}

package io.bullpen.runtime.window;

import io.bullpen.data.Position;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Origin;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.window.aggregate.AggregateTable;

/**
 * Runs {@link PhysicalOperator.PaneAggregate}. The rows of a step may arrive in any order. It reads them in the batch of
 * their {@link Origin}, where the panes of all filters share the key IDs and the arguments, unless they are so few that
 * a copy is cheaper.
 */
public final class PaneAggregateOperator extends PaneOperator {

    private final Origin origin;
    private final BatchKeys originKeys;
    private final RowGrouper originRows;
    private final RowGrouper copiedRows;

    public PaneAggregateOperator(
            PhysicalOperator.PaneAggregate plan, SharedKeyTable keys, InputBinder binder, BatchConsumer downstream) {
        AggregateTable aggregates = new AggregateTable(plan.calls(), plan.ordered());
        PaneGrid grid = new PaneGrid(plan.paneNanos(), 0);
        super(new PaneTable(grid, keys, aggregates), plan.keys(), downstream);
        origin = binder.getOrigin();
        originKeys = BatchKeys.shareIn(origin.getScope(), listExpressions(plan.keys()));
        originRows = bindRows(plan, origin.getScope());
        copiedRows = bindRows(plan, binder);

        aggregates.getPartialVectors().forEach(output::exposeVector);
    }

    @Override
    public void acceptBatch(int rowCount) {
        if (originKeys.requestRows(rowCount)) {
            int[] keyIds = originKeys.readKeyIds(table.getKeys());
            originRows.addSelection(keyIds, originKeys.readRuns(), origin);
        } else {
            copiedRows.addBatch(rowCount);
        }
    }

    @Override
    void emitCompletedGroups(Step step) {
        PaneGrid grid = table.getGrid();
        long endNanos = step.end().timeNanos();
        while (!table.isEmpty() && table.getOldestPane().getIndex() < grid.getPaneIndex(endNanos)) {
            emitOldestPane(grid.getStartNanos(table.getOldestPane().getIndex() + 1) - 1);
        }
        if (step.cut() && !table.isEmpty()) {
            // The time must precede the cut, so that a join downstream picks the version that these rows saw.
            emitOldestPane(step.end().equals(Position.atTime(endNanos)) ? endNanos - 1 : endNanos);
        }
        table.compactKeys();
    }

    private RowGrouper bindRows(PhysicalOperator.PaneAggregate plan, InputBinder binder) {
        AggregateTable aggregates = table.getAggregates();
        return new RowGrouper(
                table,
                listExpressions(plan.keys()),
                binder,
                plan.combining() ? aggregates.bindPartials(binder) : aggregates.bindValues(binder));
    }

    private void emitOldestPane(long timeNanos) {
        Pane pane = table.getOldestPane();
        for (GroupBatch batch : pane.listBatches()) {
            table.getAggregates().computePartials(batch.getGroups(), batch.size());
            output.emitBatch(batch, timeNanos);
        }
        table.removePane(pane);
    }
}

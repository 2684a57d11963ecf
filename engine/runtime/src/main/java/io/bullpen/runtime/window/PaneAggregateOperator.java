package io.bullpen.runtime.window;

import io.bullpen.data.Position;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.TimeGrid;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Origin;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.window.aggregate.AggregateTable;
import java.util.List;

/** Runs {@link PhysicalOperator.PaneAggregate}. The rows of a step may arrive in any order. */
public final class PaneAggregateOperator extends PaneOperator {

    private final SelectionGrouper selectedRows;
    private final RowGrouper copiedRows;

    public PaneAggregateOperator(
            PhysicalOperator.PaneAggregate plan, SharedKeyTable keys, InputBinder binder, BatchConsumer downstream) {
        AggregateTable aggregates = new AggregateTable(plan.calls(), plan.ordered());
        TimeGrid grid = new TimeGrid(plan.paneNanos(), 0, null);
        super(new PaneTable(grid, keys, aggregates), plan.keys(), downstream);
        Origin origin = binder.getOrigin();
        List<Expression> keyExpressions = listExpressions(plan.keys());
        selectedRows = new SelectionGrouper(
                table,
                keyExpressions,
                origin,
                plan.combining() ? aggregates.bindPartials(origin.getScope()) : aggregates.bindRuns(origin.getScope()));
        copiedRows = new RowGrouper(
                table,
                keyExpressions,
                binder,
                plan.combining() ? aggregates.bindPartials(binder) : aggregates.bindValues(binder));
        aggregates.getPartialVectors().forEach(output::exposeVector);
    }

    @Override
    public void acceptBatch(int rowCount) {
        if (!selectedRows.tryAddBatch(rowCount)) {
            copiedRows.addBatch(rowCount);
        }
    }

    @Override
    void emitCompletedGroups(Step step) {
        TimeGrid grid = table.getGrid();
        long endNanos = step.end().timeNanos();
        while (!table.isEmpty() && table.getOldestPane().getIndex() < grid.getIndex(endNanos)) {
            emitOldestPane(grid.getStartNanos(table.getOldestPane().getIndex() + 1) - 1);
        }
        if (step.cut() && !table.isEmpty()) {
            // The time must precede the cut, so that a join downstream picks the version that these rows saw.
            emitOldestPane(step.end().equals(Position.atTime(endNanos)) ? endNanos - 1 : endNanos);
        }
        table.compactKeys();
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

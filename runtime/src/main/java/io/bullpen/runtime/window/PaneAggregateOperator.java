package io.bullpen.runtime.window;

import io.bullpen.data.Position;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.window.aggregate.AggregateTable;

/** Runs {@link PhysicalOperator.PaneAggregate}. The rows of a step may arrive in any order. */
public final class PaneAggregateOperator implements Operator {
    private final PaneTable table;
    private final AggregateTable.Input input;
    private final GroupOutput output;

    public PaneAggregateOperator(
            PhysicalOperator.PaneAggregate plan, SharedKeyTable keys, InputBinder binder, BatchConsumer downstream) {
        AggregateTable aggregates = new AggregateTable(plan.calls(), plan.ordered());
        table = new PaneTable(new PaneGrid(plan.paneNanos(), 0), plan.keys(), keys, aggregates, binder);
        input = plan.combining() ? aggregates.bindPartials(binder) : aggregates.bindValues(binder);
        output = new GroupOutput(plan.keys(), table, downstream);
        aggregates.getPartialVectors().forEach(output::exposeVector);
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        return output.bindColumn(column);
    }

    @Override
    public void beginStep(Step step) {
        table.beginStep(step);
    }

    @Override
    public long getIdleEndNanos() {
        return table.getOpenPaneEndNanos();
    }

    @Override
    public void acceptBatch(int rowCount) {
        table.addBatch(rowCount, input);
    }

    @Override
    public void finishStep(Step step) {
        table.finishStep();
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

    @Override
    public long getRetainedBytes() {
        return table.getRetainedBytes();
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

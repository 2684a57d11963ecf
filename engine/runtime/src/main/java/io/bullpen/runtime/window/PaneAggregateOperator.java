package io.bullpen.runtime.window;

import io.bullpen.data.Position;
import io.bullpen.plan.expression.TimeGrid;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.state.KeyTable;
import io.bullpen.runtime.window.aggregate.AggregateTable;

/**
 * Runs {@link PhysicalOperator.PaneAggregate}. The rows of a step may arrive in any order. Partial aggregates leave only at the end
 * of a step, and only because of that step and the rows since the last cut. So every replica and replay emits the same ones.
 */
public final class PaneAggregateOperator extends PaneOperator {

    /** An open pane leaves early with this many groups, which bounds its memory. So many keys rarely repeat. */
    static final int MAX_GROUP_COUNT = 1 << 17;

    /** Value sets grow with the rows, so an open pane that has them leaves early after this many. */
    static final int MAX_RETAINED_ROW_COUNT = 1 << 19;

    private final SharedKeyTable sharedKeys;
    private final PaneInput input;
    private boolean emitsEarly = true;

    /** The number of rows since a pane was last emitted. */
    private long addedRowCount;

    public PaneAggregateOperator(
            PhysicalOperator.PaneAggregate plan, SharedKeyTable keys, InputBinder binder, BatchConsumer downstream) {
        AggregateTable aggregates = new AggregateTable(plan.calls(), plan.ordered());
        TimeGrid grid = new TimeGrid(plan.paneNanos(), 0, null);
        super(new PaneTable(grid, keys.getCurrentTable(0), aggregates), plan.keys(), downstream);
        sharedKeys = keys;
        input = new PaneInput(table, plan.keys(), plan.combining(), binder);
        aggregates.getPartialVectors().forEach(output::exposeVector);
    }

    /** Makes the operator emit only at the ends of panes and at cuts. */
    public void disableEarlyEmission() {
        emitsEarly = false;
    }

    @Override
    public void acceptBatch(int rowCount) {
        addedRowCount += rowCount;
        input.addBatch(rowCount);
    }

    @Override
    public void finishStep(Step step) {
        table.finishStep();
        TimeGrid grid = table.getGrid();
        long endNanos = step.end().timeNanos();
        while (!table.isEmpty() && table.getOldestPane().getIndex() < grid.getIndex(endNanos)) {
            emitOldestPane(grid.getStartNanos(table.getOldestPane().getIndex() + 1) - 1);
        }
        if (!table.isEmpty() && (step.cut() || isFull())) {
            // The time must precede the cut, so that a join downstream picks the version that these rows saw.
            emitOldestPane(step.end().equals(Position.atTime(endNanos)) ? endNanos - 1 : endNanos);
        }
        compactKeys();
    }

    /** Any step's rows can fill the pane. */
    @Override
    public long getIdleEndNanos() {
        return Long.MIN_VALUE;
    }

    /** Includes at most a key per group, so that a query's size does not depend on the keys of other queries. */
    @Override
    public long getRetainedBytes() {
        KeyTable keys = table.getKeys();
        int keyCount = Math.min(keys.size(), table.getAggregates().getPeakGroupCount());
        return table.getRetainedBytes() + keys.getRetainedBytes() * keyCount / Math.max(keys.size(), 1);
    }

    @Override
    public long getLargestKeyBytes() {
        return table.getAggregates().estimateLargestSetBytes();
    }

    private boolean isFull() {
        return emitsEarly
                && (table.countGroups() >= MAX_GROUP_COUNT
                        || (addedRowCount >= MAX_RETAINED_ROW_COUNT
                                && table.getAggregates().hasValueSets()));
    }

    /** Moves the keys of the open pane to the shared table, if that was replaced. */
    private void compactKeys() {
        KeyTable previous = table.getKeys();
        table.setKeys(sharedKeys.getCurrentTable(table.getAggregates().getPeakGroupCount()));
        if (!table.getKeys().equals(previous)) {
            table.getPanes().forEach(pane -> pane.renumberKeys(batch -> sharedKeys.copyKeys(previous, batch)));
        }
    }

    private void emitOldestPane(long timeNanos) {
        Pane pane = table.getOldestPane();
        for (GroupBatch batch : pane.listBatches()) {
            table.getAggregates().computePartials(batch.getGroups(), batch.size());
            output.emitBatch(batch, timeNanos);
        }
        table.removePane(pane);
        addedRowCount = 0;
    }
}

package io.bullpen.runtime.window;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.EvaluationError;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.TimeGrid;
import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.window.aggregate.AggregateTable;
import java.util.Arrays;
import java.util.List;

/** Runs {@link PhysicalOperator.WindowMerge}. A result has the last nanosecond of its window as its time. */
public final class WindowMergeOperator extends PaneOperator implements StatefulOperator {
    private final TimeGrid grid;

    private final RowGrouper input;
    private final WindowSnapshots snapshots;
    private final WindowAssembler assembler;

    /** Every window that ends at or before the start of this pane has been emitted. */
    private long emittedIndex = Long.MIN_VALUE;

    /** True if panes have gained groups that the assembler has not seen. */
    private boolean restored;

    private long windowStartIndex;
    private long windowEndIndex;

    public WindowMergeOperator(
            PhysicalOperator.WindowMerge plan, SharedKeyTable keys, InputBinder binder, BatchConsumer downstream) {

        AggregateTable aggregates = new AggregateTable(plan.calls(), plan.ordered());
        WindowGrid windows = new WindowGrid(plan.window());
        super(new PaneTable(windows.getPanes(), keys, aggregates), plan.keys(), downstream);
        grid = table.getGrid();
        snapshots = new WindowSnapshots(table);
        AggregateTable.Input partials = aggregates.bindPartials(binder);
        input = new RowGrouper(table, listExpressions(plan.keys()), binder, batch -> {
            partials.addRows(batch);
            snapshots.markChanged(batch.groups(), batch.size());
        });
        assembler = switch (plan.window().kind()) {
            case TUMBLE, CUMULATE -> new CumulativeAssembler(windows, table, snapshots);
            case HOP -> HopAssembler.create(plan.window(), table);
        };

        output.defineColumn(
                plan.windowStart(), (batch, target) -> fillBoundary(target, batch.size(), windowStartIndex));
        output.defineColumn(plan.windowEnd(), (batch, target) -> fillBoundary(target, batch.size(), windowEndIndex));
        for (int i = 0; i < plan.calls().size(); i++) {
            int callIndex = i;
            output.defineColumn(
                    plan.calls().get(i).toReference(),
                    (batch, target) -> aggregates.computeResults(callIndex, batch.getGroups(), batch.size(), target));
        }
    }

    @Override
    public void acceptBatch(int rowCount) {
        input.addBatch(rowCount);
    }

    @Override
    void emitCompletedGroups(Step step) {
        long limitIndex = grid.getIndex(step.end().timeNanos());
        if (limitIndex > emittedIndex) {
            if (restored) {
                restored = false;
                assembler.discardDerivedState();
            }
            assembler.emitWindows(emittedIndex, limitIndex, this::emitGroups);
            emittedIndex = limitIndex;
        }
        if (table.compactKeys()) {
            assembler.discardDerivedState();
        }
    }

    @Override
    public void writeSnapshot(ByteWriter target) {
        snapshots.writeSnapshot(target, emittedIndex);
    }

    @Override
    public void writeDelta(ByteWriter target) {
        snapshots.writeDelta(target, emittedIndex);
    }

    @Override
    public void restoreState(List<ByteSlice> snapshotAndDeltas, KeyFilter filter) {
        emittedIndex = Math.max(emittedIndex, snapshots.restoreParts(snapshotAndDeltas, filter));
        restored = true;
    }

    @Override
    public KeyList listKeys() {
        return new GroupsByKey(table, snapshots, emittedIndex);
    }

    private void emitGroups(GroupBatch batch, long startIndex, long endIndex) {
        windowStartIndex = startIndex;
        windowEndIndex = endIndex;
        output.emitBatch(batch, grid.getStartNanos(endIndex) - 1);
    }

    private void fillBoundary(Vector target, int rowCount, long paneIndex) {
        target.fillRows(rowCount, grid.getStartNanos(paneIndex));
        if (!grid.isStartInRange(paneIndex)) {
            Arrays.fill(target.useMarks(), 0, rowCount, Vector.toMark(EvaluationError.OVERFLOW));
        }
    }
}

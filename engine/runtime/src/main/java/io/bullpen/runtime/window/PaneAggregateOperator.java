package io.bullpen.runtime.window;

import io.bullpen.data.Position;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.TimeGrid;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Origin;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.state.KeyTable;
import io.bullpen.runtime.window.aggregate.AggregateTable;
import java.util.stream.Stream;

/**
 * Runs {@link PhysicalOperator.PaneAggregate}. The rows of a step may arrive in any order. Partial aggregates leave only at the end
 * of a step, and only because of that step and the rows since the last cut. So every replica and replay emits the same ones.
 */
public final class PaneAggregateOperator extends PaneOperator {

    /** An open pane leaves early when its groups have this size, which bounds its memory. */
    static final int MAX_GROUP_BYTES = 4 << 20;

    /** A group's entry in the index, and a short key. */
    static final int GROUP_OVERHEAD_BYTES = 32;

    /** It also leaves when its input has had this many bytes in strings beyond {@link #SHORT_STRING_BYTES}, which rarely repeat. */
    private static final int MAX_LONG_STRING_BYTES = 1 << 18;

    private static final int SHORT_STRING_BYTES = 48;

    /** Objects grow with the rows, so an open pane that has them leaves early after this many. */
    static final int MAX_RETAINED_ROW_COUNT = 1 << 18;

    private final SharedKeyTable sharedKeys;
    private final PaneInput input;
    private final Origin origin;
    private final BoundColumns stringColumns;
    private boolean emitsEarly = true;

    // The input since a pane was last emitted.
    private long addedRowCount;
    private long longStringBytes;

    public PaneAggregateOperator(
            PhysicalOperator.PaneAggregate plan, SharedKeyTable keys, InputBinder binder, BatchConsumer downstream) {
        AggregateTable aggregates = new AggregateTable(plan.calls(), plan.ordered());
        TimeGrid grid = new TimeGrid(plan.paneNanos(), 0, null);
        super(new PaneTable(grid, keys.getCurrentTable(0), aggregates), plan.keys(), downstream);
        sharedKeys = keys;
        input = new PaneInput(table, plan.keys(), plan.combining(), binder);
        origin = binder.getOrigin();
        stringColumns = new BoundColumns(
                Stream.concat(
                                plan.keys().stream()
                                        .map(NamedExpression::expression)
                                        .filter(key -> key.type().kind() == TypeKind.VARCHAR),
                                aggregates.listStringInputs(plan.combining()).stream())
                        .toList(),
                origin.getScope());
        aggregates.getPartialVectors().forEach(output::exposeVector);
    }

    /** Makes the operator emit only at the ends of panes and at cuts. */
    public void disableEarlyEmission() {
        emitsEarly = false;
    }

    @Override
    public void acceptBatch(int rowCount) {
        addedRowCount += rowCount;
        for (Vector strings : stringColumns.readVectors()) {
            if (strings.getDictionary().getMaxLength() > SHORT_STRING_BYTES) {
                countLongStrings(strings, origin.readRows(), rowCount);
            }
        }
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
        if (table.isEmpty() && table.getAggregates().hasObjects() && table.getRetainedBytes() > MAX_LONG_STRING_BYTES) {
            table.releaseMemory();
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

    private void countLongStrings(Vector strings, int[] rows, int rowCount) {
        for (int i = 0; i < rowCount; i++) {
            if (strings.getMark(rows[i]) == Vector.PRESENT) {
                int length = strings.getDictionary().getLength((int) strings.getWords()[rows[i]]);
                longStringBytes += Math.max(0, length - SHORT_STRING_BYTES);
            }
        }
    }

    private boolean isFull() {
        AggregateTable aggregates = table.getAggregates();
        return emitsEarly
                && ((long) table.countGroups() * (aggregates.getGroupBytes() + GROUP_OVERHEAD_BYTES) >= MAX_GROUP_BYTES
                        || longStringBytes >= MAX_LONG_STRING_BYTES
                        || (addedRowCount >= MAX_RETAINED_ROW_COUNT && aggregates.hasObjects()));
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
        longStringBytes = 0;
    }
}

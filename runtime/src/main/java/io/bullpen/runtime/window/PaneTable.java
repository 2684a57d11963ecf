package io.bullpen.runtime.window;

import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.state.KeyTable;
import io.bullpen.runtime.window.aggregate.AggregateTable;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;

/** Finds the group of a row from its key and time. It holds only the panes that have a row. */
final class PaneTable {

    private final PaneGrid grid;
    private final SharedKeyTable sharedKeys;
    private final AggregateTable aggregates;
    private final BoundColumns keyColumns;
    private final ColumnReader timeColumn;
    private final Long2ObjectSortedMap<Pane> panes = new Long2ObjectRBTreeMap<>();
    private final BufferPool.Borrower borrower;
    private final Supplier<int[]> keyIdBuffer;
    private final Supplier<int[]> groupBuffer;
    private KeyTable keys;

    /** That of the last removed pane. Only one pane gets it, because a step may create thousands. */
    private Pane.Layout nextLayout = Pane.Layout.EMPTY;

    private long stepFirstPaneIndex = Long.MIN_VALUE;
    private long stepLastPaneIndex = Long.MAX_VALUE;

    PaneTable(
            PaneGrid grid,
            List<NamedExpression> namedKeys,
            SharedKeyTable sharedKeys,
            AggregateTable aggregates,
            InputBinder binder) {
        this.grid = grid;
        this.sharedKeys = sharedKeys;
        keys = sharedKeys.getCurrentTable(0);
        this.aggregates = aggregates;
        keyColumns = new BoundColumns(
                namedKeys.stream().map(NamedExpression::expression).toList(), binder);
        timeColumn = binder.bind(PhysicalOperator.TIME);
        borrower = binder.getPool().createBorrower();
        keyIdBuffer = borrower.bindIndexArray();
        groupBuffer = borrower.bindIndexArray();
    }

    PaneGrid getGrid() {
        return grid;
    }

    /** Returns the table to which key IDs refer until the next {@link #compactKeys}. */
    KeyTable getKeys() {
        return keys;
    }

    AggregateTable getAggregates() {
        return aggregates;
    }

    void beginStep(Step step) {
        stepFirstPaneIndex = grid.getPaneIndex(step.start().timeNanos());
        stepLastPaneIndex = grid.getPaneIndex(step.end().timeNanos());
    }

    /** Directs rows to the pane in which the step ended, until the next {@link #beginStep}. */
    void finishStep() {
        stepFirstPaneIndex = stepLastPaneIndex;
    }

    /** Returns the end of that pane. One beyond the range of a long wraps to an early time. */
    long getOpenPaneEndNanos() {
        return grid.getStartNanos(stepLastPaneIndex + 1);
    }

    /** Passes the group of each row of the current batch to {@code input}. A step within one pane reads no times. */
    void addBatch(int rowCount, AggregateTable.Input input) {
        int[] keyIds = keyIdBuffer.get();
        int[] groups = groupBuffer.get();
        keys.internKeys(keyColumns.readVectors(), rowCount, keyIds);
        if (stepFirstPaneIndex == stepLastPaneIndex) {
            getOrCreateGroups(getOrCreatePane(stepFirstPaneIndex), keyIds, rowCount, groups);
        } else {
            assignByTime(timeColumn.read().getWords(), keyIds, rowCount, groups);
        }
        input.addBatch(groups, rowCount);
        borrower.returnBuffers();
    }

    /** Sets {@code groups[i]} to the group of {@code pane} for {@code keyIds[i]}. */
    void getOrCreateGroups(Pane pane, int[] keyIds, int rowCount, int[] groups) {
        pane.reserveKeys(keys.size(), rowCount);
        pane.getOrCreateGroups(keyIds, rowCount, groups);
    }

    boolean isEmpty() {
        return panes.isEmpty();
    }

    Pane getOldestPane() {
        return getOrCreatePane(panes.firstLongKey());
    }

    /** Returns a view of all panes, oldest first. */
    Collection<Pane> getPanes() {
        return panes.values();
    }

    /** Returns the panes in [startIndex, endIndex), oldest first. */
    List<Pane> listPanes(long startIndex, long endIndex) {
        return List.copyOf(panes.subMap(startIndex, endIndex).values());
    }

    Pane getOrCreatePane(long paneIndex) {
        Pane pane = panes.get(paneIndex);
        if (pane == null) {
            pane = new Pane(paneIndex, aggregates, nextLayout);
            nextLayout = Pane.Layout.EMPTY;
            panes.put(paneIndex, pane);
        }
        return pane;
    }

    void removePane(Pane pane) {
        panes.remove(pane.getIndex());
        nextLayout = pane.releaseGroups();
    }

    /** Moves the keys that are in a pane to the shared table if that was replaced, and returns true if so. */
    boolean compactKeys() {
        KeyTable previous = keys;
        keys = sharedKeys.getCurrentTable(aggregates.getPeakGroupCount());
        if (keys.equals(previous)) {
            return false;
        }
        getPanes().forEach(pane -> pane.renumberKeys(batch -> sharedKeys.copyKeys(previous, batch)));
        return true;
    }

    /** Includes at most a key per group, so that a query's size does not depend on the keys of other queries. */
    long getRetainedBytes() {
        return keys.getRetainedBytes()
                        * Math.min(keys.size(), aggregates.getPeakGroupCount())
                        / Math.max(keys.size(), 1)
                + aggregates.getRetainedBytes()
                + getPanes().stream().mapToLong(Pane::getRetainedBytes).sum();
    }

    private void assignByTime(long[] times, int[] keyIds, int rowCount, int[] groups) {
        long earliest = Long.MAX_VALUE;
        long latest = Long.MIN_VALUE;
        for (int row = 0; row < rowCount; row++) {
            earliest = Math.min(earliest, times[row]);
            latest = Math.max(latest, times[row]);
        }
        Pane first = getOrCreatePane(grid.getPaneIndex(earliest));
        Pane last = getOrCreatePane(grid.getPaneIndex(latest));
        if (first.getIndex() == last.getIndex()) {
            getOrCreateGroups(first, keyIds, rowCount, groups);
            return;
        }
        first.reserveKeys(keys.size(), rowCount);
        last.reserveKeys(keys.size(), rowCount);
        long firstEndNanos = grid.getStartNanos(first.getIndex() + 1);
        long lastStartNanos = grid.getStartNanos(last.getIndex());
        for (int row = 0; row < rowCount; row++) {
            Pane pane = times[row] < firstEndNanos ? first : last;
            if (Long.compareUnsigned(times[row] - firstEndNanos, lastStartNanos - firstEndNanos) < 0) {
                pane = getOrCreatePane(grid.getPaneIndex(times[row]));
                pane.reserveKeys(keys.size(), 1);
            }
            groups[row] = pane.getOrCreateGroup(keyIds[row]);
        }
    }
}

package io.bullpen.runtime.window;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Runs;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.state.KeyTable;
import io.bullpen.runtime.window.aggregate.AggregateTable;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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
    private final Supplier<Runs> runBuffer;
    private final Supplier<Vector> paneIndexBuffer;
    private KeyTable keys;
    private long paneBytes;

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
        runBuffer = borrower.bindBuffer(Runs.class, Runs::new);
        paneIndexBuffer = borrower.bindVector(SqlType.BIGINT);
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

    /** Passes the groups of the current batch to {@code input}. A step within one pane reads no times. */
    void addBatch(int rowCount, AggregateTable.Input input) {
        Vector[] rowKeys = keyColumns.readVectors();
        Vector paneIndexes = stepFirstPaneIndex == stepLastPaneIndex ? null : computePaneIndexes(rowCount);
        Runs runs = runBuffer.get();
        if (runs.tryFindLongRuns(paneIndexes == null ? rowKeys : appendVector(rowKeys, paneIndexes), rowCount)) {
            if (paneIndexes != null) {
                paneIndexes.gather(paneIndexes, runs.getStarts(), runs.getCount());
            }
            Vector[] runKeys = keys.gatherRows(rowKeys, runs.getStarts(), runs.getCount());
            input.addRuns(findGroups(runKeys, paneIndexes, runs.getCount()), runs);
        } else {
            input.addBatch(findGroups(rowKeys, paneIndexes, rowCount), rowCount);
        }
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
            pane = new Pane(paneIndex, aggregates, nextLayout, change -> paneBytes += change);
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
                + getOwnedBytes();
    }

    long getOwnedBytes() {
        return aggregates.getRetainedBytes() + paneBytes;
    }

    private Vector computePaneIndexes(int rowCount) {
        Vector paneIndexes = paneIndexBuffer.get();
        paneIndexes.reset(rowCount);
        grid.computePaneIndexes(timeColumn.read().getWords(), rowCount, paneIndexes.getWords());
        return paneIndexes;
    }

    /** {@code paneIndexes} is null if the step is within one pane. */
    private int[] findGroups(Vector[] rowKeys, @Nullable Vector paneIndexes, int rowCount) {
        int[] keyIds = keyIdBuffer.get();
        int[] groups = groupBuffer.get();
        keys.internKeys(rowKeys, rowCount, keyIds);
        if (paneIndexes != null && Runs.findRunEnd(paneIndexes.getWords(), 0, rowCount) < rowCount) {
            assignGroupsByPane(paneIndexes.getWords(), keyIds, rowCount, groups);
        } else {
            long paneIndex =
                    paneIndexes == null ? stepFirstPaneIndex : paneIndexes.getWords()[0];
            getOrCreateGroups(getOrCreatePane(paneIndex), keyIds, rowCount, groups);
        }
        return groups;
    }

    private void assignGroupsByPane(long[] paneIndexes, int[] keyIds, int rowCount, int[] groups) {
        // Rows usually alternate between two adjacent panes, and those have different elements here.
        @Nullable Pane[] panesByParity = new Pane[2];
        for (int row = 0; row < rowCount; row++) {
            int parity = (int) paneIndexes[row] & 1;
            Pane pane = panesByParity[parity];
            if (pane == null || pane.getIndex() != paneIndexes[row]) {
                int expectedRowCount = pane == null ? rowCount : 1;
                pane = getOrCreatePane(paneIndexes[row]);
                pane.reserveKeys(keys.size(), expectedRowCount);
                panesByParity[parity] = pane;
            }
            groups[row] = pane.getOrCreateGroup(keyIds[row]);
        }
    }

    private static Vector[] appendVector(Vector[] vectors, Vector last) {
        Vector[] extended = Arrays.copyOf(vectors, vectors.length + 1);
        extended[vectors.length] = last;
        return extended;
    }
}

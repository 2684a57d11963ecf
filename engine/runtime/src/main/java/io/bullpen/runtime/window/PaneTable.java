package io.bullpen.runtime.window;

import io.bullpen.data.Position;
import io.bullpen.plan.expression.TimeGrid;
import io.bullpen.runtime.Runs;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.state.KeyTable;
import io.bullpen.runtime.window.aggregate.AggregateTable;
import io.bullpen.runtime.window.aggregate.GroupedRows;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** The panes of an operator that have a row, with the keys and the aggregates to which they refer. */
final class PaneTable {

    private static final int CACHED_PANE_COUNT = 8;
    /** The rows of a step with more panes are assigned one by one, because each pane needs a pass over the long runs. */
    private static final int MAX_DIVIDED_PANE_COUNT = 4;

    private final TimeGrid grid;
    private final AggregateTable aggregates;

    private final Long2ObjectSortedMap<Pane> panes = new Long2ObjectRBTreeMap<>();
    private KeyTable keys;
    private long paneBytes;
    private int keyIdLimit = Integer.MAX_VALUE;

    /** The emptied index of the last released pane, whose arrays the next pane reuses. */
    private GroupIndex spareIndex = new GroupIndex();

    private long stepFirstPaneIndex = Long.MIN_VALUE;
    private long stepLastPaneIndex = Long.MAX_VALUE;

    PaneTable(TimeGrid grid, KeyTable keys, AggregateTable aggregates) {
        this.grid = grid;
        this.aggregates = aggregates;
        this.keys = keys;
    }

    TimeGrid getGrid() {
        return grid;
    }

    /** Returns a position that precedes all rows of a pane. {@code Long.MIN_VALUE} is the time of a group without a value. */
    Position getPaneStart(long paneIndex) {
        return Position.atTime(grid.isStartInRange(paneIndex) ? grid.getStartNanos(paneIndex) : Long.MIN_VALUE + 1);
    }

    /** Sets the table to which the key IDs of all panes refer. */
    void setKeys(KeyTable newKeys) {
        keys = newKeys;
    }

    /** Keeps the indexes of the panes short while no row has a key ID from {@code limit} on. */
    void setKeyIdLimit(int limit) {
        keyIdLimit = limit;
    }

    KeyTable getKeys() {
        return keys;
    }

    AggregateTable getAggregates() {
        return aggregates;
    }

    void beginStep(Step step) {
        stepFirstPaneIndex = grid.getIndex(step.start().timeNanos());
        stepLastPaneIndex = grid.getIndex(step.end().timeNanos());
    }

    /** Directs rows to the pane in which the step ended, until the next {@link #beginStep}. */
    void finishStep() {
        stepFirstPaneIndex = stepLastPaneIndex;
    }

    /** Returns the end of that pane. One beyond the range of a long wraps to an early time. */
    long getOpenPaneEndNanos() {
        return grid.getStartNanos(stepLastPaneIndex + 1);
    }

    /** Returns true if the batches of the step are divided among its panes by masks. */
    boolean hasFewStepPanes() {
        return Long.compareUnsigned(stepLastPaneIndex - stepFirstPaneIndex, MAX_DIVIDED_PANE_COUNT) < 0;
    }

    long getStepFirstPaneIndex() {
        return stepFirstPaneIndex;
    }

    long getStepLastPaneIndex() {
        return stepLastPaneIndex;
    }

    /** Writes the group of each row of {@code batch}, which is that of {@code pane} for the row's element of {@code keyIds}. */
    void assignGroups(Pane pane, int[] keyIds, GroupedRows batch) {
        pane.reserveKeys(Math.min(keys.size(), keyIdLimit), batch.size());
        pane.assignGroups(keyIds, batch);
    }

    /** Is {@link #assignGroups} for rows of any panes. Partial aggregates usually have one time for a whole batch. */
    void assignGroupsByTime(long[] times, int[] keyIds, GroupedRows batch) {
        int firstRow = batch.rows()[0];
        int endRow = batch.rows()[batch.size() - 1] + 1;
        if (Runs.findRunEnd(times, firstRow, endRow) == endRow) {
            assignGroups(getOrCreatePane(grid.getIndex(times[firstRow])), keyIds, batch);
            return;
        }
        @Nullable Pane[] cachedPanes = new Pane[CACHED_PANE_COUNT];
        for (int i = 0; i < batch.size(); i++) {
            int row = batch.rows()[i];
            long paneIndex = grid.getIndex(times[row]);
            int slot = (int) paneIndex & (CACHED_PANE_COUNT - 1);
            Pane pane = cachedPanes[slot];
            if (pane == null || pane.getIndex() != paneIndex) {
                int expectedRowCount = pane == null ? batch.size() : 1;
                pane = getOrCreatePane(paneIndex);
                pane.reserveKeys(keys.size(), expectedRowCount);
                cachedPanes[slot] = pane;
            }
            batch.groups()[i] = pane.getOrCreateGroup(keyIds[row]);
        }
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

    Pane getOrCreatePane(long paneIndex) {
        Pane pane = panes.get(paneIndex);
        if (pane == null) {
            pane = new Pane(paneIndex, aggregates, spareIndex, change -> paneBytes += change);
            spareIndex = new GroupIndex();
            panes.put(paneIndex, pane);
        }
        return pane;
    }

    void removePane(Pane pane) {
        panes.remove(pane.getIndex());
        spareIndex = pane.releaseGroups();
    }

    int countGroups() {
        int groupCount = 0;
        for (Pane pane : panes.values()) {
            groupCount += pane.size();
        }
        return groupCount;
    }

    /** Frees the arrays of a table that has no pane. */
    void releaseMemory() {
        aggregates.releaseMemory();
        spareIndex = new GroupIndex();
    }

    /** Omits the keys. */
    long getRetainedBytes() {
        return aggregates.getRetainedBytes() + paneBytes + spareIndex.getRetainedBytes();
    }
}

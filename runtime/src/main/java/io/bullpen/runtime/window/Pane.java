package io.bullpen.runtime.window;

import io.bullpen.runtime.window.aggregate.AggregateTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * The groups of one pane, by key ID. An array indexes the low IDs and a hash map the others. The array grows only in
 * proportion to the number of rows, so a step over many nearly empty panes stays cheap.
 */
final class Pane {
    private static final long MAX_SLOTS_PER_GROUP = 64;
    private static final long BYTES_PER_GROUP = 2L * Integer.BYTES;

    private final long index;
    private final AggregateTable aggregates;
    private final List<GroupBatch> batches = new ArrayList<>(1);
    private int[] denseGroups;
    private @Nullable Int2IntOpenHashMap sparseGroups;
    private int groupCount;

    /** Takes ownership of {@code denseGroups}, which has any length and holds only zeros. */
    Pane(long index, AggregateTable aggregates, int[] denseGroups) {
        this.index = index;
        this.aggregates = aggregates;
        this.denseGroups = denseGroups;
    }

    long getIndex() {
        return index;
    }

    List<GroupBatch> getBatches() {
        return batches;
    }

    /** Returns the group of the key, or {@link AggregateTable#EMPTY_GROUP}. */
    int findGroup(int keyId) {
        if (keyId < denseGroups.length) {
            return denseGroups[keyId];
        }
        return sparseGroups == null ? AggregateTable.EMPTY_GROUP : sparseGroups.get(keyId);
    }

    int getOrCreateGroup(int keyId) {
        int group = findGroup(keyId);
        return group != AggregateTable.EMPTY_GROUP ? group : createGroup(keyId);
    }

    /** Prepares for {@code rowCount} rows whose key IDs are below {@code keyCount}. */
    void reserveKeys(int keyCount, int rowCount) {
        if (keyCount <= denseGroups.length || keyCount > MAX_SLOTS_PER_GROUP * (groupCount + rowCount)) {
            return;
        }
        denseGroups = IntArrays.grow(denseGroups, keyCount);
        if (sparseGroups != null) {
            rebuildIndex();
        }
    }

    /**
     * Looks up all rows before it creates any group, so that mispredicted branches do not serialize cache misses.
     */
    void getOrCreateGroups(int[] keyIds, int rowCount, int[] groups) {
        int[] dense = denseGroups;
        for (int row = 0; row < rowCount; row++) {
            groups[row] = keyIds[row] < dense.length ? dense[keyIds[row]] : AggregateTable.EMPTY_GROUP;
        }
        for (int row = findEmpty(groups, 0, rowCount); row < rowCount; row = findEmpty(groups, row + 1, rowCount)) {
            groups[row] = getOrCreateGroup(keyIds[row]);
        }
    }

    /** Indexes the groups again by the key IDs in {@link #getBatches}, which the caller may have replaced. */
    void rebuildIndex() {
        Arrays.fill(denseGroups, AggregateTable.EMPTY_GROUP);
        sparseGroups = null;
        for (GroupBatch batch : batches) {
            for (int i = 0; i < batch.size(); i++) {
                indexGroup(batch.getKeyIds()[i], batch.getGroups()[i]);
            }
        }
    }

    /** Releases all groups, and returns the emptied array for another pane. */
    int[] releaseGroups() {
        for (GroupBatch batch : batches) {
            aggregates.releaseGroups(batch.getGroups(), batch.size());
            for (int i = 0; i < batch.size(); i++) {
                if (batch.getKeyIds()[i] < denseGroups.length) {
                    denseGroups[batch.getKeyIds()[i]] = AggregateTable.EMPTY_GROUP;
                }
            }
        }
        return denseGroups;
    }

    long getRetainedBytes() {
        return (long) denseGroups.length * Integer.BYTES + groupCount * BYTES_PER_GROUP;
    }

    private static int findEmpty(int[] groups, int start, int end) {
        int row = start;
        while (row < end && groups[row] != AggregateTable.EMPTY_GROUP) {
            row++;
        }
        return row;
    }

    private int createGroup(int keyId) {
        if (groupCount++ % GroupBatch.CAPACITY == 0) {
            batches.add(new GroupBatch());
        }
        int group = aggregates.allocateGroup();
        batches.getLast().addGroup(keyId, group);
        indexGroup(keyId, group);
        return group;
    }

    private void indexGroup(int keyId, int group) {
        if (keyId < denseGroups.length) {
            denseGroups[keyId] = group;
            return;
        }
        if (sparseGroups == null) {
            sparseGroups = new Int2IntOpenHashMap(2);
        }
        sparseGroups.put(keyId, group);
    }
}

package io.bullpen.runtime.window;

import io.bullpen.runtime.window.aggregate.AggregateTable;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one pane, by key ID. An array indexes the low IDs and a hash map the others. The array grows only in
 * proportion to the number of groups, so a step over many nearly empty panes stays cheap.
 */
final class Pane {
    private static final long MAX_SLOTS_PER_GROUP = 32;
    private static final long BYTES_PER_GROUP = 2L * Integer.BYTES;

    private final long index;
    private final AggregateTable aggregates;
    private final List<GroupBatch> batches = new ArrayList<>(1);
    private int[] denseGroups = {};
    private @Nullable Int2IntOpenHashMap sparseGroups;
    private int groupCount;

    Pane(long index, AggregateTable aggregates) {
        this.index = index;
        this.aggregates = aggregates;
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

    /** Looks up all rows before it creates any group, so that mispredicted branches do not serialize cache misses. */
    void getOrCreateGroups(int[] keyIds, int rowCount, int[] groups) {
        int[] dense = denseGroups;
        for (int row = 0; row < rowCount; row++) {
            groups[row] = keyIds[row] < dense.length ? dense[keyIds[row]] : AggregateTable.EMPTY_GROUP;
        }
        for (int row = findEmpty(groups, 0, rowCount); row < rowCount; row = findEmpty(groups, row + 1, rowCount)) {
            groups[row] = getOrCreateGroup(keyIds[row]);
        }
    }

    void renumberKeys(IntUnaryOperator newKeyIds) {
        for (GroupBatch batch : batches) {
            for (int i = 0; i < batch.size(); i++) {
                batch.getKeyIds()[i] = newKeyIds.applyAsInt(batch.getKeyIds()[i]);
            }
        }
        denseGroups = new int[denseGroups.length];
        sparseGroups = null;
        for (GroupBatch batch : batches) {
            for (int i = 0; i < batch.size(); i++) {
                indexGroup(batch.getKeyIds()[i], batch.getGroups()[i]);
            }
        }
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
        if (keyId >= denseGroups.length && 2L * keyId < groupCount * MAX_SLOTS_PER_GROUP) {
            growDenseIndex(2 * keyId + 1);
        }
        int group = aggregates.allocateGroup();
        batches.getLast().addGroup(keyId, group);
        indexGroup(keyId, group);
        return group;
    }

    private void growDenseIndex(int length) {
        denseGroups = Arrays.copyOf(denseGroups, length);
        Int2IntOpenHashMap previous = sparseGroups;
        if (previous != null) {
            sparseGroups = new Int2IntOpenHashMap(previous.size());
            previous.int2IntEntrySet().fastForEach(entry -> indexGroup(entry.getIntKey(), entry.getIntValue()));
        }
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

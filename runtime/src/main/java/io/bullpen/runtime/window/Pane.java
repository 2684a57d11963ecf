package io.bullpen.runtime.window;

import io.bullpen.runtime.window.aggregate.AggregateTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The groups of one pane, by key ID. The lowest IDs, which frequent keys tend to have, are <em>direct</em>: their groups
 * are allocated in advance as one range, so they need no lookup, and rows in key order visit memory in ascending order.
 * The groups of the other keys are created on demand and indexed.
 */
final class Pane {
    /** The direct range extends over the IDs of which at least one in this many is in use. */
    private static final int MAX_DIRECT_SLOTS_PER_KEY = 4;

    private static final long BYTES_PER_GROUP = 2L * Integer.BYTES;

    private final long index;
    private final AggregateTable aggregates;
    private final int expectedIndexedCount;
    private final int firstDirectGroup;
    private boolean[] usedDirectKeys;
    private GroupIndex indexedGroups = new GroupIndex();
    private List<GroupBatch> indexedBatches = new ArrayList<>();
    private int indexedCount;

    /** How a pane is laid out for the keys that it expects. */
    record Layout(int directCount, int indexedCount) {
        static final Layout EMPTY = new Layout(0, 0);
    }

    Pane(long index, AggregateTable aggregates, Layout layout) {
        this.index = index;
        this.aggregates = aggregates;
        expectedIndexedCount = layout.indexedCount();
        firstDirectGroup = aggregates.allocateGroups(layout.directCount());
        usedDirectKeys = new boolean[layout.directCount()];
    }

    long getIndex() {
        return index;
    }

    /** Returns the groups of the keys that the pane has. */
    List<GroupBatch> listBatches() {
        List<GroupBatch> batches = new ArrayList<>();
        int keyId = 0;
        while (keyId < usedDirectKeys.length) {
            int[] keyIds = new int[Math.min(GroupBatch.CAPACITY, usedDirectKeys.length - keyId)];
            int[] groups = new int[keyIds.length];
            int size = 0;
            for (; keyId < usedDirectKeys.length && size < keyIds.length; keyId++) {
                keyIds[size] = keyId;
                groups[size] = firstDirectGroup + keyId;
                size += usedDirectKeys[keyId] ? 1 : 0;
            }
            if (size > 0) {
                batches.add(new GroupBatch(keyIds, groups, size));
            }
        }
        batches.addAll(indexedBatches);
        return batches;
    }

    boolean containsKey(int keyId) {
        return keyId < usedDirectKeys.length
                ? usedDirectKeys[keyId]
                : indexedGroups.findGroup(keyId) != AggregateTable.EMPTY_GROUP;
    }

    /** Prepares for {@code rowCount} rows whose key IDs are below {@code keyCount}. */
    void reserveKeys(int keyCount, int rowCount) {
        if (keyCount > usedDirectKeys.length) {
            indexedGroups.reserveKeys(keyCount, Math.max(expectedIndexedCount, indexedCount + rowCount));
        }
    }

    int getOrCreateGroup(int keyId) {
        int group = useGroup(keyId);
        if (group == AggregateTable.EMPTY_GROUP) {
            group = aggregates.allocateGroup();
            addIndexedGroup(keyId, group);
        }
        return group;
    }

    /** Looks up all rows before it creates any group, so that mispredicted branches do not serialize cache misses. */
    void getOrCreateGroups(int[] keyIds, int rowCount, int[] groups) {
        int signBits = 0;
        for (int row = 0; row < rowCount; row++) {
            groups[row] = useGroup(keyIds[row]);
            signBits |= groups[row] - 1;
        }
        for (int row = 0; signBits < 0 && row < rowCount; row++) {
            if (groups[row] == AggregateTable.EMPTY_GROUP) {
                groups[row] = getOrCreateGroup(keyIds[row]);
            }
        }
    }

    /** Lets {@code keyRewriter} replace the key IDs of each batch. Afterwards all groups are indexed. */
    void renumberKeys(Consumer<GroupBatch> keyRewriter) {
        List<GroupBatch> batches = listBatches();
        int[] unusedGroups = IntStream.range(0, usedDirectKeys.length)
                .filter(keyId -> !usedDirectKeys[keyId])
                .map(keyId -> firstDirectGroup + keyId)
                .toArray();
        aggregates.releaseGroups(unusedGroups, unusedGroups.length);
        usedDirectKeys = new boolean[0];
        indexedGroups = new GroupIndex();
        indexedBatches = new ArrayList<>();
        indexedCount = 0;
        for (GroupBatch batch : batches) {
            keyRewriter.accept(batch);
            for (int i = 0; i < batch.size(); i++) {
                addIndexedGroup(batch.getKeyIds()[i], batch.getGroups()[i]);
            }
        }
    }

    /** Releases all groups, and returns the layout that would have been best for this pane. */
    Layout releaseGroups() {
        int keyCount = 0;
        for (GroupBatch batch : listBatches()) {
            aggregates.releaseGroups(batch.getGroups(), batch.size());
            keyCount += batch.size();
        }
        aggregates.releaseEmptyGroups(firstDirectGroup, usedDirectKeys.length);
        return chooseLayout(keyCount);
    }

    long getRetainedBytes() {
        return usedDirectKeys.length + indexedGroups.getRetainedBytes() + indexedCount * BYTES_PER_GROUP;
    }

    /** Returns the key's group and adds a direct key to the pane, or returns {@link AggregateTable#EMPTY_GROUP}. */
    private int useGroup(int keyId) {
        if (keyId >= usedDirectKeys.length) {
            return indexedGroups.findGroup(keyId);
        }
        usedDirectKeys[keyId] = true;
        return firstDirectGroup + keyId;
    }

    /** Ends the direct range where the benefit of its used slots most exceeds the cost of all its slots. */
    private Layout chooseLayout(int keyCount) {
        int directCount = 0;
        int directUsedCount = 0;
        int usedCount = 0;
        for (int keyId = 0; usedCount < keyCount && keyId < MAX_DIRECT_SLOTS_PER_KEY * keyCount; keyId++) {
            usedCount += containsKey(keyId) ? 1 : 0;
            if (MAX_DIRECT_SLOTS_PER_KEY * (usedCount - directUsedCount) > keyId - directCount) {
                directCount = keyId + 1;
                directUsedCount = usedCount;
            }
        }
        return new Layout(directCount, keyCount - directUsedCount);
    }

    private void addIndexedGroup(int keyId, int group) {
        if (indexedCount++ % GroupBatch.CAPACITY == 0) {
            indexedBatches.add(new GroupBatch());
        }
        indexedBatches.getLast().addGroup(keyId, group);
        indexedGroups.putGroup(keyId, group);
    }
}

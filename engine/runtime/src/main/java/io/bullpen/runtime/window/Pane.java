package io.bullpen.runtime.window;

import io.bullpen.runtime.window.aggregate.AggregateTable;
import io.bullpen.runtime.window.aggregate.GroupedRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * The groups of one pane, by key ID. The lowest IDs, which frequent keys tend to have, are <em>direct</em>: their groups
 * are allocated in advance as one range, so they need no lookup, and rows in key order visit memory in ascending order.
 * The groups of the other keys are created on demand and indexed.
 */
final class Pane {
    /** The direct range extends over the IDs of which at least one in this many is in use. */
    private static final int MAX_DIRECT_SLOTS_PER_KEY = 2;

    private static final long OVERHEAD_BYTES = 320;

    private final long index;
    private final LongConsumer sizeListener;
    private final AggregateTable aggregates;
    private final int expectedIndexedCount;
    private final int firstDirectGroup;
    private boolean[] usedDirectKeys;
    private GroupIndex indexedGroups = new GroupIndex();

    private int indexedCount;
    private long reportedBytes;

    /** How a pane is laid out for the keys that it expects. */
    record Layout(int directCount, int indexedCount) {
        static final Layout EMPTY = new Layout(0, 0);

        /** Ends the direct range where the benefit of its used slots most exceeds the cost of all its slots. */
        static Layout chooseFor(IntArrayList sortedKeyIds) {
            int directCount = 0;
            int usedCount = 0;
            for (int i = 0; i < sortedKeyIds.size(); i++) {
                if (MAX_DIRECT_SLOTS_PER_KEY * (i + 1 - usedCount) > sortedKeyIds.getInt(i) - directCount) {
                    directCount = sortedKeyIds.getInt(i) + 1;
                    usedCount = i + 1;
                }
            }
            return new Layout(directCount, sortedKeyIds.size() - usedCount);
        }
    }

    /** Creates a pane that passes each change of its memory to {@code sizeListener}. */
    Pane(long index, AggregateTable aggregates, Layout layout, LongConsumer sizeListener) {
        this.sizeListener = sizeListener;
        this.index = index;
        this.aggregates = aggregates;
        expectedIndexedCount = layout.indexedCount();
        firstDirectGroup = aggregates.allocateGroups(layout.directCount());
        usedDirectKeys = new boolean[layout.directCount()];
    }

    long getIndex() {
        return index;
    }

    /** Returns the groups in the order of their key IDs, in which later operators then read their arrays by key. */
    List<GroupBatch> listBatches() {
        IntArrayList keyIds = listKeys();
        List<GroupBatch> batches = new ArrayList<>();
        for (int start = 0; start < keyIds.size(); start += GroupBatch.CAPACITY) {
            int[] batchKeyIds =
                    Arrays.copyOfRange(keyIds.elements(), start, Math.min(start + GroupBatch.CAPACITY, keyIds.size()));
            batches.add(new GroupBatch(batchKeyIds, findGroups(batchKeyIds, batchKeyIds.length)));
        }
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
        reportSize(OVERHEAD_BYTES + usedDirectKeys.length + indexedGroups.getRetainedBytes());
    }

    int getOrCreateGroup(int keyId) {
        int group = useGroup(keyId);
        if (group == AggregateTable.EMPTY_GROUP) {
            group = aggregates.allocateGroup();
            indexedGroups.putGroup(keyId, group);
            indexedCount++;
        }
        return group;
    }

    /** Looks up all rows before it creates any group, so that mispredicted branches do not serialize cache misses. */
    void assignGroups(int[] keyIds, GroupedRows batch) {
        int[] rows = batch.rows();
        int[] groups = batch.groups();
        int signBits = 0;
        for (int i = 0; i < batch.size(); i++) {
            groups[i] = useGroup(keyIds[rows[i]]);
            signBits |= groups[i] - 1;
        }
        for (int i = 0; signBits < 0 && i < batch.size(); i++) {
            if (groups[i] == AggregateTable.EMPTY_GROUP) {
                groups[i] = getOrCreateGroup(keyIds[rows[i]]);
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

        indexedCount = 0;
        for (GroupBatch batch : batches) {
            keyRewriter.accept(batch);
            indexedCount += batch.size();
            for (int i = 0; i < batch.size(); i++) {
                indexedGroups.putGroup(batch.getKeyIds()[i], batch.getGroups()[i]);
            }
        }
    }

    /** Releases all groups, and returns the layout that would have been best for this pane. */
    Layout releaseGroups() {
        IntArrayList keyIds = listKeys();
        aggregates.releaseGroups(findGroups(keyIds.elements(), keyIds.size()), keyIds.size());
        aggregates.releaseEmptyGroups(firstDirectGroup, usedDirectKeys.length);
        reportSize(0);
        return Layout.chooseFor(keyIds);
    }

    private void reportSize(long byteCount) {
        sizeListener.accept(byteCount - reportedBytes);
        reportedBytes = byteCount;
    }

    /** Returns the key's group and adds a direct key to the pane, or returns {@link AggregateTable#EMPTY_GROUP}. */
    private int useGroup(int keyId) {
        if (keyId >= usedDirectKeys.length) {
            return indexedGroups.findGroup(keyId);
        }
        usedDirectKeys[keyId] = true;
        return firstDirectGroup + keyId;
    }

    IntArrayList listKeys() {
        int[] keyIds = new int[usedDirectKeys.length + indexedCount];
        int directCount = 0;
        for (int keyId = 0; keyId < usedDirectKeys.length; keyId++) {
            keyIds[directCount] = keyId;
            directCount += usedDirectKeys[keyId] ? 1 : 0;
        }
        return IntArrayList.wrap(keyIds, indexedGroups.listKeys(keyIds, directCount));
    }

    int[] findGroups(int[] keyIds, int keyCount) {
        int[] groups = new int[keyCount];
        for (int i = 0; i < keyCount; i++) {
            groups[i] = useGroup(keyIds[i]);
        }
        return groups;
    }
}

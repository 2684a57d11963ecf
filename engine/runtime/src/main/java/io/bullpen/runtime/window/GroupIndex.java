package io.bullpen.runtime.window;

import io.bullpen.runtime.window.aggregate.AggregateTable;
import io.bullpen.runtime.window.aggregate.GroupedRows;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntIterators;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Maps key IDs to groups, and lists them in the order in which they were added. An array holds the low IDs, which frequent keys
 * tend to have, and a hash map the others. The array is sized in proportion to the number of groups, so a step over many
 * nearly empty panes stays cheap.
 */
final class GroupIndex {
    /** The size of a group's entries. */
    static final int BYTES_PER_GROUP = 3 * Integer.BYTES;

    private static final long MAX_SLOTS_PER_GROUP = 32;
    private static final long SPARSE_ENTRY_BYTES = 16;

    /** An emptied index frees its arrays if they are this many times larger than its last contents needed. */
    private static final long MAX_EXCESS_FACTOR = 4;

    /** They must be so more than this many times in a row, because a cut can leave a pane any fraction of its rows. */
    private static final int MAX_EXCESS_COUNT = 4;

    /** Shorter arrays stay, because the panes of different key ranges take turns in them. */
    private static final int MAX_KEPT_LENGTH = 1 << 14;

    /** A sparser array is cleared by its keys. */
    private static final long MAX_FILLED_SLOTS_PER_GROUP = 16;

    private int[] denseGroups = {};
    private @Nullable Int2IntOpenHashMap sparseGroups;
    private int[] keyIds = {};
    private int[] groups = {};
    private int size;
    private int excessCount;

    /** The key ID of the first element of {@code denseGroups}. No key has a lower one. */
    private int firstKeyId;

    /** Requires an empty index. */
    void setFirstKeyId(int keyId) {
        firstKeyId = keyId;
    }

    /** Returns all groups, in the order of their key IDs. The loop over the array has no branch. */
    GroupBatch listSortedGroups() {
        int[] sortedKeyIds = new int[size];
        int[] sortedGroups = new int[size];
        int denseCount = size - (sparseGroups == null ? 0 : sparseGroups.size());
        for (int slot = 0, count = 0; count < denseCount; slot++) {
            sortedKeyIds[count] = firstKeyId + slot;
            sortedGroups[count] = denseGroups[slot];
            count += -denseGroups[slot] >>> 31;
        }
        if (sparseGroups != null) {
            IntIterators.unwrap(sparseGroups.keySet().iterator(), sortedKeyIds, denseCount, size - denseCount);
            IntArrays.unstableSort(sortedKeyIds, denseCount, size);
            for (int i = denseCount; i < size; i++) {
                sortedGroups[i] = sparseGroups.get(sortedKeyIds[i]);
            }
        }
        return new GroupBatch(sortedKeyIds, sortedGroups);
    }

    int size() {
        return size;
    }

    /** Returns an array that starts with the {@link #size} groups. */
    int[] getGroups() {
        return groups;
    }

    List<GroupBatch> listBatches() {
        return new GroupBatch(keyIds, groups).listBatches(0, size);
    }

    /** Returns the group of the key, or {@link AggregateTable#EMPTY_GROUP}. */
    int findGroup(int keyId) {
        if (keyId - firstKeyId < denseGroups.length) {
            return denseGroups[keyId - firstKeyId];
        }
        return sparseGroups == null ? AggregateTable.EMPTY_GROUP : sparseGroups.get(keyId);
    }

    /** Is {@link #findGroup} without the hash map, so that a loop over it has no call. */
    int findDenseGroup(int keyId) {
        int slot = keyId - firstKeyId;
        return slot < denseGroups.length ? denseGroups[slot] : AggregateTable.EMPTY_GROUP;
    }

    /**
     * Writes the groups of the elements of {@code batch} that {@code indexes} lists at [start, end). New keys get consecutive groups from
     * {@code firstGroup}, without a branch. Returns {@code end}, or the first index whose key is beyond the array.
     */
    int addDenseGroups(int[] rowKeyIds, GroupedRows batch, int[] indexes, int start, int end, int firstGroup) {
        reserveEntries(end - start);
        int[] rows = batch.rows();
        int[] rowGroups = batch.groups();
        int[] dense = denseGroups;
        int[] addedKeyIds = keyIds;
        int firstSlotKeyId = firstKeyId;
        int groupOffset = firstGroup - size;
        int newSize = size;
        int next = start;
        for (; next < end; next++) {
            int index = indexes[next];
            int keyId = rowKeyIds[rows[index]];
            int slot = keyId - firstSlotKeyId;
            if (slot >= dense.length) {
                break;
            }
            int isNew = (dense[slot] - 1) >>> 31;
            int group = dense[slot] | ((groupOffset + newSize) & -isNew);
            dense[slot] = group;
            rowGroups[index] = group;
            addedKeyIds[newSize] = keyId;
            newSize += isNew;
        }
        for (int i = size; i < newSize; i++) {
            groups[i] = groupOffset + i;
        }
        size = newSize;
        return next;
    }

    void addGroup(int keyId, int group) {
        reserveEntries(1);
        keyIds[size] = keyId;
        groups[size++] = group;
        putEntry(keyId, group);
    }

    /** Prepares for up to {@code addedCount} more groups, whose key IDs are below {@code keyCount}. */
    void reserveKeys(int keyCount, int addedCount) {
        int slotCount = (int) Math.min(keyCount - firstKeyId, MAX_SLOTS_PER_GROUP * ((long) size + addedCount));
        if (slotCount <= denseGroups.length) {
            return;
        }
        denseGroups = IntArrays.grow(denseGroups, slotCount);
        Int2IntOpenHashMap previous = sparseGroups;
        if (previous != null) {
            sparseGroups = denseGroups.length < keyCount - firstKeyId ? new Int2IntOpenHashMap(previous.size()) : null;
            previous.int2IntEntrySet().fastForEach(entry -> putEntry(entry.getIntKey(), entry.getIntValue()));
        }
    }

    void clear() {
        boolean excessive = denseGroups.length > MAX_KEPT_LENGTH + MAX_EXCESS_FACTOR * MAX_SLOTS_PER_GROUP * size
                || keyIds.length > MAX_KEPT_LENGTH + MAX_EXCESS_FACTOR * size;
        excessCount = excessive ? excessCount + 1 : 0;
        if (excessCount > MAX_EXCESS_COUNT) {
            denseGroups = IntArrays.EMPTY_ARRAY;
            keyIds = IntArrays.EMPTY_ARRAY;
            groups = IntArrays.EMPTY_ARRAY;
        } else if (denseGroups.length > MAX_FILLED_SLOTS_PER_GROUP * size) {
            for (int i = 0; i < size; i++) {
                denseGroups[Math.min(keyIds[i] - firstKeyId, denseGroups.length - 1)] = AggregateTable.EMPTY_GROUP;
            }
        } else {
            Arrays.fill(denseGroups, AggregateTable.EMPTY_GROUP);
        }
        sparseGroups = null;
        size = 0;
    }

    long getRetainedBytes() {
        return ((long) denseGroups.length + keyIds.length + groups.length) * Integer.BYTES
                + (sparseGroups == null ? 0 : sparseGroups.size() * SPARSE_ENTRY_BYTES);
    }

    private void reserveEntries(int addedCount) {
        if (size + addedCount > keyIds.length) {
            keyIds = IntArrays.grow(keyIds, size + addedCount);
            groups = Arrays.copyOf(groups, keyIds.length);
        }
    }

    private void putEntry(int keyId, int group) {
        if (keyId - firstKeyId < denseGroups.length) {
            denseGroups[keyId - firstKeyId] = group;
            return;
        }
        if (sparseGroups == null) {
            sparseGroups = new Int2IntOpenHashMap(2);
        }
        sparseGroups.put(keyId, group);
    }
}

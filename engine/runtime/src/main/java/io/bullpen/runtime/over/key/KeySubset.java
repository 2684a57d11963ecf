package io.bullpen.runtime.over.key;

import io.bullpen.data.Vector;
import io.bullpen.runtime.state.KeyTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;

/** Assigns dense IDs, in order of first use, to the keys that one operator uses of a shared table. */
final class KeySubset {
    private final IntArrayList tableIds = new IntArrayList();
    private KeyTable table;
    /** For each ID of {@code table}, the ID in this subset plus 1, or 0 if the key is not in it. */
    private int[] entries = {};

    KeySubset(KeyTable table) {
        this.table = table;
    }

    KeyTable getTable() {
        return table;
    }

    int size() {
        return tableIds.size();
    }

    /** Replaces the first {@code count} of {@code ids}, which are IDs of the table, by IDs of this subset. */
    void translateIds(int[] ids, int count) {
        entries = IntArrays.grow(entries, table.size());
        int signBits = 0;
        for (int i = 0; i < count; i++) {
            int id = entries[ids[i]] - 1;
            // A new key keeps the complement of its table ID for the second loop, so that this one has no branch.
            ids[i] = id ^ (ids[i] & (id >> 31));
            signBits |= id;
        }
        for (int i = 0; signBits < 0 && i < count; i++) {
            if (ids[i] < 0) {
                ids[i] = internTableId(~ids[i]);
            }
        }
    }

    /** Returns new vectors that hold the given keys. */
    Vector[] gatherKeys(int[] ids) {
        int[] translated = new int[ids.length];
        for (int i = 0; i < ids.length; i++) {
            translated[i] = tableIds.getInt(ids[i]);
        }
        return table.gatherKeys(translated, ids.length);
    }

    /** Makes this a subset of {@code newTable}, with the same keys and IDs. */
    void moveKeys(KeyTable newTable) {
        if (newTable.equals(table)) {
            return;
        }
        int[] ids = tableIds.toIntArray();
        if (ids.length > 0) {
            newTable.internKeys(table.gatherKeys(ids, ids.length), ids.length, ids);
        }
        table = newTable;
        tableIds.clear();
        entries = IntArrays.EMPTY_ARRAY;
        translateIds(ids, ids.length);
    }

    long getRetainedBytes() {
        return ((long) entries.length + tableIds.elements().length) * Integer.BYTES;
    }

    private int internTableId(int tableId) {
        if (entries[tableId] == 0) {
            tableIds.add(tableId);
            entries[tableId] = tableIds.size();
        }
        return entries[tableId] - 1;
    }
}

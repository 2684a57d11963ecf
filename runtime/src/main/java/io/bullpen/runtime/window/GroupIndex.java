package io.bullpen.runtime.window;

import io.bullpen.runtime.window.aggregate.AggregateTable;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import org.jspecify.annotations.Nullable;

/**
 * Maps key IDs to groups. An array holds the low IDs and a hash map the others. The array grows only in proportion to
 * the number of groups, so a step over many nearly empty panes stays cheap.
 */
final class GroupIndex {
    private static final long MAX_SLOTS_PER_GROUP = 32;

    private int[] denseGroups = IntArrays.EMPTY_ARRAY;
    private @Nullable Int2IntOpenHashMap sparseGroups;

    /** Returns the group of the key, or {@link AggregateTable#EMPTY_GROUP}. */
    int findGroup(int keyId) {
        if (keyId < denseGroups.length) {
            return denseGroups[keyId];
        }
        return sparseGroups == null ? AggregateTable.EMPTY_GROUP : sparseGroups.get(keyId);
    }

    void putGroup(int keyId, int group) {
        if (keyId < denseGroups.length) {
            denseGroups[keyId] = group;
            return;
        }
        if (sparseGroups == null) {
            sparseGroups = new Int2IntOpenHashMap(2);
        }
        sparseGroups.put(keyId, group);
    }

    /** Prepares for about {@code groupCount} groups in all, whose key IDs are below {@code keyCount}. */
    void reserveKeys(int keyCount, int groupCount) {
        if (keyCount <= denseGroups.length || keyCount > MAX_SLOTS_PER_GROUP * groupCount) {
            return;
        }
        denseGroups = IntArrays.grow(denseGroups, keyCount);
        if (sparseGroups != null) {
            sparseGroups.int2IntEntrySet().fastForEach(entry -> putGroup(entry.getIntKey(), entry.getIntValue()));
            sparseGroups = null;
        }
    }

    long getRetainedBytes() {
        return (long) denseGroups.length * Integer.BYTES;
    }
}

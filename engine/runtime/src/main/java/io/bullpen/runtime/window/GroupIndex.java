package io.bullpen.runtime.window;

import io.bullpen.runtime.window.aggregate.AggregateTable;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntIterators;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Maps key IDs to groups. An array holds the low IDs and a hash map the others. The array grows only in proportion to
 * the number of groups, so a step over many nearly empty panes stays cheap.
 */
final class GroupIndex {
    private static final long MAX_SLOTS_PER_GROUP = 32;
    private static final long SPARSE_ENTRY_BYTES = 16;

    private final BitSet denseKeys = new BitSet();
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
            denseKeys.set(keyId);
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

    /** Writes all key IDs in ascending order to {@code keyIds} from {@code start}, and returns the index after them. */
    int listKeys(int[] keyIds, int start) {
        int end = start;
        for (int keyId = denseKeys.nextSetBit(0); keyId >= 0; keyId = denseKeys.nextSetBit(keyId + 1)) {
            keyIds[end++] = keyId;
        }
        if (sparseGroups == null) {
            return end;
        }
        int sparseCount = IntIterators.unwrap(sparseGroups.keySet().iterator(), keyIds, end, sparseGroups.size());
        Arrays.sort(keyIds, end, end + sparseCount);
        return end + sparseCount;
    }

    long getRetainedBytes() {
        return (long) denseGroups.length * Integer.BYTES
                + (sparseGroups == null ? 0 : sparseGroups.size() * SPARSE_ENTRY_BYTES);
    }
}

package io.bullpen.runtime.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/** The IDs of a {@link KeyTable}. A new key gets the lowest free one. */
final class KeyIds {
    private final BitSet usedIds = new BitSet(0);

    /** The IDs that the next keys get instead, last first. */
    private final IntArrayList assignedIds = new IntArrayList(0);

    /** No lower ID is free. */
    private int nextFreeId;

    private int limit;
    private int count;

    int getLimit() {
        return limit;
    }

    int getCount() {
        return count;
    }

    boolean isUsed(int id) {
        return usedIds.get(id);
    }

    int[] listIds() {
        return usedIds.stream().toArray();
    }

    int allocateId() {
        if (!assignedIds.isEmpty()) {
            return assignedIds.popInt();
        }
        int id = nextFreeId < limit ? usedIds.nextClearBit(nextFreeId) : nextFreeId;
        nextFreeId = id + 1;
        usedIds.set(id);
        limit = Math.max(limit, id + 1);
        count++;
        return id;
    }

    void freeId(int id) {
        usedIds.clear(id);
        nextFreeId = Math.min(nextFreeId, id);
        count--;
    }

    /** Makes the next allocations return {@code ids}, which are already in use. */
    void assignIds(int[] ids) {
        for (int i = ids.length - 1; i >= 0; i--) {
            assignedIds.add(ids[i]);
        }
    }

    /** Makes exactly {@code ids} the used ones. */
    void setIds(BitSet ids) {
        usedIds.clear();
        usedIds.or(ids);
        nextFreeId = 0;
        limit = usedIds.length();
        count = usedIds.cardinality();
    }

    BitSet copyIds() {
        return (BitSet) usedIds.clone();
    }
}

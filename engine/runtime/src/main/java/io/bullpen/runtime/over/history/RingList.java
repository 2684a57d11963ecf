package io.bullpen.runtime.over.history;

import it.unimi.dsi.fastutil.ints.IntArrays;

/** A copy of the descriptions of some keys' rings. Loops over its arrays need neither bounds checks nor unpacking. */
public final class RingList {
    int[] firstAddresses = {};
    int[] capacities = {};
    int[] heads = {};
    int[] sizes = {};
    int count;

    /** Returns the number of values in each ring. */
    public int[] getSizes() {
        return sizes;
    }

    void loadRings(KeyRings source, int[] keyIds, int keyCount) {
        count = keyCount;
        firstAddresses = IntArrays.grow(firstAddresses, count, 0);
        capacities = IntArrays.grow(capacities, count, 0);
        heads = IntArrays.grow(heads, count, 0);
        sizes = IntArrays.grow(sizes, count, 0);
        for (int ring = 0; ring < count; ring++) {
            loadRing(source, keyIds[ring], ring);
        }
    }

    void loadRing(KeyRings source, int keyId, int ring) {
        firstAddresses[ring] = source.getFirstAddress(keyId);
        capacities[ring] = source.getCapacity(keyId);
        heads[ring] = source.getHead(keyId);
        sizes[ring] = source.getSize(keyId);
    }
}

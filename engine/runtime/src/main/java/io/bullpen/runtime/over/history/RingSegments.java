package io.bullpen.runtime.over.history;

import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * Ranges of ring addresses, each paired with a range of array indexes. Rings are rarely in the cache, so their users list
 * all ranges first, and a lane then accesses them in loops in which the misses overlap.
 */
public final class RingSegments {
    int[] addresses = {};
    int[] indexes = {};
    int[] lengths = {};
    int count;

    /** Removes all segments, and makes room for a range of each of {@code ringCount} rings, which may wrap around. */
    public void reset(int ringCount) {
        addresses = IntArrays.grow(addresses, 2 * ringCount, 0);
        indexes = IntArrays.grow(indexes, 2 * ringCount, 0);
        lengths = IntArrays.grow(lengths, 2 * ringCount, 0);
        count = 0;
    }

    /** Appends a segment, unless {@code length} is 0. */
    void addSegment(int address, int index, int length) {
        addresses[count] = address;
        indexes[count] = index;
        lengths[count] = length;
        count += -length >>> 31;
    }
}

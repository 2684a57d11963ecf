package io.bullpen.runtime.over.history;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * Ranges of ring addresses, each paired with a range of array indexes. Rings are rarely in the cache, and most ranges have
 * an unpredictable length of a few words. So they are expanded, without a branch, to one <em>entry</em> per word, and a lane
 * accesses all entries in one short loop, in which the cache misses overlap.
 */
public final class RingSegments {
    /** Advances both halves of a <em>pair</em>, which is an index above an address. */
    private static final long PAIR_STEP = (1L << Integer.SIZE) + 1;

    private long[] firstPairs = {};
    /** The first entry of each segment, followed by the entry count. */
    private int[] starts = {0};

    private int count;
    /** How the pair of each entry differs from the successor of the previous pair. It is all zeros between calls. */
    private long[] jumps = {};

    private int[] addresses = {};
    private int[] indexes = {};

    public int getEntryCount() {
        return starts[count];
    }

    /** Returns the index of each entry, once a history has accessed the segments. */
    public int[] getIndexes() {
        return indexes;
    }

    /** Returns the address of each entry. Requires {@link #expandEntries}. */
    int[] getAddresses() {
        return addresses;
    }

    int getCount() {
        return count;
    }

    int[] getStarts() {
        return starts;
    }

    int getFirstAddress(int segment) {
        return (int) firstPairs[segment];
    }

    int getFirstIndex(int segment) {
        return (int) (firstPairs[segment] >> Integer.SIZE);
    }

    /** Removes all segments, and makes room for a range of each of {@code ringCount} rings, which may wrap around. */
    void reset(int ringCount) {
        firstPairs = LongArrays.grow(firstPairs, 2 * ringCount, 0);
        starts = IntArrays.grow(starts, 2 * ringCount + 1, 0);
        count = 0;
    }

    /** Appends a segment, unless {@code length} is 0. */
    void addSegment(int address, int index, int length) {
        firstPairs[count] = ((long) index << Integer.SIZE) + address;
        starts[count + 1] = starts[count] + length;
        count += -length >>> 31;
    }

    void expandEntries() {
        int entryCount = getEntryCount();
        jumps = LongArrays.grow(jumps, entryCount, 0);
        addresses = IntArrays.grow(addresses, entryCount, 0);
        indexes = IntArrays.grow(indexes, entryCount, 0);
        long previousOffset = 0;
        for (int segment = 0; segment < count; segment++) {
            long offset = firstPairs[segment] - starts[segment] * PAIR_STEP;
            jumps[starts[segment]] = offset - previousOffset;
            previousOffset = offset;
        }
        long pair = -PAIR_STEP;
        for (int entry = 0; entry < entryCount; entry++) {
            pair += jumps[entry] + PAIR_STEP;
            jumps[entry] = 0;
            addresses[entry] = (int) pair;
            indexes[entry] = (int) (pair >> Integer.SIZE);
        }
    }
}

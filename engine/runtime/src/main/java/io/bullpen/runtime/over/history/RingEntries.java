package io.bullpen.runtime.over.history;

import io.bullpen.runtime.Runs;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * One range of each ring of a {@link RingList}, as an <em>entry</em> per word that pairs its address with an array index.
 * Rings are rarely in the cache, and most ranges have an unpredictable length of a few words. Entries let a lane access them
 * in one short loop, in which no branch is mispredicted and the cache misses overlap. Long ranges, which frequent keys
 * yield, are instead listed as <em>segments</em> that do not wrap.
 */
public final class RingEntries {
    /** Advances both halves of a <em>pair</em>, which is an index above an address. */
    private static final long PAIR_STEP = (1L << Integer.SIZE) + 1;

    private int[] distances = {};
    private int[] lengths = {};
    private int[] firstIndexes = {};
    /** How the pair of each entry differs from the successor of the previous pair. It is all zeros between calls. */
    private long[] jumps = {};

    private int[] addresses = {};
    private int[] indexes = {};
    private int[] segmentLengths = {};
    private int segmentCount;
    private int count;

    /** Returns the number of words in all ranges. */
    public int getCount() {
        return count;
    }

    /** Subtracts the element of {@code subtrahends} for each word from the element of {@code target} at the word's index. */
    public void subtractAtIndexes(long[] subtrahends, long[] target) {
        for (int entry = 0; entry < getEntryCount(); entry++) {
            target[indexes[entry]] -= subtrahends[entry];
        }
        for (int segment = 0, first = 0; segment < segmentCount; first += segmentLengths[segment++]) {
            int index = indexes[segment];
            for (int i = 0; i < segmentLengths[segment]; i++) {
                target[index + i] -= subtrahends[first + i];
            }
        }
    }

    /** Selects {@code length} values of a ring, from the one at {@code distance} before its head, for the indexes from {@code firstIndex}. */
    public void setRange(int ring, int distance, int length, int firstIndex) {
        distances[ring] = distance;
        lengths[ring] = length;
        firstIndexes[ring] = firstIndex;
    }

    /** Returns 0 if there are segments. */
    int getEntryCount() {
        return segmentCount == 0 ? count : 0;
    }

    int getSegmentCount() {
        return segmentCount;
    }

    int getSegmentLength(int segment) {
        return segmentLengths[segment];
    }

    /** Returns the index of each entry, or the first of each segment. */
    int[] getIndexes() {
        return indexes;
    }

    /** Returns the address of each entry, or the first of each segment. */
    int[] getAddresses() {
        return addresses;
    }

    void reserveRanges(int ringCount) {
        distances = IntArrays.grow(distances, ringCount, 0);
        lengths = IntArrays.grow(lengths, ringCount, 0);
        firstIndexes = IntArrays.grow(firstIndexes, ringCount, 0);
    }

    /** Lists the entries or the segments, once a range has been set for each of {@code rings}. */
    void expandRanges(RingList rings) {
        count = sumLengths(rings.count);
        segmentCount = 0;
        if (Runs.areLong(rings.count, count)) {
            listSegments(rings);
        } else {
            listEntries(rings);
        }
    }

    private void listSegments(RingList rings) {
        addresses = IntArrays.grow(addresses, 2 * rings.count, 0);
        indexes = IntArrays.grow(indexes, 2 * rings.count, 0);
        segmentLengths = IntArrays.grow(segmentLengths, 2 * rings.count, 0);
        int[] offsets = convertDistancesToOffsets(rings);
        for (int ring = 0; ring < rings.count; ring++) {
            int leadingCount = Math.min(lengths[ring], rings.capacities[ring] - offsets[ring]);
            addSegment(rings.firstAddresses[ring] + offsets[ring], firstIndexes[ring], leadingCount);
            addSegment(rings.firstAddresses[ring], firstIndexes[ring] + leadingCount, lengths[ring] - leadingCount);
        }
    }

    private void addSegment(int address, int index, int length) {
        addresses[segmentCount] = address;
        indexes[segmentCount] = index;
        segmentLengths[segmentCount] = length;
        segmentCount += Integer.signum(length);
    }

    private void listEntries(RingList rings) {
        jumps = LongArrays.grow(jumps, count + 1, 0);
        addresses = IntArrays.grow(addresses, count, 0);
        indexes = IntArrays.grow(indexes, count, 0);
        computeJumps(rings);
        long pair = -PAIR_STEP;
        for (int entry = 0; entry < count; entry++) {
            pair += jumps[entry] + PAIR_STEP;
            jumps[entry] = 0;
            addresses[entry] = (int) pair;
            indexes[entry] = (int) (pair >> Integer.SIZE);
        }
        jumps[count] = 0;
    }

    private int sumLengths(int ringCount) {
        int sum = 0;
        for (int ring = 0; ring < ringCount; ring++) {
            sum += lengths[ring];
        }
        return sum;
    }

    /** A range jumps to its start, and back where it wraps. The jump of an empty range is overwritten by the next one. */
    private void computeJumps(RingList rings) {
        int[] offsets = convertDistancesToOffsets(rings);
        long nextPair = 0;
        int entry = 0;
        for (int ring = 0; ring < rings.count; ring++) {
            int length = lengths[ring];
            long pair = ((long) firstIndexes[ring] << Integer.SIZE) | (rings.firstAddresses[ring] + offsets[ring]);
            long jump = pair - nextPair;
            jumps[entry] = jump;
            nextPair += (jump + length * PAIR_STEP) & (-length >> 31);
            int capacity = rings.capacities[ring];
            if (length > capacity - offsets[ring]) {
                jumps[entry + capacity - offsets[ring]] = -capacity;
                nextPair -= capacity;
            }
            entry += length;
        }
    }

    private int[] convertDistancesToOffsets(RingList rings) {
        for (int ring = 0; ring < rings.count; ring++) {
            distances[ring] = KeyRings.wrapIndex(rings.heads[ring] - distances[ring], rings.capacities[ring]);
        }
        return distances;
    }
}

package io.bullpen.runtime.over.history;

import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.over.key.KeyRecords;
import it.unimi.dsi.fastutil.ints.IntArrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** A copy of the {@link Ring} of each of some runs, as an array per part. */
public final class RingList {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final IntVector LANE_INDEXES = IntVector.zero(INTS).addIndex(1);

    long[] words = {};
    int[] firstAddresses = {};
    int[] capacities = {};
    int[] heads = {};
    int[] ringSizes = {};

    /** Includes the sealed rows. */
    int[] sizes = {};

    /** Returns the number of retained rows of each run's key. */
    public int[] getSizes() {
        return sizes;
    }

    void loadRings(KeyRecords records, int field, KeyRuns runs) {
        int count = runs.getCount();
        if (sizes.length < count + KeyRuns.PADDING) {
            sizes = IntArrays.grow(sizes, count + KeyRuns.PADDING, 0);
            words = new long[sizes.length];
            firstAddresses = new int[sizes.length];
            capacities = new int[sizes.length];
            heads = new int[sizes.length];
            ringSizes = new int[sizes.length];
        }
        records.gatherField(runs.getKeyIds(), count, field, words);
        extractBits(words, count, 0, Integer.MAX_VALUE, firstAddresses);
        extractBits(words, count, Ring.CAPACITY_SHIFT, Ring.COUNT_MASK, capacities);
        extractBits(words, count, Ring.HEAD_SHIFT, Ring.COUNT_MASK, heads);
        extractBits(words, count, Ring.SIZE_SHIFT, Ring.COUNT_MASK, ringSizes);
        System.arraycopy(ringSizes, 0, sizes, 0, count);
    }

    /** Writes the runs whose rings cannot hold their counts to {@code target}, and returns their number. */
    int listGrowingRuns(int runCount, int[] keptCounts, int[] storedCounts, int[] target) {
        int count = 0;
        for (int first = 0; first < runCount; first += INTS.length()) {
            long bits = IntVector.fromArray(INTS, keptCounts, first)
                    .add(IntVector.fromArray(INTS, storedCounts, first))
                    .compare(VectorOperators.GT, IntVector.fromArray(INTS, capacities, first))
                    .toLong();
            for (bits &= -1L >>> -Math.min(runCount - first, INTS.length()); bits != 0; bits &= bits - 1) {
                target[count++] = first + Long.numberOfTrailingZeros(bits);
            }
        }
        return count;
    }

    /** Moves each head past {@code storedCounts[run]} new values, which follow {@code keptCounts[run]}, and updates {@code words}. */
    void advanceHeads(int runCount, int[] keptCounts, int[] storedCounts) {
        for (int run = 0; run < runCount; run += INTS.length()) {
            IntVector capacity = IntVector.fromArray(INTS, capacities, run);
            IntVector stored = IntVector.fromArray(INTS, storedCounts, run);
            IntVector index = IntVector.fromArray(INTS, heads, run).add(stored).sub(capacity);
            IntVector head = index.add(capacity.and(index.lanewise(VectorOperators.ASHR, 31)));
            head.intoArray(heads, run);
            stored.add(IntVector.fromArray(INTS, keptCounts, run))
                    .lanewise(VectorOperators.LSHL, Ring.COUNT_BITS)
                    .or(head)
                    .intoArray(sizes, run);
        }
        for (int run = 0; run < runCount; run++) {
            words[run] = ((long) capacities[run] << Ring.CAPACITY_SHIFT)
                    | ((long) sizes[run] << Ring.HEAD_SHIFT)
                    | firstAddresses[run];
        }
    }

    void setRing(int run, long ring) {
        firstAddresses[run] = Ring.getAddress(ring);
        capacities[run] = Ring.getCapacity(ring);
        heads[run] = Ring.getHead(ring);
        ringSizes[run] = Ring.getSize(ring);
    }

    /** Returns the address of the value that is {@code distance} before the head of a ring. */
    int getAddress(int run, int distance) {
        return firstAddresses[run] + Ring.wrapIndex(heads[run] - distance, capacities[run]);
    }

    /**
     * Writes an address for each row: that of the value which precedes the head of its run's ring by {@code starts[run +
     * startOffset] + distance - row}, or {@code otherAddress} unless that is from 1 to {@code limits[run]}. The rows of a
     * vector belong to at most as many consecutive runs, so a permutation replaces each gather.
     */
    void computeAddresses(
            KeyRuns runs, int startOffset, int distance, int[] limits, int otherAddress, int[] addresses) {
        int[] runsByRow = runs.getRunsByRow();
        int[] starts = runs.getStarts();
        int rowCount = runs.getRowCount();
        for (int row = 0; row < rowCount; row += INTS.length()) {
            int run = runsByRow[row];
            IntVector lanes = IntVector.fromArray(INTS, runsByRow, row).sub(run);
            IntVector distances = lanes.selectFrom(IntVector.fromArray(INTS, starts, run + startOffset))
                    .add(distance - row)
                    .sub(LANE_INDEXES);
            VectorMask<Integer> outside = distances
                    .compare(VectorOperators.LE, 0)
                    .or(distances.compare(
                            VectorOperators.GT, lanes.selectFrom(IntVector.fromArray(INTS, limits, run))));
            IntVector indexes =
                    lanes.selectFrom(IntVector.fromArray(INTS, heads, run)).sub(distances);
            lanes.selectFrom(IntVector.fromArray(INTS, capacities, run))
                    .and(indexes.lanewise(VectorOperators.ASHR, 31))
                    .add(indexes)
                    .add(lanes.selectFrom(IntVector.fromArray(INTS, firstAddresses, run)))
                    .blend(otherAddress, outside)
                    .intoArray(addresses, row);
        }
    }

    /** Writes the addresses from {@code address} to the indexes {@code [start, end)} of {@code target}, and to some later ones. */
    static void listAddresses(int address, int[] target, int start, int end) {
        int index = start;
        do {
            LANE_INDEXES.add(address + index - start).intoArray(target, index);
            index += INTS.length();
        } while (index < end);
    }

    private static void extractBits(long[] source, int count, int shift, int mask, int[] target) {
        for (int i = 0; i < count; i++) {
            target[i] = (int) (source[i] >>> shift) & mask;
        }
    }
}

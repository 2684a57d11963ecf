package io.bullpen.runtime.over.history;

import io.bullpen.runtime.over.block.KeyRuns;
import java.util.Arrays;

/**
 * The lanes of a history, and the allocation of its rings. A key that outgrows its ring gets one at the end of the used
 * addresses. When those reach the end of the lanes, all rings are copied to new lanes, which frees the outgrown ones.
 */
final class RingStore {
    private static final int MIN_CAPACITY = 4;
    /** Shorter lanes double when they are full. Longer ones grow by half, which saves memory and costs more copies. */
    private static final int MAX_DOUBLED_LENGTH = 1 << 19;

    private final KeyRings rings;
    private final int maxCapacity;
    /** The lane of the low words, and that of the high words once there are any. */
    private RingLane[] lanes = {new RingLane()};

    private int usedAddressCount;

    RingStore(KeyRings rings, int maxCapacity) {
        this.rings = rings;
        this.maxCapacity = maxCapacity;
    }

    RingLane[] getLanes() {
        return lanes;
    }

    void addHighWords() {
        lanes = new RingLane[] {lanes[0], lanes[0].deriveHighWords()};
    }

    /**
     * Gives the key of each of {@code runs} a ring for at least {@code sizes[run]} values.
     *
     * @param list the rings of {@code runs}, which this method keeps current
     * @param growingRuns is overwritten
     */
    void growRings(KeyRuns runs, RingList list, int[] sizes, int[] growingRuns) {
        int growingCount = listGrowingRuns(list, sizes, growingRuns);
        long addressCount = 0;
        for (int i = 0; i < growingCount; i++) {
            addressCount += roundCapacity(sizes[growingRuns[i]]);
        }
        if (addressCount > lanes[0].getLength() - usedAddressCount) {
            compactRings(addressCount);
            // Compaction can shrink a ring that its run fills again.
            list.loadRings(rings, runs.getKeyIds(), runs.getCount());
            growRings(runs, list, sizes, growingRuns);
            return;
        }
        lanes[0].prefetchRings(list, growingRuns, growingCount);
        for (int i = 0; i < growingCount; i++) {
            int run = growingRuns[i];
            moveRing(runs.getKeyId(run), roundCapacity(sizes[run]), lanes);
            list.loadRing(rings, runs.getKeyId(run), run);
        }
    }

    private static int listGrowingRuns(RingList list, int[] sizes, int[] growingRuns) {
        int growingCount = 0;
        for (int run = 0; run < list.count; run++) {
            growingRuns[growingCount] = run;
            growingCount += (list.capacities[run] - sizes[run]) >>> 31;
        }
        return growingCount;
    }

    /** Copies all rings to new lanes, in which more than {@code freeAddressCount} addresses remain. */
    private void compactRings(long freeAddressCount) {
        int keyCount = rings.getKeyCount();
        long requiredCount = freeAddressCount;
        for (int keyId = 0; keyId < keyCount; keyId++) {
            requiredCount += chooseCompactCapacity(keyId);
        }
        // An address per key amortizes these loops also if most keys have no rows.
        long spareCount = Math.clamp(MAX_DOUBLED_LENGTH, requiredCount / 2, requiredCount) + keyCount;
        int length = Math.toIntExact(requiredCount + spareCount);
        RingLane[] newLanes =
                Arrays.stream(lanes).map(lane -> lane.createEmptyCopy(length)).toArray(RingLane[]::new);
        usedAddressCount = 0;
        for (int keyId = moveAdjacentRings(0, newLanes);
                keyId < keyCount;
                keyId = moveAdjacentRings(keyId + 1, newLanes)) {
            moveRing(keyId, chooseCompactCapacity(keyId), newLanes);
        }
        lanes = newLanes;
    }

    /** Moves, in one copy, the adjacent rings from {@code firstKeyId} that keep their capacity. Returns the next key ID. */
    private int moveAdjacentRings(int firstKeyId, RingLane[] targetLanes) {
        int firstAddress = firstKeyId < rings.getKeyCount() ? rings.getFirstAddress(firstKeyId) : 0;
        int count = 0;
        int keyId = firstKeyId;
        for (;
                keyId < rings.getKeyCount() && rings.getFirstAddress(keyId) == firstAddress + count && !isSparse(keyId);
                keyId++) {
            rings.setExtent(keyId, usedAddressCount + count, rings.getCapacity(keyId));
            count += rings.getCapacity(keyId);
        }
        for (int i = 0; i < lanes.length; i++) {
            lanes[i].copyWords(firstAddress, targetLanes[i], usedAddressCount, count);
        }
        usedAddressCount += count;
        return keyId;
    }

    private boolean isSparse(int keyId) {
        return rings.getSize(keyId) < rings.getCapacity(keyId) / 4;
    }

    private int chooseCompactCapacity(int keyId) {
        if (!isSparse(keyId)) {
            return rings.getCapacity(keyId);
        }
        int size = rings.getSize(keyId);
        return size == 0 ? 0 : roundCapacity(2 * size);
    }

    private void moveRing(int keyId, int capacity, RingLane[] targetLanes) {
        int size = rings.getSize(keyId);
        int wrappedCount = Math.max(size - rings.getHead(keyId), 0);
        int remainingCount = size - wrappedCount;
        for (int i = 0; i < lanes.length; i++) {
            lanes[i].copyWords(rings.getAddress(keyId, size), targetLanes[i], usedAddressCount, wrappedCount);
            lanes[i].copyWords(
                    rings.getAddress(keyId, remainingCount),
                    targetLanes[i],
                    usedAddressCount + wrappedCount,
                    remainingCount);
        }
        rings.setExtent(keyId, usedAddressCount, capacity);
        rings.setCursor(keyId, KeyRings.wrapIndex(size - capacity, capacity), size);
        usedAddressCount += capacity;
    }

    /** Returns the capacity for {@code size} values: a power of two, or the largest capacity. */
    private int roundCapacity(int size) {
        return Math.min(maxCapacity, Math.max(MIN_CAPACITY, Math.multiplyExact(Integer.highestOneBit(size - 1), 2)));
    }
}

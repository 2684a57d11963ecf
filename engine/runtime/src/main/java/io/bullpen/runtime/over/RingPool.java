package io.bullpen.runtime.over;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Allocates the address ranges of rings, and reuses those that a key has outgrown. */
final class RingPool {
    private static final int MIN_CAPACITY = 4;

    private final int maxCapacity;
    private final IntArrayList[] freeAddresses = new IntArrayList[Integer.SIZE];

    /** Address 0 is never written. It is the ring of every key that has no rows. */
    private int addressLimit = 1;

    private int blockAddress;
    private int blockCapacity;

    RingPool(int maxCapacity) {
        this.maxCapacity = maxCapacity;
        Arrays.setAll(freeAddresses, _ -> new IntArrayList());
    }

    /** Returns the size class for {@code entryCount} entries: a power of two, or the largest capacity. */
    int roundCapacity(int entryCount) {
        return Math.min(maxCapacity, Math.max(MIN_CAPACITY, Integer.highestOneBit(entryCount - 1) << 1));
    }

    int allocateRing(int capacity) {
        IntArrayList free = getFreeAddresses(capacity);
        return free.isEmpty() ? allocateAddresses(capacity) : free.popInt();
    }

    /** Returns the first of {@code entryCount} addresses that belong to no ring. Later calls return them again. */
    int reserveBlock(int entryCount) {
        if (entryCount > blockCapacity) {
            blockCapacity = Math.max(entryCount, 2 * blockCapacity);
            blockAddress = allocateAddresses(blockCapacity);
        }
        return blockAddress;
    }

    void releaseRing(int address, int capacity) {
        if (capacity > 0) {
            getFreeAddresses(capacity).add(address);
        }
    }

    int getAddressLimit() {
        return addressLimit;
    }

    private IntArrayList getFreeAddresses(int capacity) {
        return freeAddresses[Integer.numberOfLeadingZeros(capacity - 1)];
    }

    private int allocateAddresses(int count) {
        addressLimit = Math.addExact(addressLimit, count);
        return addressLimit - count;
    }
}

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
        if (!free.isEmpty()) {
            return free.popInt();
        }
        addressLimit = Math.addExact(addressLimit, capacity);
        return addressLimit - capacity;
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
}

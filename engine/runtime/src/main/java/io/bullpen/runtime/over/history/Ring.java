package io.bullpen.runtime.over.history;

/**
 * Describes the ring of one key in one word, which is 0 until the key has a row. The <em>head</em> is the index that the next
 * value gets.
 *
 * <pre>
 * | capacity: 11 bits | value count: 11 bits | head: 11 bits | first address: 31 bits |
 * </pre>
 */
final class Ring {
    static final int COUNT_BITS = 11;
    static final int COUNT_MASK = (1 << COUNT_BITS) - 1;
    static final int HEAD_SHIFT = Integer.SIZE - 1;
    static final int SIZE_SHIFT = HEAD_SHIFT + COUNT_BITS;
    static final int CAPACITY_SHIFT = SIZE_SHIFT + COUNT_BITS;

    private Ring() {}

    static long packRing(int address, int capacity, int head, int size) {
        return ((long) capacity << CAPACITY_SHIFT)
                | ((long) size << SIZE_SHIFT)
                | ((long) head << HEAD_SHIFT)
                | address;
    }

    static int getAddress(long ring) {
        return (int) ring & Integer.MAX_VALUE;
    }

    static int getHead(long ring) {
        return (int) (ring >>> HEAD_SHIFT) & COUNT_MASK;
    }

    static int getSize(long ring) {
        return (int) (ring >>> SIZE_SHIFT) & COUNT_MASK;
    }

    static int getCapacity(long ring) {
        return (int) (ring >>> CAPACITY_SHIFT);
    }

    /** Returns {@code index} modulo {@code capacity}. Requires that it is in {@code [-capacity, capacity)}. */
    static int wrapIndex(int index, int capacity) {
        return index + (capacity & (index >> 31));
    }
}

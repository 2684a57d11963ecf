package io.bullpen.data;

/** Key groups are the unit of state placement. Each task, and each output partition, owns one contiguous range. */
public final class KeyGroups {
    private static final int BITS = 16;
    public static final int COUNT = 1 << BITS;

    private KeyGroups() {}

    public static int fromHash(long hash) {
        return (int) (hash >>> (Long.SIZE - BITS));
    }

    /** Returns the index of the range that contains {@code keyGroup}, out of {@code ownerCount} equal ranges. */
    public static int getOwner(int keyGroup, int ownerCount) {
        return (keyGroup * ownerCount) >>> BITS;
    }

    /** Returns the first key group of range {@code owner}. It is also the key group of a source partition. */
    public static int getFirst(int owner, int ownerCount) {
        return (int) Math.ceilDiv((long) owner << BITS, ownerCount);
    }
}

package io.bullpen.data;

import java.lang.ref.Reference;

/** Makes a growing buffer fail while the heap still has room for the small allocations of all other threads. */
final class HeapMargin {
    private static final int MIN_CHECKED_BYTES = 64 << 10;
    private static final int MARGIN_BYTES = 2 << 20;

    /** Free memory includes a survivor space, which has less than this fraction of the heap and takes no allocation. */
    private static final int UNUSABLE_DIVISOR = 8;

    private HeapMargin() {}

    /** Throws an {@link OutOfMemoryError} unless an array of {@code byteCount} would leave the margin free. */
    @SuppressWarnings("ReachabilityFenceUsage") // The fence keeps the JIT compiler from removing the allocation.
    static void checkAllocation(int byteCount) {
        Runtime runtime = Runtime.getRuntime();
        long requiredBytes = (long) byteCount + MARGIN_BYTES;
        if (byteCount >= MIN_CHECKED_BYTES
                && runtime.maxMemory() - runtime.totalMemory() + runtime.freeMemory()
                        < requiredBytes + runtime.maxMemory() / UNUSABLE_DIVISOR) {
            // Only an allocation shows how much of the used memory is garbage.
            Reference.reachabilityFence(new byte[Math.clamp(requiredBytes, 0, Integer.MAX_VALUE)]);
        }
    }
}

package io.bullpen.data;

import java.lang.ref.Reference;
import java.util.concurrent.atomic.AtomicLong;

/** Makes a growing buffer fail while the heap still has room for the small allocations of all other threads. */
final class HeapMargin {
    private static final int MIN_CHECKED_BYTES = 64 << 10;
    private static final int MARGIN_BYTES = 2 << 20;

    /** Free memory includes a survivor space, which has less than this fraction of the heap and takes no allocation. */
    private static final int UNUSABLE_DIVISOR = 8;

    private static final int MIN_COUNTED_BYTES = 2 << 10;

    /** Each vector comes with several other arrays, which must fit the margin together. */
    private static final int MAX_UNCHECKED_BYTES = MARGIN_BYTES / 16;

    private static final AtomicLong UNCHECKED_BYTES = new AtomicLong();

    private HeapMargin() {}

    /** Is {@link #checkAllocation} for the array of a vector, of which a wide plan has thousands that are each small. */
    static void checkVectorAllocation(long byteCount) {
        if (byteCount >= MIN_COUNTED_BYTES && UNCHECKED_BYTES.addAndGet(byteCount) >= MAX_UNCHECKED_BYTES) {
            checkAllocation(Math.clamp(UNCHECKED_BYTES.getAndSet(0), 0, Integer.MAX_VALUE));
        }
    }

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

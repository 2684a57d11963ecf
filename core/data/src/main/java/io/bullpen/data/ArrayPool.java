package io.bullpen.data;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Free byte arrays whose lengths are powers of two. Reusing one saves clearing it, and the garbage collector's copies of
 * it while it is in use. Thread-safe.
 */
public final class ArrayPool {
    /** Allocates arrays of exactly the requested length, and keeps none. */
    public static final ArrayPool NONE = new ArrayPool(0);

    private static final int MIN_ARRAY_BYTES = 1 << 10;

    private final long maxFreeBytes;

    /** The free arrays by the logarithm of their length. */
    private final List<Deque<byte[]>> freeArrays =
            Stream.<Deque<byte[]>>generate(ArrayDeque::new).limit(Integer.SIZE).toList();

    private long freeBytes;
    private long keptBytes;

    /** Beyond {@code maxFreeBytes}, the pool discards arrays of the length that takes the most memory. */
    public ArrayPool(long maxFreeBytes) {
        this.maxFreeBytes = maxFreeBytes;
        keptBytes = maxFreeBytes;
    }

    /**
     * Releases {@code array}, and returns one of at least {@code capacity} that starts with its first {@code length}
     * bytes. The other bytes are unspecified.
     */
    public byte[] resizeArray(byte[] array, int length, int capacity) {
        if (!isPooledLength(capacity)) {
            HeapMargin.checkAllocation(capacity);
            byte[] copy = Arrays.copyOf(array, capacity);
            releaseArray(array);
            return copy;
        }
        int sizeClass = Integer.SIZE - Integer.numberOfLeadingZeros(capacity - 1);
        byte[] resized = Objects.requireNonNullElseGet(pollArray(sizeClass), () -> new byte[1 << sizeClass]);
        System.arraycopy(array, 0, resized, 0, length);
        releaseArray(array);
        return resized;
    }

    /** Takes an array of any origin to which nothing else refers. */
    public void releaseArray(byte[] array) {
        if (isPooledLength(array.length) && Integer.bitCount(array.length) == 1) {
            addArray(array);
        }
    }

    /** Lets the pool keep {@code byteCount} until the next call, in place of its own limit. */
    public synchronized void setKeptBytes(long byteCount) {
        keptBytes = byteCount;
        discardExcessArrays();
    }

    private boolean isPooledLength(int length) {
        return length >= MIN_ARRAY_BYTES && length <= Math.min(maxFreeBytes, 1 << 30);
    }

    private synchronized byte @Nullable [] pollArray(int sizeClass) {
        byte[] array = freeArrays.get(sizeClass).pollLast();
        freeBytes -= array == null ? 0 : array.length;
        return array;
    }

    private synchronized void addArray(byte[] array) {
        freeArrays.get(Integer.numberOfTrailingZeros(array.length)).addLast(array);
        freeBytes += array.length;
        discardExcessArrays();
    }

    private void discardExcessArrays() {
        while (freeBytes > keptBytes) {
            freeBytes -= Collections.max(freeArrays, Comparator.comparingLong(ArrayPool::countBytes))
                    .removeFirst()
                    .length;
        }
    }

    private static long countBytes(Deque<byte[]> arrays) {
        return arrays.isEmpty() ? 0 : (long) arrays.size() * arrays.getFirst().length;
    }
}

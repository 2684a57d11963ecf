package io.bullpen.exchange;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reuses the arrays of packed rows that pass to other threads. They live for a few steps, so the garbage collector would copy most
 * of them while all threads are stopped. Any thread may call it.
 */
final class WordPool {
    /** Shorter arrays are cheaper to allocate than to keep. */
    private static final int MIN_POOLED_LENGTH = 256;

    /** The free arrays may take this fraction of the task's share of the memory. */
    private static final int FREE_DIVISOR = 4;

    private final Int2ObjectMap<Deque<long[]>> freeArraysByLength = new Int2ObjectOpenHashMap<>();
    private LongSupplier shareBytes = () -> 0;
    private long freeBytes;

    /** The references to the arrays of some rows. An array that is never released is only not reused. */
    final class Lease {
        private final long[][] words;
        private final AtomicInteger referenceCount = new AtomicInteger(1);

        private Lease(long[][] words) {
            this.words = words;
        }

        long[][] getWords() {
            return words;
        }

        void retain() {
            referenceCount.incrementAndGet();
        }

        void release() {
            if (referenceCount.decrementAndGet() == 0) {
                addArrays(words);
            }
        }
    }

    synchronized void setShareBytes(LongSupplier byteCount) {
        shareBytes = byteCount;
    }

    /** Returns one reference to {@code wordCount} arrays with unspecified contents. {@code rowCounts} takes the index of a word. */
    Lease leaseArrays(int wordCount, IntUnaryOperator rowCounts) {
        long[][] words = new long[wordCount][];
        Arrays.setAll(words, word -> takeArray(rowCounts.applyAsInt(word)));
        return new Lease(words);
    }

    synchronized long getFreeBytes() {
        return freeBytes;
    }

    private long[] takeArray(int minLength) {
        if (minLength < MIN_POOLED_LENGTH) {
            return new long[minLength];
        }
        int length = HashCommon.nextPowerOfTwo(minLength);
        long[] array = pollArray(length);
        return array == null ? new long[length] : array;
    }

    private synchronized long @Nullable [] pollArray(int length) {
        Deque<long[]> freeArrays = freeArraysByLength.get(length);
        long[] array = freeArrays == null ? null : freeArrays.poll();
        freeBytes -= array == null ? 0 : (long) length * Long.BYTES;
        return array;
    }

    /** At the limit, the length with the most free bytes gives up an array, because the steps that needed it have passed. */
    private synchronized void addArrays(long[][] arrays) {
        for (long[] array : arrays) {
            if (array.length >= MIN_POOLED_LENGTH) {
                freeArraysByLength
                        .computeIfAbsent(array.length, _ -> new ArrayDeque<>())
                        .push(array);
                freeBytes += (long) array.length * Long.BYTES;
            }
        }
        long maxFreeBytes = shareBytes.getAsLong() / FREE_DIVISOR;
        while (freeBytes > maxFreeBytes) {
            var _ = pollArray(Collections.max(
                    freeArraysByLength.keySet(),
                    Comparator.comparingLong(length ->
                            (long) length * freeArraysByLength.get((int) length).size())));
        }
    }
}

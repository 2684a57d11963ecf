package io.bullpen.data;

/**
 * Loads a table into the cache before a batch reads it at random. With skewed indexes only a few lookups miss, and those
 * are too far apart to overlap, so they cost more than reading every cache line in order.
 */
public final class Prefetcher {
    private static final int CACHE_LINE_BYTES = 64;
    private static final int MIN_LOOKUPS_PER_LINE = 2;

    /** Keeps the JIT compiler from removing the loads. It is almost never written, because all threads share it. */
    static long prefetchedBits;

    private Prefetcher() {}

    /** Loads the first {@code length} elements of {@code table}, unless {@code lookupCount} is too low to pay for it. */
    public static void prefetchTable(int[] table, int length, int lookupCount) {
        int stride = CACHE_LINE_BYTES / Integer.BYTES;
        long bits = 0;
        for (int i = 0; i < length && isWorthwhile(length / stride, lookupCount); i += stride) {
            bits ^= table[i];
        }
        consumeBits(bits);
    }

    /** Is {@link #prefetchTable(int[], int, int)} for words. */
    public static void prefetchTable(long[] table, int length, int lookupCount) {
        int stride = CACHE_LINE_BYTES / Long.BYTES;
        long bits = 0;
        for (int i = 0; i < length && isWorthwhile(length / stride, lookupCount); i += stride) {
            bits ^= table[i];
        }
        consumeBits(bits);
    }

    private static boolean isWorthwhile(int lineCount, int lookupCount) {
        return lineCount <= lookupCount / MIN_LOOKUPS_PER_LINE;
    }

    private static void consumeBits(long bits) {
        if (bits == Integer.MIN_VALUE) {
            prefetchedBits = bits;
        }
    }
}

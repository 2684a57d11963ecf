package io.bullpen.dataflow.graph.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Finds the pages that may hold a key, at 8 bytes per key. An <em>entry</em> has 32 bits of the key's hash in its high
 * half and a page number in its low half. The entries are sorted by hash, in buckets that are copied one at a time.
 */
final class ColdKeyIndex {
    private static final int BUCKET_BITS = 6;
    private static final int REMOVED = -1;

    private final long[][] buckets = new long[1 << BUCKET_BITS][];
    private long entryCount;

    ColdKeyIndex() {
        Arrays.fill(buckets, LongArrays.EMPTY_ARRAY);
    }

    static long packPair(int high, int low) {
        return ((long) high << Integer.SIZE) | Integer.toUnsignedLong(low);
    }

    static int getHigh(long pair) {
        return (int) (pair >> Integer.SIZE);
    }

    long getRetainedBytes() {
        return entryCount * Long.BYTES;
    }

    /** Adds entries that are sorted by hash, and keeps only those earlier ones whose page {@code isLivePage} accepts. */
    void addEntries(long[] entries, IntPredicate isLivePage) {
        int end = 0;
        entryCount = 0;
        for (int bucket = 0; bucket < buckets.length; bucket++) {
            int next = end;
            while (end < entries.length && getBucket(getHigh(entries[end])) == bucket) {
                end++;
            }
            long[] merged = new long[buckets[bucket].length + end - next];
            int count = 0;
            for (long earlier : buckets[bucket]) {
                if ((int) earlier != REMOVED && isLivePage.test((int) earlier)) {
                    while (next < end && getHigh(entries[next]) < getHigh(earlier)) {
                        merged[count++] = entries[next++];
                    }
                    merged[count++] = earlier;
                }
            }
            System.arraycopy(entries, next, merged, count, end - next);
            buckets[bucket] = LongArrays.trim(merged, count + end - next);
            entryCount += buckets[bucket].length;
        }
    }

    /** Removes the entries with {@code hash}, and adds the pair (page number, hash) of each to {@code requests}. */
    void removeEntries(int hash, LongArrayList requests) {
        long[] entries = buckets[getBucket(hash)];
        int low = 0;
        for (int high = entries.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (getHigh(entries[middle]) < hash) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        for (; low < entries.length && getHigh(entries[low]) == hash; low++) {
            if ((int) entries[low] != REMOVED) {
                requests.add(packPair((int) entries[low], hash));
                entries[low] = packPair(hash, REMOVED);
            }
        }
    }

    private static int getBucket(int hash) {
        return (hash ^ Integer.MIN_VALUE) >>> (Integer.SIZE - BUCKET_BITS);
    }
}

package io.bullpen.exchange;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Sorts rows stably by one signed word each. It distributes them to about as many buckets as there are rows, so evenly spread words
 * need one pass and a few insertions. It repeats that within each large bucket.
 *
 * <pre>
 * entry: | leading bits of the word's distance from the smallest one | row index |
 * </pre>
 */
final class WordSorter {
    private static final int MAX_INSERTION_ROWS = 24;
    private static final int MAX_BUCKET_BITS = 20;

    private long[] entries = {};
    private long[] unsortedEntries = {};
    private int[] offsets = {};

    long getRetainedBytes() {
        return ((long) entries.length + unsortedEntries.length) * Long.BYTES + (long) offsets.length * Integer.BYTES;
    }

    /** Sorts {@code [start, end)} of {@code rows}, which are indexes of {@code words}. */
    void sortRows(long[] words, int[] rows, int start, int end) {
        long minWord = Long.MAX_VALUE;
        long maxWord = Long.MIN_VALUE;
        for (int i = start; i < end; i++) {
            minWord = Math.min(minWord, words[rows[i]]);
            maxWord = Math.max(maxWord, words[rows[i]]);
        }
        if (minWord >= maxWord) {
            return;
        }
        entries = LongArrays.grow(entries, end, 0);
        unsortedEntries = LongArrays.grow(unsortedEntries, end, 0);
        int rowBits = BitField.countBits(words.length);
        int droppedBits = Math.max(0, BitField.countBits(maxWord - minWord) + rowBits - (Long.SIZE - 1));
        for (int i = start; i < end; i++) {
            unsortedEntries[i] = (((words[rows[i]] - minWord) >>> droppedBits) << rowBits) | rows[i];
        }
        sortEntries(start, end, rowBits, 0, (maxWord - minWord) >>> droppedBits);
        long rowMask = (1L << rowBits) - 1;
        for (int i = start; i < end; i++) {
            rows[i] = (int) (entries[i] & rowMask);
        }
        for (int first = start, next = start; droppedBits > 0 && first < end; first = next) {
            while (next < end && (entries[next] ^ entries[first]) >>> rowBits == 0) {
                next++;
            }
            if (next - first > 1) {
                sortRows(words, rows, first, next);
            }
        }
    }

    /** Moves a range of {@code unsortedEntries}, whose leading bits are in {@code [min, max]}, to {@code entries}. */
    private void sortEntries(int start, int end, int rowBits, long min, long max) {
        if (end - start <= MAX_INSERTION_ROWS) {
            System.arraycopy(unsortedEntries, start, entries, start, end - start);
            insertEntries(start, end, rowBits);
            return;
        }
        int bucketBits = Math.min(BitField.countBits((long) end - start), MAX_BUCKET_BITS);
        int shift = Math.max(0, BitField.countBits(max - min) - bucketBits);
        int bucketCount = (int) ((max - min) >>> shift) + 1;
        IntArrayList largeBuckets = distributeEntries(start, end, min << rowBits, rowBits + shift, bucketCount);
        if (shift > 0) {
            for (int i = 0; i < largeBuckets.size(); i += 2) {
                sortBucket(largeBuckets.getInt(i), largeBuckets.getInt(i + 1), rowBits);
            }
            insertEntries(start, end, rowBits);
        }
    }

    /** Performs a counting sort, and returns the start and the end of each bucket that is too large for insertions. */
    private IntArrayList distributeEntries(int start, int end, long base, int shift, int bucketCount) {
        offsets = IntArrays.grow(offsets, bucketCount, 0);
        int[] counts = offsets;
        long[] source = unsortedEntries;
        long[] target = entries;
        Arrays.fill(counts, 0, bucketCount, 0);
        for (int i = start; i < end; i++) {
            counts[(int) ((source[i] - base) >>> shift)]++;
        }
        IntArrayList largeBuckets = new IntArrayList();
        for (int bucket = 0, offset = start; bucket < bucketCount; bucket++) {
            int count = counts[bucket];
            counts[bucket] = offset;
            if (count > MAX_INSERTION_ROWS) {
                largeBuckets.add(offset);
                largeBuckets.add(offset + count);
            }
            offset += count;
        }
        for (int i = start; i < end; i++) {
            target[counts[(int) ((source[i] - base) >>> shift)]++] = source[i];
        }
        return largeBuckets;
    }

    private void sortBucket(int start, int end, int rowBits) {
        long min = Long.MAX_VALUE;
        long max = 0;
        for (int i = start; i < end; i++) {
            min = Math.min(min, entries[i]);
            max = Math.max(max, entries[i]);
        }
        if (min >>> rowBits < max >>> rowBits) {
            System.arraycopy(entries, start, unsortedEntries, start, end - start);
            sortEntries(start, end, rowBits, min >>> rowBits, max >>> rowBits);
        }
    }

    private void insertEntries(int start, int end, int rowBits) {
        long[] sorted = entries;
        long rowMask = (1L << rowBits) - 1;
        for (int i = start + 1; i < end; i++) {
            long entry = sorted[i];
            if (sorted[i - 1] > (entry | rowMask)) {
                int index = i;
                do {
                    sorted[index] = sorted[index - 1];
                } while (--index > start && sorted[index - 1] > (entry | rowMask));
                sorted[index] = entry;
            }
        }
    }
}

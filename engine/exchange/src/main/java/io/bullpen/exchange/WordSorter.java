package io.bullpen.exchange;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Sorts rows stably by one signed word each. It distributes them to about as many buckets as there are rows, so evenly spread words
 * need one pass and a few insertions. It repeats that within each large bucket. If the buckets exceed the cache, a first pass divides
 * the rows into <em>groups</em> of adjacent buckets.
 *
 * <pre>
 * entry: | leading bits of the word's distance from the smallest one | row index |
 * </pre>
 */
final class WordSorter {
    private static final int MAX_INSERTION_ROWS = 24;
    private static final int MAX_BUCKET_BITS = 20;

    /** The entries and the offsets of this many buckets fit the L2 cache. */
    private static final int MAX_UNGROUPED_BUCKET_BITS = 15;

    /** Those of one group fit the L1 cache. */
    private static final int GROUP_BITS = 11;

    private long[] entries = {};
    private int[] offsets = {};
    private long[] groupEntries = {};

    /** How a word's distance from {@code minWord} becomes its bucket, and the leading bits of its entry. */
    private record Digits(long minWord, int bucketShift, int droppedBits, int rowBits) {
        int getBucket(long word) {
            return (int) ((word - minWord) >>> bucketShift);
        }

        Digits toGroups() {
            return new Digits(minWord, bucketShift + GROUP_BITS, droppedBits, rowBits);
        }

        long createEntry(long word, int row) {
            return (((word - minWord) >>> droppedBits) << rowBits) | row;
        }
    }

    long getRetainedBytes() {
        return ((long) entries.length + groupEntries.length) * Long.BYTES + (long) offsets.length * Integer.BYTES;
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
        int rowBits = BitField.countBits(words.length);
        int rangeBits = BitField.countBits(maxWord - minWord);
        int bucketBits = Math.min(BitField.countBits((long) end - start), MAX_BUCKET_BITS);
        var digits = new Digits(
                minWord,
                Math.max(0, rangeBits - bucketBits),
                Math.max(0, rangeBits + rowBits - (Long.SIZE - 1)),
                rowBits);
        IntArrayList largeBuckets = new IntArrayList();
        int bucketCount = digits.getBucket(maxWord) + 1;
        if (bucketCount <= 1 << MAX_UNGROUPED_BUCKET_BITS) {
            distributeRows(words, rows, start, end, digits, bucketCount, largeBuckets);
        } else {
            int groupCount = Math.ceilDiv(bucketCount, 1 << GROUP_BITS);
            distributeRows(words, rows, start, end, digits.toGroups(), groupCount, new IntArrayList());
            int groupStart = start;
            for (int groupEnd : Arrays.copyOf(offsets, groupCount)) {
                distributeGroup(groupStart, groupEnd, digits, largeBuckets);
                groupStart = groupEnd;
            }
        }
        if (digits.bucketShift == 0) {
            extractRows(rows, start, end, rowBits);
            return;
        }
        int first = start;
        for (int i = 0; i < largeBuckets.size(); i += 2) {
            finishSmallBuckets(words, rows, first, largeBuckets.getInt(i), digits);
            first = largeBuckets.getInt(i + 1);
            extractRows(rows, largeBuckets.getInt(i), first, rowBits);
            sortRows(words, rows, largeBuckets.getInt(i), first);
        }
        finishSmallBuckets(words, rows, first, end, digits);
    }

    /** Writes the entries in the order of their buckets, and leaves the end of each bucket in {@code offsets}. */
    private void distributeRows(
            long[] words, int[] rows, int start, int end, Digits digits, int bucketCount, IntArrayList largeBuckets) {
        int[] counts = clearOffsets(bucketCount);
        for (int i = start; i < end; i++) {
            counts[digits.getBucket(words[rows[i]])]++;
        }
        assignOffsets(start, bucketCount, largeBuckets);
        long[] target = entries;
        for (int i = start; i < end; i++) {
            long word = words[rows[i]];
            target[counts[digits.getBucket(word)]++] = digits.createEntry(word, rows[i]);
        }
    }

    /** Orders the entries of one group by their buckets. */
    private void distributeGroup(int start, int end, Digits digits, IntArrayList largeBuckets) {
        int shift = digits.bucketShift - digits.droppedBits + digits.rowBits;
        int mask = (1 << GROUP_BITS) - 1;
        groupEntries = LongArrays.grow(groupEntries, end - start, 0);
        long[] source = groupEntries;
        long[] target = entries;
        System.arraycopy(target, start, source, 0, end - start);
        int[] counts = clearOffsets(mask + 1);
        for (int i = 0; i < end - start; i++) {
            counts[(int) (source[i] >>> shift) & mask]++;
        }
        assignOffsets(start, mask + 1, largeBuckets);
        for (int i = 0; i < end - start; i++) {
            target[counts[(int) (source[i] >>> shift) & mask]++] = source[i];
        }
    }

    private int[] clearOffsets(int bucketCount) {
        offsets = IntArrays.grow(offsets, bucketCount, 0);
        Arrays.fill(offsets, 0, bucketCount, 0);
        return offsets;
    }

    /** Turns the counts in {@code offsets} into starts, and adds the start and the end of each bucket that is too large for insertions. */
    private void assignOffsets(int start, int bucketCount, IntArrayList largeBuckets) {
        int[] counts = offsets;
        for (int bucket = 0, offset = start; bucket < bucketCount; bucket++) {
            int count = counts[bucket];
            counts[bucket] = offset;
            if (count > MAX_INSERTION_ROWS) {
                largeBuckets.add(offset);
                largeBuckets.add(offset + count);
            }
            offset += count;
        }
    }

    /** Sorts a range of entries without a large bucket, and writes it to {@code rows}. */
    private void finishSmallBuckets(long[] words, int[] rows, int start, int end, Digits digits) {
        insertEntries(start, end, digits.rowBits);
        extractRows(rows, start, end, digits.rowBits);
        for (int first = start, next = start; digits.droppedBits > 0 && first < end; first = next) {
            while (next < end && (entries[next] ^ entries[first]) >>> digits.rowBits == 0) {
                next++;
            }
            if (next - first > 1) {
                sortRows(words, rows, first, next);
            }
        }
    }

    private void extractRows(int[] rows, int start, int end, int rowBits) {
        int rowMask = (int) ((1L << rowBits) - 1);
        for (int i = start; i < end; i++) {
            rows[i] = (int) entries[i] & rowMask;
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

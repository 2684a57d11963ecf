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
    private int[] offsets = {};

    /** How a word's distance from {@code minWord} becomes its bucket, and the leading bits of its entry. */
    private record Digits(long minWord, int bucketShift, int droppedBits, int rowBits) {
        int getBucket(long word) {
            return (int) ((word - minWord) >>> bucketShift);
        }

        long createEntry(long word, int row) {
            return (((word - minWord) >>> droppedBits) << rowBits) | row;
        }
    }

    long getRetainedBytes() {
        return (long) entries.length * Long.BYTES + (long) offsets.length * Integer.BYTES;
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
        IntArrayList largeBuckets = assignOffsets(words, rows, start, end, digits, digits.getBucket(maxWord) + 1);
        distributeRows(words, rows, start, end, digits);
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

    /** Fills {@code offsets}, and returns the start and the end of each bucket that is too large for insertions. */
    private IntArrayList assignOffsets(long[] words, int[] rows, int start, int end, Digits digits, int bucketCount) {
        offsets = IntArrays.grow(offsets, bucketCount, 0);
        int[] counts = offsets;
        Arrays.fill(counts, 0, bucketCount, 0);
        for (int i = start; i < end; i++) {
            counts[digits.getBucket(words[rows[i]])]++;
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
        return largeBuckets;
    }

    private void distributeRows(long[] words, int[] rows, int start, int end, Digits digits) {
        int[] nextIndexes = offsets;
        long[] target = entries;
        for (int i = start; i < end; i++) {
            long word = words[rows[i]];
            target[nextIndexes[digits.getBucket(word)]++] = digits.createEntry(word, rows[i]);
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

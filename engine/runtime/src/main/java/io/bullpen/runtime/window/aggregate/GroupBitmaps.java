package io.bullpen.runtime.window.aggregate;

import io.bullpen.runtime.MaskKernels;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** A set of IDs below {@link #ID_LIMIT} for every group. All are in one array, so adding an ID follows no pointer. */
final class GroupBitmaps {
    /** A bitmap fills at most one cache line. */
    static final int ID_LIMIT = 512;

    private long[] words = {};
    private int wordsPerGroup;

    /** Makes room for the groups below {@code groupCount} and the IDs below {@code idCount}. */
    void reserveCapacity(int groupCount, int idCount) {
        int requiredWords = Math.ceilDiv(Math.min(idCount, ID_LIMIT), Long.SIZE);
        if (requiredWords > wordsPerGroup) {
            long[] previous = words;
            words = new long[Math.multiplyExact(groupCount, requiredWords)];
            for (int group = 0; group < groupCount && (group + 1) * wordsPerGroup <= previous.length; group++) {
                System.arraycopy(previous, group * wordsPerGroup, words, group * requiredWords, wordsPerGroup);
            }
            wordsPerGroup = requiredWords;
        }
        words = LongArrays.grow(words, Math.multiplyExact(groupCount, wordsPerGroup));
    }

    void addId(int group, int id) {
        words[group * wordsPerGroup + (id >>> 6)] |= 1L << id;
    }

    /** Adds the IDs whose {@code flags} are 1, and clears those. */
    void takeFlaggedIds(int group, byte[] flags) {
        for (int offset = 0; offset < wordsPerGroup; offset++) {
            words[group * wordsPerGroup + offset] |= MaskKernels.selectEqualBytes(flags, offset * Long.SIZE, (byte) 1);
        }
        Arrays.fill(flags, 0, wordsPerGroup * Long.SIZE, (byte) 0);
    }

    int countIds(int group) {
        int count = 0;
        for (int offset = 0; offset < countWords(group); offset++) {
            count += Long.bitCount(words[group * wordsPerGroup + offset]);
        }
        return count;
    }

    /** Appends the IDs of {@code group} to {@code target}, in ascending order. */
    void listIds(int group, IntArrayList target) {
        for (int offset = 0; offset < countWords(group); offset++) {
            for (long bits = words[group * wordsPerGroup + offset]; bits != 0; bits &= bits - 1) {
                target.add(offset * Long.SIZE + Long.numberOfTrailingZeros(bits));
            }
        }
    }

    void clearGroup(int group) {
        if (countWords(group) > 0) {
            Arrays.fill(words, group * wordsPerGroup, (group + 1) * wordsPerGroup, 0);
        }
    }

    long getRetainedBytes() {
        return (long) words.length * Long.BYTES;
    }

    /** A group for which no room was made is empty. */
    private int countWords(int group) {
        return (group + 1L) * wordsPerGroup <= words.length ? wordsPerGroup : 0;
    }
}

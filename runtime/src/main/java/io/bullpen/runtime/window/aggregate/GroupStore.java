package io.bullpen.runtime.window.aggregate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * The fixed-width state of all groups. The words of a group are adjacent, so a rare key costs two or three cache
 * misses in all, and not one per accumulator.
 */
final class GroupStore {
    private final IntArrayList freeGroups = new IntArrayList();
    private long[] initialWords = {};
    private long[] words = {};
    private int peakGroupCount;

    /** Adds words with the given initial values to every future group, and returns the offset of the first. */
    int reserveWords(long... initialValues) {
        int offset = initialWords.length;
        initialWords = Arrays.copyOf(initialWords, offset + initialValues.length);
        System.arraycopy(initialValues, 0, initialWords, offset, initialValues.length);
        return offset;
    }

    /** Returns the array in which a group starts at {@code group * getStride()}. Allocation may replace it. */
    long[] getWords() {
        return words;
    }

    int getStride() {
        return initialWords.length;
    }

    int getPeakGroupCount() {
        return peakGroupCount;
    }

    int allocateGroup() {
        int group = freeGroups.isEmpty() ? appendGroup() : freeGroups.popInt();
        resetGroup(group);
        return group;
    }

    void resetGroup(int group) {
        System.arraycopy(initialWords, 0, words, group * initialWords.length, initialWords.length);
    }

    void releaseGroups(int[] groups, int groupCount) {
        freeGroups.addElements(freeGroups.size(), groups, 0, groupCount);
    }

    long getRetainedBytes() {
        return (long) words.length * Long.BYTES + (long) freeGroups.elements().length * Integer.BYTES;
    }

    private int appendGroup() {
        words = LongArrays.grow(words, Math.multiplyExact(peakGroupCount + 1, getStride()));
        return peakGroupCount++;
    }
}

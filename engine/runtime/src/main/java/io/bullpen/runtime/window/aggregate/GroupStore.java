package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The fixed-width state of all groups. The words of a group are adjacent, so a rare key costs one or two cache
 * misses in all, and not one per accumulator.
 */
final class GroupStore {

    /** A smaller store has fewer cache lines than a batch has rows. */
    private static final int MIN_PREFETCHED_WORDS = 1 << 13;

    private static final int GROWTH_DIVISOR = 64;

    /** Keeps the source of {@link #resetGroups} in the L1 cache. */
    private static final int MAX_COPIED_GROUPS = 64;

    private final BitSet usedGroups = new BitSet();
    private long[] initialWords = {};
    private long[] words = {};
    private int peakGroupCount;

    /** The groups from {@code nextGroup} to before {@code rangeEnd} are free, but already in {@code usedGroups}. No lower group is free. */
    private int nextGroup;

    private int rangeEnd;

    private PresenceBit nextPresenceBit = new PresenceBit(0, 0);

    /** Keeps the JIT compiler from removing the loads of {@link #prefetchGroups}. */
    long prefetchedBits;

    /** Adds words with the given initial values to every future group, and returns the offset of the first. */
    int reserveWords(long... initialValues) {
        int offset = initialWords.length;
        initialWords = Arrays.copyOf(initialWords, offset + initialValues.length);
        System.arraycopy(initialValues, 0, initialWords, offset, initialValues.length);
        return offset;
    }

    /** Adds a bit to every future group. Up to 64 bits share a word, so one store sets those of all accumulators. */
    PresenceBit reservePresenceBit() {
        PresenceBit bit = nextPresenceBit.mask() == 0 ? new PresenceBit(reserveWords(0), 1) : nextPresenceBit;
        nextPresenceBit = new PresenceBit(bit.offset(), bit.mask() << 1);
        return bit;
    }

    boolean isPresent(PresenceBit bit, int group) {
        return (getWord(group, bit.offset()) & bit.mask()) != 0;
    }

    void setPresent(PresenceBit bit, int group) {
        words[group * getStride() + bit.offset()] |= bit.mask();
    }

    /** Is {@link #gatherWords}, and makes row i NULL if {@code bit} is not set in {@code groups[i]}. */
    void gatherOptionalWords(PresenceBit bit, int offset, int[] groups, int rowCount, Vector target) {
        long[] targetWords = target.getWords();
        long commonBits = bit.mask();
        for (int row = 0; row < rowCount; row++) {
            commonBits &= getWord(groups[row], bit.offset());
            targetWords[row] = getWord(groups[row], offset);
        }
        for (int row = 0; commonBits == 0 && row < rowCount; row++) {
            if (!isPresent(bit, groups[row])) {
                target.setMark(row, Vector.NULL);
            }
        }
    }

    long getWord(int group, int offset) {
        return words[group * getStride() + offset];
    }

    void setWord(int group, int offset, long word) {
        words[group * getStride() + offset] = word;
    }

    /** Copies the word at {@code offset} of {@code groups[i]} to row i of {@code target}. */
    void gatherWords(int offset, int[] groups, int rowCount, Vector target) {
        long[] targetWords = target.getWords();
        for (int row = 0; row < rowCount; row++) {
            targetWords[row] = getWord(groups[row], offset);
        }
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

    /** Returns the lowest free group, so that a pane's groups ascend in memory in the order of their creation. */
    int allocateGroup() {
        int group = findFreeGroup();
        allocateGroups(1);
        return group;
    }

    /** Returns the group that the next allocation begins with. {@link #countFreeGroups} adjacent ones are then free. */
    int findFreeGroup() {
        if (nextGroup == rangeEnd) {
            reserveFreeRange();
        }
        return nextGroup;
    }

    int countFreeGroups() {
        return rangeEnd - nextGroup;
    }

    /** Groups get their initial words here and not when they are released, so that their first update finds them in the cache. */
    void allocateGroups(int groupCount) {
        if (groupCount > 0) {
            resetGroups(nextGroup, groupCount);
            nextGroup += groupCount;
        }
    }

    /**
     * Loads both ends of each of {@code groups}. Java has no prefetch instruction, but the misses of a loop without
     * stores or unpredictable branches overlap.
     */
    void prefetchGroups(int[] groups, int groupCount) {
        if (words.length < MIN_PREFETCHED_WORDS) {
            return;
        }
        int stride = getStride();
        long bits = 0;
        for (int i = 0; i < groupCount; i++) {
            int start = groups[i] * stride;
            bits |= words[start] | words[start + stride - 1];
        }
        prefetchedBits = bits;
    }

    void resetGroup(int group) {
        System.arraycopy(initialWords, 0, words, group * initialWords.length, initialWords.length);
    }

    void releaseGroups(int[] groups, int groupCount) {
        usedGroups.clear(nextGroup, rangeEnd);
        for (int start = 0, end = 1; end <= groupCount; end++) {
            if (end == groupCount || groups[end] != groups[end - 1] + 1) {
                usedGroups.clear(groups[start], groups[end - 1] + 1);
                nextGroup = Math.min(nextGroup, groups[start]);
                start = end;
            }
        }
        rangeEnd = nextGroup;
    }

    /** Discards all groups, and frees the array. */
    void releaseMemory() {
        usedGroups.clear();
        words = LongArrays.EMPTY_ARRAY;
        peakGroupCount = 0;
        nextGroup = 0;
        rangeEnd = 0;
    }

    long getRetainedBytes() {
        return (long) words.length * Long.BYTES + usedGroups.size() / Byte.SIZE;
    }

    private void reserveFreeRange() {
        nextGroup = usedGroups.nextClearBit(nextGroup);
        if (nextGroup == peakGroupCount) {
            peakGroupCount += 1 + peakGroupCount / GROWTH_DIVISOR;
            words = LongArrays.grow(words, Math.multiplyExact(peakGroupCount, getStride()));
        }
        int nextUsed = usedGroups.nextSetBit(nextGroup);
        rangeEnd = nextUsed < 0 ? peakGroupCount : nextUsed;
        usedGroups.set(nextGroup, rangeEnd);
    }

    /** Copies ever more of the groups that it has already reset. */
    private void resetGroups(int firstGroup, int groupCount) {
        resetGroup(firstGroup);
        int stride = getStride();
        for (int done = 1; done < groupCount; ) {
            int count = Math.min(Math.min(done, MAX_COPIED_GROUPS), groupCount - done);
            System.arraycopy(words, firstGroup * stride, words, (firstGroup + done) * stride, count * stride);
            done += count;
        }
    }
}

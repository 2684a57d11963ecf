package io.bullpen.runtime.over.history;

import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.over.block.ValueArray;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** One word per ring address. A word takes 32 bits for as long as all words fit them. */
final class RingLane {
    private int[] narrowWords = {0};
    private long[] wideWords = {};
    /** The absolute value of each word so far, other than {@link ValueArray#NULL_WORD}, has at most this many bits. */
    private int magnitudeBits;
    /** Keeps the JIT compiler from removing the loads of {@link #prefetchSegments}. */
    long prefetchedBits;

    /** Returns a lane with {@code length} addresses that can store the words of this one. */
    RingLane createEmptyCopy(int length) {
        RingLane copy = new RingLane();
        copy.magnitudeBits = magnitudeBits;
        copy.narrowWords = new int[isWide() ? 0 : length];
        copy.wideWords = new long[isWide() ? length : 0];
        return copy;
    }

    /** Returns a lane with the high word that each word of this one implies. */
    RingLane deriveHighWords() {
        RingLane highWords = new RingLane();
        highWords.narrowWords = new int[getLength()];
        Arrays.setAll(highWords.narrowWords, address -> narrowWord(ValueArray.extendWord(getWord(address))));
        return highWords;
    }

    int getLength() {
        return narrowWords.length + wideWords.length;
    }

    int getMagnitudeBits() {
        return magnitudeBits;
    }

    /** Prepares the lane to store the first {@code count} of {@code words}. */
    void admitWords(long[] words, int count) {
        int bits = Math.max(magnitudeBits, countMagnitudeBits(words, count));
        if (!isWide() && bits >= Integer.SIZE) {
            wideWords = new long[narrowWords.length];
            Arrays.setAll(wideWords, this::getWord);
            narrowWords = IntArrays.EMPTY_ARRAY;
        }
        magnitudeBits = bits;
    }

    long getWord(int address) {
        return isWide() ? wideWords[address] : widenWord(narrowWords[address]);
    }

    void loadSegments(RingSegments segments, long[] target) {
        prefetchSegments(segments);
        for (int segment = 0; segment < segments.count; segment++) {
            loadWords(segments.addresses[segment], target, segments.indexes[segment], segments.lengths[segment]);
        }
    }

    /** Is {@link RowHistory#loadPrecedingValues} for this lane. */
    void loadPrecedingWords(KeyRings rings, KeyRuns runs, int[] visibleCounts, int distance, long[] target) {
        prefetchPrecedingWords(rings, runs, visibleCounts, distance);
        for (int run = 0; run < runs.getCount(); run++) {
            int keyId = runs.getKeyId(run);
            int retainedCount = Math.min(visibleCounts[run], distance);
            int row = runs.getStart(run) + distance - retainedCount;
            int endRow = Math.min(runs.getEnd(run), row + retainedCount);
            int firstAddress = rings.getFirstAddress(keyId);
            int capacity = rings.getCapacity(keyId);
            int index = rings.getHead(keyId) - retainedCount;
            for (; row < endRow; row++, index++) {
                target[row] = getWord(firstAddress + KeyRings.wrapIndex(index, capacity));
            }
        }
    }

    /** Stores the retained rows of {@code runs}, once the heads of their rings have advanced past them. */
    void storeRuns(KeyRings rings, KeyRuns runs, long[] source) {
        for (int run = 0; run < runs.getCount(); run++) {
            int keyId = runs.getKeyId(run);
            int count = Math.min(runs.getLength(run), rings.getSize(keyId));
            int endRow = runs.getEnd(run);
            int firstAddress = rings.getFirstAddress(keyId);
            int capacity = rings.getCapacity(keyId);
            int index = rings.getHead(keyId) - count;
            for (int row = endRow - count; row < endRow; row++, index++) {
                setWord(firstAddress + KeyRings.wrapIndex(index, capacity), source[row]);
            }
        }
    }

    /** Loads both ends of each segment into the cache. */
    void prefetchSegments(RingSegments segments) {
        long bits = 0;
        for (int segment = 0; segment < segments.count; segment++) {
            int first = segments.addresses[segment];
            int last = first + segments.lengths[segment] - 1;
            bits |= isWide() ? wideWords[first] | wideWords[last] : narrowWords[first] | narrowWords[last];
        }
        prefetchedBits = bits;
    }

    /** Copies each segment to the address of {@code target} that equals its index. Both lanes have the same width. */
    void copySegments(RingSegments segments, RingLane target) {
        prefetchSegments(segments);
        Object sourceWords = isWide() ? wideWords : narrowWords;
        Object targetWords = isWide() ? target.wideWords : target.narrowWords;
        for (int i = 0; i < segments.count; i++) {
            System.arraycopy(sourceWords, segments.addresses[i], targetWords, segments.indexes[i], segments.lengths[i]);
        }
    }

    long getRetainedBytes() {
        return (long) narrowWords.length * Integer.BYTES + (long) wideWords.length * Long.BYTES;
    }

    private boolean isWide() {
        return magnitudeBits >= Integer.SIZE;
    }

    private void loadWords(int address, long[] target, int index, int count) {
        for (int i = 0; i < count; i++) {
            target[index + i] = getWord(address + i);
        }
    }

    /** A run that needs no word loads address 0, so that the loop has no branch. */
    private void prefetchPrecedingWords(KeyRings rings, KeyRuns runs, int[] visibleCounts, int distance) {
        long bits = 0;
        for (int run = 0; run < runs.getCount(); run++) {
            int retainedCount = Math.min(visibleCounts[run], distance);
            int neededMask = (distance - retainedCount - Math.min(runs.getLength(run), distance)) >> 31;
            int address = rings.getAddress(runs.getKeyId(run), retainedCount) & neededMask;
            bits |= isWide() ? wideWords[address] : narrowWords[address];
        }
        prefetchedBits = bits;
    }

    private void setWord(int address, long word) {
        if (isWide()) {
            wideWords[address] = word;
        } else {
            narrowWords[address] = narrowWord(word);
        }
    }

    private static int countMagnitudeBits(long[] words, int count) {
        long magnitudes = 0;
        for (int i = 0; i < count; i++) {
            magnitudes |= Math.abs(words[i]);
        }
        return Long.SIZE - Long.numberOfLeadingZeros(magnitudes & Long.MAX_VALUE);
    }

    /** Copies the sign bit, so that {@link ValueArray#NULL_WORD} becomes {@link Integer#MIN_VALUE}. */
    private static int narrowWord(long word) {
        return (int) word | ((int) (word >>> Integer.SIZE) & Integer.MIN_VALUE);
    }

    private static long widenWord(int word) {
        return (long) word << (((word & -word) >> 31) & Integer.SIZE);
    }
}

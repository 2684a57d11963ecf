package io.bullpen.runtime.over.history;

import io.bullpen.runtime.over.block.ValueArray;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** One word per ring address. A word takes 32 bits for as long as all words fit them. */
final class RingLane {
    private static final int WIDE_WORDS_PER_CACHE_LINE = 8;

    private int[] narrowWords = {};
    private long[] wideWords = {};
    private boolean wide;
    /** Keeps the JIT compiler from removing the loads of {@link #prefetchEntries}. */
    long prefetchedBits;

    /** Returns a lane with {@code length} addresses that can store the words of this one. */
    RingLane createEmptyCopy(int length) {
        RingLane copy = new RingLane();
        copy.wide = wide;
        copy.narrowWords = new int[wide ? 0 : length];
        copy.wideWords = new long[wide ? length : 0];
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



    /** Prepares the lane to store {@link ValueArray#NULL_WORD}, and words whose absolute values have {@code magnitudeBits}. */
    void reserveBits(int magnitudeBits) {
        if (!wide && magnitudeBits >= Integer.SIZE) {
            wideWords = new long[narrowWords.length];
            Arrays.setAll(wideWords, this::getWord);
            narrowWords = IntArrays.EMPTY_ARRAY;
            wide = true;
        }
    }

    long getWord(int address) {
        return wide ? wideWords[address] : widenWord(narrowWords[address]);
    }

    /** Copies the word of each entry to its index in {@code target}. */
    void loadEntries(RingSegments segments, long[] target) {
        prefetchEntries(segments);
        int[] addresses = segments.getAddresses();
        int[] indexes = segments.getIndexes();
        int entryCount = segments.getEntryCount();
        for (int entry = 0; entry < entryCount; entry++) {
            target[indexes[entry]] = getWord(addresses[entry]);
        }
    }

    /** Copies the words of the entries to consecutive elements of {@code target}. */
    void listEntries(RingSegments segments, long[] target) {
        prefetchEntries(segments);
        int[] addresses = segments.getAddresses();
        int entryCount = segments.getEntryCount();
        for (int entry = 0; entry < entryCount; entry++) {
            target[entry] = getWord(addresses[entry]);
        }
    }

    /** Copies the word at the index of each entry in {@code source} to its address. */
    void storeEntries(RingSegments segments, long[] source) {
        prefetchEntries(segments);
        int[] addresses = segments.getAddresses();
        int[] indexes = segments.getIndexes();
        int entryCount = segments.getEntryCount();
        for (int entry = 0; entry < entryCount; entry++) {
            setWord(addresses[entry], source[indexes[entry]]);
        }
    }





    /** Loads all cache lines of the entries, in loops that do nothing else. Any other loop pays several times as much. */
    void prefetchEntries(RingSegments segments) {
        int[] addresses = segments.getAddresses();
        int[] starts = segments.getStarts();
        long bits = 0;
        for (int segment = 0; segment < segments.getCount(); segment++) {
            bits |= getStoredBits(addresses[starts[segment]]) | getStoredBits(addresses[starts[segment + 1] - 1]);
        }
        int entryCount = segments.getEntryCount();
        for (int entry = 0; entry < entryCount; entry += WIDE_WORDS_PER_CACHE_LINE) {
            bits |= getStoredBits(addresses[entry]);
        }
        prefetchedBits = bits;
    }

    /** Copies each segment to the address of {@code target} that equals its index. Both lanes have the same width. */
    void copySegments(RingSegments segments, RingLane target) {
        long bits = 0;
        for (int i = 0; i < segments.getCount(); i++) {
            bits |= getStoredBits(segments.getFirstAddress(i));
        }
        prefetchedBits = bits;
        Object sourceWords = wide ? wideWords : narrowWords;
        Object targetWords = wide ? target.wideWords : target.narrowWords;
        int[] starts = segments.getStarts();
        for (int i = 0; i < segments.getCount(); i++) {
            System.arraycopy(sourceWords, segments.getFirstAddress(i), targetWords, segments.getFirstIndex(i), starts[i + 1] - starts[i]);
        }
    }

    long getRetainedBytes() {
        return (long) narrowWords.length * Integer.BYTES + (long) wideWords.length * Long.BYTES;
    }







    private long getStoredBits(int address) {
return wide ? wideWords[address] : narrowWords[address];
}

private void setWord(int address, long word) {
        if (wide) {
            wideWords[address] = word;
        } else {
            narrowWords[address] = narrowWord(word);
        }
    }



    /** Copies the sign bit, so that {@link ValueArray#NULL_WORD} becomes {@link Integer#MIN_VALUE}. */
    private static int narrowWord(long word) {
        return (int) word | ((int) (word >>> Integer.SIZE) & Integer.MIN_VALUE);
    }

    private static long widenWord(int word) {
        return (long) word << (((word & -word) >> 31) & Integer.SIZE);
    }
}

package io.bullpen.runtime.over.history;

import io.bullpen.runtime.over.block.ValueArray;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** One word per ring address. A word takes 32 bits for as long as all words fit them. */
final class RingLane {
    /** Reaches most cache lines also if ranges are short. The others are then close enough for their misses to overlap. */
    private static final int PREFETCH_STRIDE = 2;
    /** The hardware prefetches the rest of a longer segment. */
    private static final int MAX_PREFETCHED_WORDS = 512;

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

    /** Copies {@code count} consecutive words from {@code address} to {@code target}, from {@code index}. */
    void loadWords(int address, int count, long[] target, int index) {
        if (wide) {
            System.arraycopy(wideWords, address, target, index, count);
            return;
        }
        for (int i = 0; i < count; i++) {
            target[index + i] = widenWord(narrowWords[address + i]);
        }
    }

    /** Copies the word of each entry to its index in {@code target}. */
    void loadEntries(RingEntries entries, long[] target) {
        prefetchEntries(entries, PREFETCH_STRIDE);
        int[] addresses = entries.getAddresses();
        int[] indexes = entries.getIndexes();
        int entryCount = entries.getEntryCount();
        for (int entry = 0; entry < entryCount; entry++) {
            target[indexes[entry]] = getWord(addresses[entry]);
        }
        for (int segment = 0; segment < entries.getSegmentCount(); segment++) {
            loadWords(addresses[segment], entries.getSegmentLength(segment), target, indexes[segment]);
        }
    }

    /** Copies the words of the entries to consecutive elements of {@code target}. */
    void listEntries(RingEntries entries, long[] target) {
        prefetchEntries(entries, PREFETCH_STRIDE);
        int[] addresses = entries.getAddresses();
        int entryCount = entries.getEntryCount();
        for (int entry = 0; entry < entryCount; entry++) {
            target[entry] = getWord(addresses[entry]);
        }
        for (int segment = 0, index = 0; segment < entries.getSegmentCount(); segment++) {
            loadWords(addresses[segment], entries.getSegmentLength(segment), target, index);
            index += entries.getSegmentLength(segment);
        }
    }

    /** Copies the word at the index of each entry in {@code source} to its address. */
    void storeEntries(RingEntries entries, long[] source) {
        prefetchEntries(entries, PREFETCH_STRIDE);
        int[] addresses = entries.getAddresses();
        int[] indexes = entries.getIndexes();
        int entryCount = entries.getEntryCount();
        for (int entry = 0; entry < entryCount; entry++) {
            setWord(addresses[entry], source[indexes[entry]]);
        }
        for (int segment = 0; segment < entries.getSegmentCount(); segment++) {
            storeWords(source, indexes[segment], addresses[segment], entries.getSegmentLength(segment));
        }
    }

    /** Loads every {@code stride}-th entry, or the segments, into the cache. Any other loop pays several times as much. */
    void prefetchEntries(RingEntries entries, int stride) {
        int[] addresses = entries.getAddresses();
        long bits = 0;
        for (int entry = 0; entry < entries.getEntryCount(); entry += stride) {
            bits |= getStoredBits(addresses[entry]);
        }
        for (int segment = 0; segment < entries.getSegmentCount(); segment++) {
            for (int i = Math.min(entries.getSegmentLength(segment), MAX_PREFETCHED_WORDS) - 1;
                    i >= 0;
                    i -= WIDE_WORDS_PER_CACHE_LINE) {
                bits |= getStoredBits(addresses[segment] + i);
            }
            bits |= getStoredBits(addresses[segment]);
        }
        prefetchedBits = bits;
    }

    /** Loads the start of the rings of {@code list} at the first {@code count} of {@code indexes} into the cache. */
    void prefetchRings(RingList list, int[] indexes, int count) {
        long bits = 0;
        for (int i = 0; i < count; i++) {
            bits |= getStoredBits(list.firstAddresses[indexes[i]]);
        }
        prefetchedBits = bits;
    }

    /** Copies {@code count} words to {@code target}, which has the same width. */
    void copyWords(int address, RingLane target, int targetAddress, int count) {
        if (wide) {
            System.arraycopy(wideWords, address, target.wideWords, targetAddress, count);
        } else {
            System.arraycopy(narrowWords, address, target.narrowWords, targetAddress, count);
        }
    }

    long getRetainedBytes() {
        return (long) narrowWords.length * Integer.BYTES + (long) wideWords.length * Long.BYTES;
    }

    private long getStoredBits(int address) {
        return wide ? wideWords[address] : narrowWords[address];
    }

    private void storeWords(long[] source, int index, int address, int count) {
        if (wide) {
            System.arraycopy(source, index, wideWords, address, count);
            return;
        }
        for (int i = 0; i < count; i++) {
            narrowWords[address + i] = narrowWord(source[index + i]);
        }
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

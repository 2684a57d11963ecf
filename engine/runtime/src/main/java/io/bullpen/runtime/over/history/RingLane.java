package io.bullpen.runtime.over.history;

import io.bullpen.runtime.over.block.ValueArray;
import java.util.Arrays;

/**
 * One word per address, in pages. A word is stored as its difference from a base, in 16, 32 or 64 bits, whichever all words
 * so far need. The least number of that width is NULL. The upper bits of an address are its page index.
 */
final class RingLane {
    static final int PAGE_SHIFT = 16;
    private static final int OFFSET_MASK = (1 << PAGE_SHIFT) - 1;
    private static final int CACHE_LINE_BYTES = 64;

    // Only the pages of the current width exist.
    private short[][] shortPages = {};
    private int[][] intPages = {};
    private long[][] longPages = {};

    private int wordBytes = Short.BYTES;
    private long base;
    private boolean hasValues;
    private long wordCount;

    /** Keeps the JIT compiler from removing the loads of {@link #prefetchWords}. */
    long prefetchedBits;

    /** Creates or replaces a page. Its words are unspecified. */
    void resizePage(int page, int length) {
        if (page >= shortPages.length) {
            shortPages = extendPages(shortPages, page, new short[0]);
            intPages = extendPages(intPages, page, new int[0]);
            longPages = extendPages(longPages, page, new long[0]);
        }
        wordCount += length - getPageLength(page);
        switch (wordBytes) {
            case Short.BYTES -> shortPages[page] = new short[length];
            case Integer.BYTES -> intPages[page] = new int[length];
            default -> longPages[page] = new long[length];
        }
    }

    int getPageLength(int page) {
        return shortPages[page].length + intPages[page].length + longPages[page].length;
    }

    /** Returns a lane with the high word that each word of this one implies. */
    RingLane deriveHighWords() {
        RingLane highWords = new RingLane();
        highWords.hasValues = true;
        for (int page = 0; page < shortPages.length; page++) {
            highWords.resizePage(page, getPageLength(page));
            for (int address = page << PAGE_SHIFT, i = 0; i < getPageLength(page); i++) {
                highWords.setWord(address + i, ValueArray.extendWord(getWord(address + i)));
            }
        }
        return highWords;
    }

    /** Returns true if the words from {@code min} to {@code max} can be stored. There are none if {@code min} is greater. */
    boolean canStore(long min, long max) {
        return min > max || (hasValues && min >= base - getMaxCode() && max <= base + getMaxCode());
    }

    /** Prepares to store the words from {@code min} to {@code max}. It converts one page at a time, and at most twice. */
    void reserveRange(long min, long max) {
        if (canStore(min, max)) {
            return;
        }
        long least = hasValues ? Math.min(min, base - getMaxCode()) : min;
        long greatest = hasValues ? Math.max(max, base + getMaxCode()) : max;
        RingLane old = new RingLane();
        old.shortPages = shortPages;
        old.intPages = intPages;
        old.wordBytes = wordBytes;
        old.base = base;
        chooseFormat(least, greatest);
        long[] words = {};
        for (int page = 0; wordBytes != old.wordBytes && page < shortPages.length; page++) {
            int length = getPageLength(page);
            words = length > words.length ? new long[length] : words;
            old.loadWords(page << PAGE_SHIFT, length, words, 0);
            shortPages[page] = new short[0];
            intPages[page] = new int[0];
            wordCount -= length;
            resizePage(page, length);
            storeWords(words, 0, page << PAGE_SHIFT, length);
        }
    }

    long getWord(int address) {
        int page = address >>> PAGE_SHIFT;
        int offset = address & OFFSET_MASK;
        return wordBytes == Short.BYTES
                ? decodeWord(shortPages[page][offset], Short.MAX_VALUE, base)
                : wordBytes == Integer.BYTES
                        ? decodeWord(intPages[page][offset], Integer.MAX_VALUE, base)
                        : longPages[page][offset];
    }

    void setWord(int address, long word) {
        int page = address >>> PAGE_SHIFT;
        int offset = address & OFFSET_MASK;
        if (wordBytes == Short.BYTES) {
            shortPages[page][offset] = (short) encodeWord(word, Short.MIN_VALUE, base);
        } else if (wordBytes == Integer.BYTES) {
            intPages[page][offset] = (int) encodeWord(word, Integer.MIN_VALUE, base);
        } else {
            longPages[page][offset] = word;
        }
    }

    /** Copies the word at each of the first {@code count} of {@code addresses} to that index of {@code target}. */
    void gatherWords(int[] addresses, int count, long[] target) {
        // The loops that miss the cache only load, so that many misses overlap.
        if (wordBytes == Short.BYTES) {
            short[][] pages = shortPages;
            for (int i = 0; i < count; i++) {
                target[i] = pages[addresses[i] >>> PAGE_SHIFT][addresses[i] & OFFSET_MASK];
            }
        } else if (wordBytes == Integer.BYTES) {
            int[][] pages = intPages;
            for (int i = 0; i < count; i++) {
                target[i] = pages[addresses[i] >>> PAGE_SHIFT][addresses[i] & OFFSET_MASK];
            }
        } else {
            long[][] pages = longPages;
            for (int i = 0; i < count; i++) {
                target[i] = pages[addresses[i] >>> PAGE_SHIFT][addresses[i] & OFFSET_MASK];
            }
            return;
        }
        long maxCode = getMaxCode();
        long wordBase = base;
        for (int i = 0; i < count; i++) {
            target[i] = decodeWord(target[i], maxCode, wordBase);
        }
    }

    /** Is the inverse of {@link #gatherWords}. It overwrites {@code codes}. */
    void scatterWords(long[] source, int[] addresses, int count, long[] codes) {
        long nullCode = ~getMaxCode();
        long wordBase = base;
        int encodedCount = wordBytes < Long.BYTES ? count : 0;
        for (int i = 0; i < encodedCount; i++) {
            codes[i] = encodeWord(source[i], nullCode, wordBase);
        }
        if (wordBytes == Short.BYTES) {
            short[][] pages = shortPages;
            for (int i = 0; i < count; i++) {
                pages[addresses[i] >>> PAGE_SHIFT][addresses[i] & OFFSET_MASK] = (short) codes[i];
            }
        } else if (wordBytes == Integer.BYTES) {
            int[][] pages = intPages;
            for (int i = 0; i < count; i++) {
                pages[addresses[i] >>> PAGE_SHIFT][addresses[i] & OFFSET_MASK] = (int) codes[i];
            }
        } else {
            long[][] pages = longPages;
            for (int i = 0; i < count; i++) {
                pages[addresses[i] >>> PAGE_SHIFT][addresses[i] & OFFSET_MASK] = source[i];
            }
        }
    }

    /** Loads the first {@code count} of {@code addresses} into the cache. */
    void prefetchWords(int[] addresses, int count) {
        long bits = 0;
        if (wordBytes == Short.BYTES) {
            for (int i = 0; i < count; i++) {
                bits |= shortPages[addresses[i] >>> PAGE_SHIFT][addresses[i] & OFFSET_MASK];
            }
        } else if (wordBytes == Integer.BYTES) {
            for (int i = 0; i < count; i++) {
                bits |= intPages[addresses[i] >>> PAGE_SHIFT][addresses[i] & OFFSET_MASK];
            }
        } else {
            for (int i = 0; i < count; i++) {
                bits |= longPages[addresses[i] >>> PAGE_SHIFT][addresses[i] & OFFSET_MASK];
            }
        }
        prefetchedBits = bits;
    }

    /** Copies {@code count} consecutive words of one page from {@code address} to {@code target}, from {@code index}. */
    void loadWords(int address, int count, long[] target, int index) {
        int offset = address & OFFSET_MASK;
        long wordBase = base;
        if (wordBytes == Short.BYTES) {
            short[] page = shortPages[address >>> PAGE_SHIFT];
            for (int i = 0; i < count; i++) {
                target[index + i] = decodeWord(page[offset + i], Short.MAX_VALUE, wordBase);
            }
        } else if (wordBytes == Integer.BYTES) {
            int[] page = intPages[address >>> PAGE_SHIFT];
            for (int i = 0; i < count; i++) {
                target[index + i] = decodeWord(page[offset + i], Integer.MAX_VALUE, wordBase);
            }
        } else {
            System.arraycopy(longPages[address >>> PAGE_SHIFT], offset, target, index, count);
        }
    }

    /** Is the inverse of {@link #loadWords}. */
    void storeWords(long[] source, int index, int address, int count) {
        int offset = address & OFFSET_MASK;
        long wordBase = base;
        if (wordBytes == Short.BYTES) {
            short[] page = shortPages[address >>> PAGE_SHIFT];
            for (int i = 0; i < count; i++) {
                page[offset + i] = (short) encodeWord(source[index + i], Short.MIN_VALUE, wordBase);
            }
        } else if (wordBytes == Integer.BYTES) {
            int[] page = intPages[address >>> PAGE_SHIFT];
            for (int i = 0; i < count; i++) {
                page[offset + i] = (int) encodeWord(source[index + i], Integer.MIN_VALUE, wordBase);
            }
        } else {
            System.arraycopy(source, index, longPages[address >>> PAGE_SHIFT], offset, count);
        }
    }

    void copyWords(int address, int targetAddress, int count) {
        Object[] pages = wordBytes == Short.BYTES ? shortPages : wordBytes == Integer.BYTES ? intPages : longPages;
        System.arraycopy(
                pages[address >>> PAGE_SHIFT],
                address & OFFSET_MASK,
                pages[targetAddress >>> PAGE_SHIFT],
                targetAddress & OFFSET_MASK,
                count);
    }

    int getWordsPerCacheLine() {
        return CACHE_LINE_BYTES / wordBytes;
    }

    long getRetainedBytes() {
        return wordCount * wordBytes + 3L * Integer.BYTES * shortPages.length;
    }

    private void chooseFormat(long min, long max) {
        hasValues = true;
        long halfSpan = ((max - min) >>> 1) + 1;
        wordBytes = halfSpan < 0 || halfSpan > Integer.MAX_VALUE
                ? Long.BYTES
                : halfSpan > Short.MAX_VALUE ? Integer.BYTES : Short.BYTES;
        boolean fitsWithoutBase = min >= -getMaxCode() && max <= getMaxCode();
        // The clamp keeps the stored range from overflowing, and from including the word of NULL.
        base = fitsWithoutBase
                ? 0
                : Math.clamp(min + halfSpan - 1, getMaxCode() - Long.MAX_VALUE, Long.MAX_VALUE - getMaxCode());
    }

    private long getMaxCode() {
        return Long.MAX_VALUE >>> (Long.SIZE - Byte.SIZE * wordBytes);
    }

    private static long decodeWord(long code, long maxCode, long base) {
        long word = code + base;
        return word ^ ((word ^ ValueArray.NULL_WORD) & ((code + maxCode) >> 63));
    }

    private static long encodeWord(long word, long nullCode, long base) {
        long code = word - base;
        return code ^ ((code ^ nullCode) & ((word & -word) >> 63));
    }

    private static <T> T[] extendPages(T[] pages, int page, T emptyPage) {
        T[] extended = Arrays.copyOf(pages, 2 * page + 1);
        Arrays.fill(extended, pages.length, extended.length, emptyPage);
        return extended;
    }
}

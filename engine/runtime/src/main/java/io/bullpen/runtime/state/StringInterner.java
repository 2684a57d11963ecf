package io.bullpen.runtime.state;

import io.bullpen.data.Prefetcher;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import io.bullpen.state.Memory;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Copies the strings of input vectors into one dictionary, which outlives theirs. A string that was seen in the
 * current input dictionary costs one array lookup.
 */
public final class StringInterner {
    /** Occurs in no UTF-8 text, so the entry of a mark never equals a value. */
    private static final byte MARK_PREFIX = (byte) 0xFF;

    private static final int PREFETCHED_ROW_COUNT = 256;

    /** A smaller dictionary stays in the cache. */
    private static final int MIN_PREFETCHED_SIZE = 1 << 13;

    private final StringDictionary dictionary = new StringDictionary();
    private final byte[] markEntry = {MARK_PREFIX, Vector.PRESENT};
    private int markCode;
    private @Nullable StringDictionary cachedSource;

    /** For each code of {@code cachedSource}, the code in {@code dictionary} plus 1, or 0 if it is unknown. */
    private int[] cachedCodes = {};

    private @Nullable Map<StringDictionary, int[]> codesByEarlierSource;

    /** Keeps the codes of every live input dictionary. That pays off only if several long-lived ones take turns. */
    void cacheAllSources() {
        codesByEarlierSource = new WeakHashMap<>();
    }

    public StringDictionary getDictionary() {
        return dictionary;
    }

    /** Writes the code of each row to {@code codes}. Each distinct mark has a code of its own. */
    public void internStrings(Vector strings, int rowCount, int[] codes) {
        StringDictionary source = strings.getDictionary();
        if (!source.equals(cachedSource)) {
            switchSource(source);
        }
        cachedCodes = IntArrays.grow(cachedCodes, source.size());
        long[] words = strings.getWords();
        if (!strings.hasMarks() && tryTranslateCodes(words, rowCount, cachedCodes, 0, codes)) {
            return;
        }
        for (int start = 0; start < rowCount; start += PREFETCHED_ROW_COUNT) {
            int end = Math.min(start + PREFETCHED_ROW_COUNT, rowCount);
            if (dictionary.size() >= MIN_PREFETCHED_SIZE && !strings.hasMarks()) {
                prefetchUnknownStrings(source, words, start, end);
            }
            for (int row = start; row < end; row++) {
                byte mark = strings.getMark(row);
                codes[row] = mark == Vector.PRESENT ? internCode(source, (int) words[row]) : internMark(mark);
            }
        }
    }

    /**
     * Writes {@code entries[firstEntry + code] - 1} for each code to {@code ids}, and returns false if one of those
     * entries is 0. Handling that case in another loop keeps this one free of calls and branches.
     */
    public static boolean tryTranslateCodes(long[] codes, int rowCount, int[] entries, int firstEntry, int[] ids) {
        Prefetcher.prefetchTable(entries, entries.length, rowCount);
        int signBits = 0;
        for (int row = 0; row < rowCount; row++) {
            ids[row] = entries[firstEntry + (int) codes[row]] - 1;
            signBits |= ids[row];
        }
        return signBits >= 0;
    }

    public long getRetainedBytes() {
        return dictionary.getRetainedBytes() + getCacheBytes();
    }

    /** Returns the memory that grows with the input dictionary. */
    long getCacheBytes() {
        return (long) cachedCodes.length * Integer.BYTES;
    }

    private void switchSource(StringDictionary source) {
        int[] codes = IntArrays.EMPTY_ARRAY;
        if (codesByEarlierSource != null) {
            codesByEarlierSource.put(cachedSource, cachedCodes);
            codes = codesByEarlierSource.getOrDefault(source, codes);
        }
        cachedSource = source;
        cachedCodes = codes;
    }

    /** Overlaps the cache misses of the lookups of the strings that have no cached code. */
    private void prefetchUnknownStrings(StringDictionary source, long[] sourceCodes, int start, int end) {
        int[] scratch = new int[2 * (end - start)];
        int count = 0;
        for (int row = start; row < end; row++) {
            scratch[count] = (int) sourceCodes[row];
            count += (cachedCodes[(int) sourceCodes[row]] - 1) >>> 31;
        }
        long[] hashes = new long[count];
        long bits = 0;
        for (int i = 0; i < count; i++) {
            hashes[i] = source.getHash(scratch[i]);
            bits += source.getBytes()[source.getOffset(scratch[i])];
        }
        Memory.consumeBits(bits);
        dictionary.prefetchEntries(hashes, count, scratch);
    }

    private int internCode(StringDictionary source, int sourceCode) {
        if (cachedCodes[sourceCode] == 0) {
            cachedCodes[sourceCode] = dictionary.intern(source, sourceCode) + 1;
        }
        return cachedCodes[sourceCode] - 1;
    }

    private int internMark(byte mark) {
        if (markEntry[1] != mark) {
            markEntry[1] = mark;
            markCode = dictionary.intern(markEntry, 0, markEntry.length);
        }
        return markCode;
    }
}

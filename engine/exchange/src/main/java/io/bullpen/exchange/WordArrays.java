package io.bullpen.exchange;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Operations on packed rows, which have one array for each of their words. */
final class WordArrays {
    private WordArrays() {}

    /** Returns {@code arrays}, or a longer copy, whose first {@code wordCount} arrays have room for {@code rowCount} rows. One that grows loses its contents. */
    static long[][] growArrays(long[][] arrays, int wordCount, int rowCount) {
        long[][] grown = arrays.length < wordCount ? Arrays.copyOf(arrays, wordCount) : arrays;
        for (int word = 0; word < wordCount; word++) {
            grown[word] = LongArrays.grow(word < arrays.length ? arrays[word] : LongArrays.EMPTY_ARRAY, rowCount, 0);
        }
        return grown;
    }

    /** Sets each element in {@code [start, end)} of {@code target} to the word that the same element of {@code rows} selects. */
    static void gatherWords(long[] words, int[] rows, int start, int end, long[] target) {
        for (int i = start; i < end; i++) {
            target[i] = words[rows[i]];
        }
    }

    static long countBytes(long[][] arrays) {
        return Arrays.stream(arrays).mapToLong(array -> array.length).sum() * Long.BYTES;
    }
}

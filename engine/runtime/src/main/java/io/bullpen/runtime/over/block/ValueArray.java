package io.bullpen.runtime.over.block;

import io.bullpen.data.Vector;
import io.bullpen.runtime.MaskKernels;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Values in the form that histories store. Unlike a {@link Vector}, it has no marks, so NULLs cost neither memory nor
 * branches: both words of a NULL are {@link #NULL_WORD}. That is -2^127, which no type can hold. An array in which a
 * present value has that low word is wide.
 */
public final class ValueArray {
    public static final long NULL_WORD = Long.MIN_VALUE;

    private long[] words = {};
    private long[] highWords = {};
    private boolean wide;

    /** Returns 1 if {@code word} is {@link #NULL_WORD}, and otherwise 0. */
    public static long getNullBit(long word) {
        return (word & -word) >>> 63;
    }

    /** Returns the high word of a value of an array that is not wide. */
    public static long extendWord(long word) {
        return word == NULL_WORD ? NULL_WORD : word >> 63;
    }

    public boolean isWide() {
        return wide;
    }

    public long[] getWords() {
        return words;
    }

    /** Returns the most significant word of each value, which identifies the NULLs. */
    public long[] getLeadingWords() {
        return wide ? highWords : words;
    }

    /** Returns the low words for the index 0, and the high words for 1. */
    public long[] getLane(int index) {
        return index == 0 ? words : highWords;
    }

    public boolean isNull(int index) {
        return getLeadingWords()[index] == NULL_WORD;
    }

    /** Returns the high word of a value that is not NULL. */
    public long getHighWord(int index) {
        return wide ? highWords[index] : words[index] >> 63;
    }

    /** Discards all values, and makes room for {@code capacity} of them, and for a whole vector from the last. */
    public void reset(int capacity, boolean hasHighWords) {
        wide = hasHighWords;
        words = LongArrays.grow(words, capacity + MaskKernels.LONGS.length(), 0);
        highWords = LongArrays.grow(highWords, wide ? capacity + MaskKernels.LONGS.length() : 0, 0);
    }

    /** Replaces the values by the first {@code count} rows of {@code source}. An error becomes NULL. */
    public void encodeVector(Vector source, int count) {
        long[] sourceWords = source.getWords();
        reset(count, source.isWide() || hasPresentNullWord(source, count));
        System.arraycopy(sourceWords, 0, words, 0, count);
        for (int row = 0; wide && row < count; row++) {
            highWords[row] = source.getHighWord(row);
        }
        if (source.hasMarks()) {
            replaceMarkedWords(source.useMarks(), count, words);
            replaceMarkedWords(source.useMarks(), wide ? count : 0, highWords);
        }
        if (wide) {
            dropRedundantHighWords(count);
        }
    }

    /** Replaces the rows of {@code target} by the first {@code count} values. */
    public void decodeValues(int count, Vector target) {
        target.reset(count);
        System.arraycopy(words, 0, target.getWords(), 0, count);
        for (int row = 0; wide && row < count; row++) {
            if (highWords[row] != NULL_WORD) {
                target.setWide(row, highWords[row], words[row]);
            }
        }
        long[] leadingWords = getLeadingWords();
        if (containsNullWord(leadingWords, count)) {
            byte[] marks = target.useMarks();
            long[] targetWords = target.getWords();
            for (int row = 0; row < count; row++) {
                long nullBit = getNullBit(leadingWords[row]);
                marks[row] = (byte) nullBit;
                // Expressions choose their arithmetic by the magnitude of all words, marked or not.
                targetWords[row] &= nullBit - 1;
            }
        }
    }

    /** Replaces the values by the first {@code count} of {@code rows} of {@code source}. They are wide only if one needs it. */
    public void gatherValues(ValueArray source, int[] rows, int count) {
        reset(count, source.wide);
        gatherWords(source.words, rows, count, words);
        if (wide) {
            gatherWords(source.highWords, rows, count, highWords);
            dropRedundantHighWords(count);
        }
    }

    /** Overwrites {@code count} values with those of {@code source}, which is wide only if this array is. */
    public void copyValues(ValueArray source, int sourceIndex, int index, int count) {
        System.arraycopy(source.words, sourceIndex, words, index, count);
        if (source.wide) {
            System.arraycopy(source.highWords, sourceIndex, highWords, index, count);
        }
        for (int i = index; wide && !source.wide && i < index + count; i++) {
            highWords[i] = extendWord(words[i]);
        }
    }

    public void fillNulls(int count) {
        reset(count, false);
        Arrays.fill(words, 0, count, NULL_WORD);
    }

    private void dropRedundantHighWords(int count) {
        int row = 0;
        while (row < count && highWords[row] == extendWord(words[row])) {
            row++;
        }
        wide = row < count;
    }

    private static boolean hasPresentNullWord(Vector source, int count) {
        long[] sourceWords = source.getWords();
        return containsNullWord(sourceWords, count)
                && IntStream.range(0, count)
                        .anyMatch(row -> sourceWords[row] == NULL_WORD && source.getMark(row) == Vector.PRESENT);
    }

    private static boolean containsNullWord(long[] words, int count) {
        long lowestBits = 0;
        for (int i = 0; i < count; i++) {
            lowestBits |= words[i] & -words[i];
        }
        return lowestBits < 0;
    }

    private static void replaceMarkedWords(byte[] marks, int count, long[] words) {
        for (int row = 0; row < count; row++) {
            long presentMask = (marks[row] - 1L) >> 63;
            words[row] = ((words[row] ^ NULL_WORD) & presentMask) ^ NULL_WORD;
        }
    }

    private static void gatherWords(long[] source, int[] rows, int count, long[] target) {
        for (int i = 0; i < count; i++) {
            target[i] = source[rows[i]];
        }
    }
}

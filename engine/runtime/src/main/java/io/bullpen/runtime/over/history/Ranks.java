package io.bullpen.runtime.over.history;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.runtime.over.block.ValueArray;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * Numbers in a form in which MIN and MAX of any type are the maximum of pairs of signed words. The high word of NULL is
 * {@link #NONE}, which no other has.
 */
public final class Ranks {
    public static final long NONE = Long.MIN_VALUE;

    long[] highWords = {};
    long[] lowWords = {};

    public static boolean exceeds(long high, long low, long otherHigh, long otherLow) {
        return high > otherHigh || (high == otherHigh && low > otherLow);
    }

    public long[] getHighWords() {
        return highWords;
    }

    public long[] getLowWords() {
        return lowWords;
    }

    /** Discards the ranks, and makes room for {@code count}. */
    public void reset(int count) {
        highWords = LongArrays.grow(highWords, count, 0);
        lowWords = LongArrays.grow(lowWords, count, 0);
    }

    /** Replaces the ranks by those of the first {@code count} of {@code values}, for MAX if {@code greatest} and otherwise for MIN. */
    public void encodeValues(ValueArray values, int count, SqlType type, boolean greatest) {
        reset(count);
        long[] words = values.getWords();
        long[] leadingWords = values.getLeadingWords();
        long[] highs = highWords;
        long[] lows = lowWords;
        long inversion = greatest ? 0 : -1;
        long doubleMask = type.kind() == TypeKind.DOUBLE ? Long.MAX_VALUE : 0;
        int highShift = values.isWide() ? 0 : 63;
        for (int row = 0; row < count; row++) {
            long presentMask = ~(leadingWords[row] & -leadingWords[row]) >> 63;
            highs[row] = (((leadingWords[row] >> highShift) ^ inversion ^ NONE) & presentMask) ^ NONE;
            lows[row] = ((words[row] ^ ((words[row] >> 63) & doubleMask) ^ inversion) & presentMask) ^ Long.MIN_VALUE;
        }
    }

    /** Is the inverse of {@link #encodeValues}. */
    public void decodeValues(int count, boolean greatest, Vector target) {
        target.reset(count);
        long[] words = target.getWords();
        long inversion = greatest ? 0 : -1;
        long doubleMask = target.getType().kind() == TypeKind.DOUBLE ? Long.MAX_VALUE : 0;
        long differingBits = 0;
        for (int row = 0; row < count; row++) {
            long word = lowWords[row] ^ Long.MIN_VALUE ^ inversion;
            words[row] = word ^ ((word >> 63) & doubleMask);
            differingBits |= highWords[row] ^ inversion ^ (word >> 63);
        }
        for (int row = 0; differingBits != 0 && row < count; row++) {
            if (highWords[row] == NONE) {
                words[row] = 0;
                target.setMark(row, Vector.NULL);
            } else {
                target.setWide(row, highWords[row] ^ inversion, words[row]);
            }
        }
    }

    /** Writes the rows in {@code [start, end)} that exceed all later ones to {@code rows}, from the last, and returns their count. */
    public int listSuffixMaxima(int start, int end, int[] rows) {
        long high = NONE;
        long low = NONE;
        int count = 0;
        for (int row = end - 1; row >= start; row--) {
            if (exceeds(highWords[row], lowWords[row], high, low)) {
                high = highWords[row];
                low = lowWords[row];
                rows[count++] = row;
            }
        }
        return count;
    }
}

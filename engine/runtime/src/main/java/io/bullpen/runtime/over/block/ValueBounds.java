package io.bullpen.runtime.over.block;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;

/**
 * Bounds of the values of some {@link ValueArray}s, other than NULLs.
 *
 * @param wordBits the most bits in the absolute value of a low word
 * @param highWordBits the same for the high words of wide arrays, or -1 if none is wide
 * @param minExponent at most the binary exponent of every double other than zero
 * @param maxExponent at least the binary exponent of every double
 */
public record ValueBounds(int wordBits, int highWordBits, int minExponent, int maxExponent) {
    public static final ValueBounds EMPTY = new ValueBounds(0, -1, Double.MAX_EXPONENT + 1, Double.MIN_EXPONENT - 1);

    /** Returns the bounds of the first {@code count} of {@code values}, which have {@code type}. */
    public static ValueBounds measureValues(ValueArray values, int count, SqlType type) {
        long[] words = values.getWords();
        int doubleCount = type.kind() == TypeKind.DOUBLE ? count : 0;
        long minMagnitude = Long.MAX_VALUE;
        long maxMagnitude = 0;
        for (int i = 0; i < doubleCount; i++) {
            // Subtracting 1 turns zero, and NULL, whose word is that of -0.0, into the largest magnitude.
            minMagnitude = Math.min(minMagnitude, (words[i] - 1) & Long.MAX_VALUE);
            maxMagnitude = Math.max(maxMagnitude, words[i] & Long.MAX_VALUE);
        }
        return new ValueBounds(
                countMagnitudeBits(words, count),
                values.isWide() ? countMagnitudeBits(values.getLeadingWords(), count) : -1,
                Math.getExponent(Double.longBitsToDouble(minMagnitude)),
                Math.getExponent(Double.longBitsToDouble(maxMagnitude)));
    }

    /** Returns false if no double so far has differed from zero. */
    public boolean hasExponents() {
        return minExponent <= maxExponent;
    }

    public ValueBounds uniteWith(ValueBounds other) {
        return new ValueBounds(
                Math.max(wordBits, other.wordBits),
                Math.max(highWordBits, other.highWordBits),
                Math.min(minExponent, other.minExponent),
                Math.max(maxExponent, other.maxExponent));
    }

    public boolean includes(ValueBounds other) {
        return wordBits >= other.wordBits
                && highWordBits >= other.highWordBits
                && minExponent <= other.minExponent
                && maxExponent >= other.maxExponent;
    }

    private static int countMagnitudeBits(long[] words, int count) {
        long magnitudes = 0;
        for (int i = 0; i < count; i++) {
            long sign = words[i] >>> 63;
            magnitudes |= (words[i] ^ -sign) + sign;
        }
        return Long.SIZE - Long.numberOfLeadingZeros(magnitudes & Long.MAX_VALUE);
    }
}

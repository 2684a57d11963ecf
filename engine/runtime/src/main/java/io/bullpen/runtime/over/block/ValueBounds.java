package io.bullpen.runtime.over.block;

import static io.bullpen.runtime.MaskKernels.LONGS;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Bounds of the values of some {@link ValueArray}s, other than NULLs.
 *
 * @param minWord at most the least low word, and greater than {@code maxWord} if there is none
 * @param highWordBits the most bits in the absolute value of a high word of a wide array, or -1 if none is wide
 * @param minExponent at most the binary exponent of every double other than zero
 * @param maxExponent at least the binary exponent of every double
 */
public record ValueBounds(long minWord, long maxWord, int highWordBits, int minExponent, int maxExponent) {
    public static final ValueBounds EMPTY =
            new ValueBounds(Long.MAX_VALUE, Long.MIN_VALUE, -1, Double.MAX_EXPONENT + 1, Double.MIN_EXPONENT - 1);

    /** Returns the bounds of the first {@code count} of {@code values}, which have {@code type}. */
    public static ValueBounds measureValues(ValueArray values, int count, SqlType type) {
        long[] words = values.getWords();
        long[] magnitudes = type.kind() == TypeKind.DOUBLE
                ? findExtremes(words, count, Long.MAX_VALUE)
                : new long[] {Long.MAX_VALUE, 0};
        long minMagnitude = magnitudes[0];
        long maxMagnitude = Math.max(magnitudes[1], 0);
        long[] extremes = findExtremes(words, count, -1);
        long minPredecessor = extremes[0];
        long maxWord = extremes[1];
        return new ValueBounds(
                maxWord == ValueArray.NULL_WORD ? Long.MAX_VALUE : minPredecessor + 1,
                maxWord,
                values.isWide() ? countMagnitudeBits(values.getLeadingWords(), count) : -1,
                Math.getExponent(Double.longBitsToDouble(minMagnitude)),
                Math.getExponent(Double.longBitsToDouble(maxMagnitude)));
    }

    /** Returns the most bits in the absolute value of a low word. */
    public int getWordBits() {
        return minWord > maxWord ? 0 : Long.SIZE - Long.numberOfLeadingZeros(Math.max(-minWord, maxWord));
    }

    public boolean isWide() {
        return highWordBits >= 0;
    }

    /** Returns the most bits in the absolute value of an integer. */
    public int getMagnitudeBits() {
        return isWide() ? Long.SIZE + highWordBits : getWordBits();
    }

    /** Returns false if no double so far has differed from zero. */
    public boolean hasExponents() {
        return minExponent <= maxExponent;
    }

    public ValueBounds uniteWith(ValueBounds other) {
        return new ValueBounds(
                Math.min(minWord, other.minWord),
                Math.max(maxWord, other.maxWord),
                Math.max(highWordBits, other.highWordBits),
                Math.min(minExponent, other.minExponent),
                Math.max(maxExponent, other.maxExponent));
    }

    public void writeTo(ByteWriter target) {
        for (long field : new long[] {minWord, maxWord, highWordBits, minExponent, maxExponent}) {
            target.writeVarint(field);
        }
    }

    public static ValueBounds readFrom(ByteReader source) {
        return new ValueBounds(
                source.readVarint(),
                source.readVarint(),
                source.readVarintAsInt(),
                source.readVarintAsInt(),
                source.readVarintAsInt());
    }

    /**
     * Returns the least predecessor and the greatest of the first {@code count} of {@code words}, each ANDed with {@code bits}. The
     * predecessor of NULL is the greatest word. So is the magnitude of that of a double that is zero or NULL.
     */
    private static long[] findExtremes(long[] words, int count, long bits) {
        LongVector minimums = LongVector.broadcast(LONGS, Long.MAX_VALUE);
        LongVector maximums = LongVector.broadcast(LONGS, Long.MIN_VALUE);
        int index = 0;
        for (; index < LONGS.loopBound(count); index += LONGS.length()) {
            LongVector loaded = LongVector.fromArray(LONGS, words, index);
            minimums = minimums.min(loaded.sub(1).and(bits));
            maximums = maximums.max(loaded.and(bits));
        }
        long min = minimums.reduceLanes(VectorOperators.MIN);
        long max = maximums.reduceLanes(VectorOperators.MAX);
        for (; index < count; index++) {
            min = Math.min(min, (words[index] - 1) & bits);
            max = Math.max(max, words[index] & bits);
        }
        return new long[] {min, max};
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

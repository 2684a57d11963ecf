package io.bullpen.runtime.over.sum;

import io.bullpen.data.Vector;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.block.ValueBounds;
import org.jspecify.annotations.Nullable;

/**
 * Doubles as fixed-point numbers:
 *
 * <pre>
 * value = upper * 2^upperExponent + lower * 2^lowerExponent
 * </pre>
 *
 * <p>The sum of each part over a frame is exact as a double, so adding the two sums rounds once. For frames of 200 rows,
 * the format holds any doubles that are within a factor of 2^33 of each other.
 */
record DoubleFormat(int countBits, int upperExponent, int lowerExponent, boolean average) implements SumFormat {
    /** Keeps every sum far from overflow and from subnormal numbers. */
    private static final int MAX_EXPONENT = 900;
    /** The format changes, and sums are computed again, only when values have grown by this many bits. */
    private static final int EXPONENT_STEP = 4;
    /** Adding this to a number below 2^51 rounds it to an integer, by which the word of the sum exceeds that of this one. */
    static final double ROUNDING_BIAS = 0x1.8p52;

    private static final int MAX_PART_BITS = 50;

    /** Returns a format for all doubles within {@code bounds}, or null if there is none. */
    static @Nullable DoubleFormat fitExponents(ValueBounds bounds, int countBits, boolean average) {
        int upperBits = Math.min(Double.PRECISION - countBits, MAX_PART_BITS);
        int limitExponent =
                !bounds.hasExponents() ? 0 : Math.ceilDiv(bounds.maxExponent() + 1, EXPONENT_STEP) * EXPONENT_STEP;
        int upperExponent = limitExponent - upperBits;
        int lowerExponent = upperExponent - Math.min(upperBits, SumFormat.countLowerBits(countBits));
        return Math.abs(limitExponent) <= MAX_EXPONENT && bounds.minExponent() - (Double.PRECISION - 1) >= lowerExponent
                ? new DoubleFormat(countBits, upperExponent, lowerExponent, average)
                : null;
    }

    @Override
    public int getDigitCount() {
        return 2;
    }

    @Override
    public void splitValues(ValueArray values, int count, SumDigits target) {
        double upperBias = Math.scalb(ROUNDING_BIAS, upperExponent);
        double lowerBias = Math.scalb(ROUNDING_BIAS, lowerExponent);
        long upperBiasWord = Double.doubleToRawLongBits(upperBias);
        long lowerBiasWord = Double.doubleToRawLongBits(lowerBias);
        long[] words = values.getWords();
        long[] lower = target.reserveLane(0, count);
        long[] upper = target.reserveLane(1, count);
        for (int i = 0; i < count; i++) {
            // The word of a NULL is that of -0.0.
            long word = words[i];
            double value = Double.longBitsToDouble(word);
            double biased = value + upperBias;
            double remainder = value - (biased - upperBias);
            upper[i] = Double.doubleToRawLongBits(biased) - upperBiasWord;
            lower[i] = ((Double.doubleToRawLongBits(remainder + lowerBias) - lowerBiasWord) << countBits)
                    | (ValueArray.getNullBit(word) ^ 1);
        }
    }

    @Override
    public void writeResults(SumDigits sums, int count, Vector target) {
        double upperUnit = Math.scalb(1.0, upperExponent);
        double lowerUnit = Math.scalb(1.0, lowerExponent);
        long[] lower = sums.getLane(0);
        long[] upper = sums.getLane(1);
        long[] words = target.getWords();
        for (int row = 0; row < count; row++) {
            double sum = (double) upper[row] * upperUnit + (double) (lower[row] >> countBits) * lowerUnit;

            words[row] = Double.doubleToRawLongBits(average ? sum / Counts.getCount(lower[row], countBits) : sum);
        }
        Counts.markEmptySums(lower, countBits, count, target);
    }
}

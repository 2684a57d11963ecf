package io.bullpen.runtime.over;

import java.util.Arrays;

/**
 * Represents doubles as two integer digits of one fixed-point format, so that prefix sums can add them exactly:
 *
 * <pre>
 * value = (upper + lower / radix) * unit
 * </pre>
 *
 * <p>The sum of a digit over any frame is exact as a double, so adding the two sums rounds once. The first values fix
 * the unit. For frames of 200 rows, the format then holds every double within a factor of 2^18 of the largest of them.
 */
final class DoubleDigits {

    /** Keeps every sum far from overflow and from subnormal numbers. */
    private static final int MAX_UNIT_EXPONENT = 900;

    private final int maxFrameRows;
    private final int digitBits;
    private final double radix;

    /** Is 0 while every value has been 0. */
    private double unit;

    DoubleDigits(int maxFrameRows) {
        this.maxFrameRows = maxFrameRows;
        digitBits = Double.PRECISION - (Integer.SIZE - Integer.numberOfLeadingZeros(maxFrameRows));
        radix = Math.scalb(1.0, digitBits);
    }

    int getMaxFrameRows() {
        return maxFrameRows;
    }

    /** Writes the digits of the doubles in {@code words}, and returns false if one of them is outside the format. */
    boolean trySplitValues(long[] words, int rowCount, long[] upperDigits, long[] lowerDigits) {
        if (unit == 0) {
            unit = chooseUnit(words, rowCount);
        }
        double inverseUnit = unit == 0 ? 0 : 1 / unit;
        double inverseRadix = 1 / radix;
        for (int row = 0; row < rowCount; row++) {
            double value = Double.longBitsToDouble(words[row]);
            double upper = Math.rint(value * inverseUnit);
            double lower = Math.rint((value * inverseUnit - upper) * radix);
            if (Math.abs(upper) > radix || (upper + lower * inverseRadix) * unit != value) {
                return false;
            }
            upperDigits[row] = (long) upper;
            lowerDigits[row] = (long) lower;
        }
        return true;
    }

    /** Replaces each sum of upper digits in {@code target} by the word of the rounded sum of the values. */
    void combineSums(long[] target, long[] lowerSums, int rowCount) {
        double inverseRadix = 1 / radix;
        for (int row = 0; row < rowCount; row++) {
            target[row] =
                    Double.doubleToRawLongBits(((double) target[row] + (double) lowerSums[row] * inverseRadix) * unit);
        }
    }

    /** Divides the bits that a double does not need equally between larger and smaller values. */
    private double chooseUnit(long[] words, int rowCount) {
        double largest = Arrays.stream(words, 0, rowCount)
                .mapToDouble(word -> Math.abs(Double.longBitsToDouble(word)))
                .max()
                .orElse(0);
        int spareBits = 2 * digitBits - Double.PRECISION;
        int exponent = Math.getExponent(largest) + 1 + spareBits / 2 - digitBits;
        return largest == 0 ? 0 : Math.scalb(1.0, Math.clamp(exponent, -MAX_UNIT_EXPONENT, MAX_UNIT_EXPONENT));
    }
}

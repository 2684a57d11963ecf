package io.bullpen.runtime.over.sum;

import io.bullpen.data.Decimals;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.runtime.Estimates;
import io.bullpen.runtime.expression.MagnitudeBounds;
import io.bullpen.runtime.over.block.EstimateBuffer;
import io.bullpen.runtime.over.block.ValueArray;

/** Integers or unscaled decimals with {@code scale} that fit one digit. */
record WordFormat(int countBits, int scale, boolean average) implements SumFormat {
    /** Outweighs three rounding errors, and so moves a tie away from zero. */
    private static final double TIE_FACTOR = 1 + 0x1p-51;
    /** Below this, {@link #TIE_FACTOR} moves no other quotient to or across a tie. */
    private static final double MAX_DIVIDEND = 0x1p49;
    /** Covers 16 rounding errors. */
    private static final double RELATIVE_ERROR = 0x1p-49;

    @Override
    public int getDigitCount() {
        return 1;
    }

    @Override
    public void splitValues(ValueArray values, int count, Digits target) {
        long[] words = values.getWords();
        long[] digits = target.reserveLane(0, count);
        for (int i = 0; i < count; i++) {
            // The shift turns the word of a NULL into 0.
            digits[i] = (words[i] << countBits) | (ValueArray.getNullBit(words[i]) ^ 1);
        }
    }

    @Override
    public void writeResults(Digits sums, int count, Vector target) {
        long[] digits = sums.getLane(0);
        long[] words = target.getWords();
        for (int row = 0; row < count; row++) {
            words[row] = digits[row] >> countBits;
        }
        CountFormat.markEmptySums(digits, countBits, count, target);
        if (average) {
            divideSums(digits, count, target);
        }
    }

    @Override
    public Estimates estimateResults(Digits sums, int count, SqlType type, EstimateBuffer buffer) {
        long[] digits = sums.getLane(0);
        double[] values = buffer.reserveValues(count);
        for (int row = 0; row < count; row++) {
            values[row] = (double) (digits[row] >> countBits);
        }
        return scaleEstimates(values, digits, count, type);
    }

    /** Turns approximate unscaled sums into estimates of results of {@code type}. {@code lowerDigits} has their counts. */
    Estimates scaleEstimates(double[] values, long[] lowerDigits, int count, SqlType type) {
        double unit = Math.pow(10, -scale);
        long maxDivisor = average ? Long.MAX_VALUE : 1;
        for (int row = 0; row < count; row++) {
            // A sum without values yields 0 / 0, which is NaN.
            values[row] =
                    values[row] * unit / (double) Math.min(SumFormat.getCount(lowerDigits[row], countBits), maxDivisor);
        }
        return new Estimates(values, RELATIVE_ERROR, average ? Math.pow(10, -type.scale()) : 0);
    }

    private void divideSums(long[] digits, int count, Vector target) {
        long[] sums = target.getWords();
        double multiplier = (double) Decimals.getPowerOfTen(target.getType().scale() - scale);
        if (MagnitudeBounds.computeIntegerBound(sums, count) * multiplier < MAX_DIVIDEND) {
            divideAsDoubles(sums, multiplier * TIE_FACTOR, digits, count);
            return;
        }
        for (int row = 0; row < count; row++) {
            Decimals.divide(sums[row] >> 63, sums[row], scale, 0, getDivisor(digits[row]), 0, target, row);
        }
    }

    /** Rounds half up. Processors have vector instructions to divide doubles, but none to divide integers. */
    private void divideAsDoubles(long[] sums, double multiplier, long[] digits, int count) {
        for (int row = 0; row < count; row++) {
            sums[row] = (long) Math.rint((double) sums[row] * multiplier / (double) getDivisor(digits[row]));
        }
    }

    private long getDivisor(long digit) {
        long valueCount = SumFormat.getCount(digit, countBits);
        return valueCount | ((valueCount - 1) >>> 63);
    }
}

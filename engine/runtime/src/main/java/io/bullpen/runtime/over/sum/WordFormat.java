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
    /** Outweighs four rounding errors, and so moves a tie away from zero. */
    private static final double TIE_FACTOR = 1 + 0x1p-50;
    /** Below this, {@link #TIE_FACTOR} moves no other quotient to or across a tie. */
    private static final double MAX_DIVIDEND = 0x1p48;

    @Override
    public int getDigitCount() {
        return 1;
    }

    @Override
    public void splitValues(ValueArray values, int count, SumDigits target) {
        long[] words = values.getWords();
        long[] digits = target.reserveLane(0, count);
        for (int i = 0; i < count; i++) {
            digits[i] = toDigit(words[i]);
        }
    }

    @Override
    public FrameSum joinDigits(long lower, long upper) {
        return new FrameSum(Counts.getCount(lower, countBits), lower >> 63, lower >> countBits);
    }

    @Override
    public long extractDigit(FrameSum sum, int index) {
        return (sum.low() << countBits) | sum.count();
    }

    @Override
    public void writeResults(SumDigits sums, int count, Vector target) {
        long[] digits = sums.getLane(0);
        if (average) {
            writeAverages(digits, count, target);
        } else {
            long[] words = target.getWords();
            for (int row = 0; row < count; row++) {
                words[row] = digits[row] >> countBits;
            }
        }
        Counts.markEmptySums(digits, countBits, count, target);
    }

    @Override
    public Estimates estimateResults(SumDigits sums, int count, SqlType type, EstimateBuffer buffer) {
        long[] digits = sums.getLane(0);
        double unit = Math.pow(10, -scale);
        double[] values = buffer.reserveValues(count);
        long countMask = (1L << countBits) - 1;
        long maxDivisor = average ? countMask : 1;
        for (int row = 0; row < count; row++) {
            // A sum without values is 0 / 0.
            values[row] =
                    (double) (digits[row] >> countBits) * unit / (double) Math.min(digits[row] & countMask, maxDivisor);
        }
        return Counts.describeEstimates(values, type, average);
    }

    /** The shift turns the word of a NULL into 0. */
    private long toDigit(long word) {
        return (word << countBits) | (ValueArray.getNullBit(word) ^ 1);
    }

    private void writeAverages(long[] digits, int count, Vector target) {
        double multiplier = (double) Decimals.getPowerOfTen(target.getType().scale() - scale);
        double sumBound = Math.scalb(MagnitudeBounds.computeIntegerBound(digits, count), -countBits) + 1;
        if (sumBound * multiplier < MAX_DIVIDEND) {
            divideAsDoubles(digits, multiplier * TIE_FACTOR, count, target.getWords());
            return;
        }
        for (int row = 0; row < count; row++) {
            int divisor = Math.max(Counts.getCount(digits[row], countBits), 1);
            Decimals.divide(digits[row] >> 63, digits[row] >> countBits, scale, 0, divisor, 0, target, row);
        }
    }

    /** Rounds half up. The quotient of a sum without values is unspecified. */
    private void divideAsDoubles(long[] digits, double multiplier, int count, long[] quotients) {
        long countMask = (1L << countBits) - 1;
        for (int row = 0; row < count; row++) {
            double quotient = (double) (digits[row] >> countBits) * multiplier / (double) (digits[row] & countMask);
            quotients[row] = Double.doubleToRawLongBits(quotient + DoubleFormat.ROUNDING_BIAS)
                    - Double.doubleToRawLongBits(DoubleFormat.ROUNDING_BIAS);
        }
    }
}

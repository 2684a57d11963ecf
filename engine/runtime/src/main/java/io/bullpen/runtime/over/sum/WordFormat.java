package io.bullpen.runtime.over.sum;

import io.bullpen.data.Decimals;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.runtime.Estimates;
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
            return;
        }
        long[] words = target.getWords();
        for (int row = 0; row < count; row++) {
            words[row] = digits[row] >> countBits;
        }
        Counts.markEmptySums(digits, countBits, count, target);
    }

    @Override
    public Estimates estimateResults(SumDigits sums, int count, SqlType type, EstimateBuffer buffer) {
        double[] values = buffer.reserveValues(Quotients.padCount(count));
        Quotients.estimateWords(
                sums.getLane(0), countBits, Math.pow(10, -scale), average ? Integer.MAX_VALUE : 1, count, values);
        return Counts.describeEstimates(values, type, average);
    }

    /** The shift turns the word of a NULL into 0. */
    private long toDigit(long word) {
        return (word << countBits) | (ValueArray.getNullBit(word) ^ 1);
    }

    private void writeAverages(long[] digits, int count, Vector target) {
        double multiplier = (double) Decimals.getPowerOfTen(target.getType().scale() - scale);
        Quotients.padDigits(digits, count);
        target.ensureCapacity(Quotients.padCount(count));
        long bits = Quotients.roundAverages(digits, countBits, multiplier * TIE_FACTOR, count, target.getWords());
        if ((Math.scalb((double) (bits & Long.MAX_VALUE) + 1, -countBits) + 1) * multiplier >= MAX_DIVIDEND) {
            target.reset(count);
            for (int row = 0; row < count; row++) {
                int divisor = Math.max(Counts.getCount(digits[row], countBits), 1);
                Decimals.divide(digits[row] >> 63, digits[row] >> countBits, scale, 0, divisor, 0, target, row);
            }
        }
        if (bits < 0) {
            Counts.markEmptySums(digits, countBits, count, target);
        }
    }
}

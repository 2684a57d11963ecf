package io.bullpen.runtime.over.sum;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.functions.aggregate.AggregateResults;
import io.bullpen.runtime.Estimates;
import io.bullpen.runtime.over.block.EstimateBuffer;
import io.bullpen.runtime.over.block.ValueArray;
import org.jspecify.annotations.Nullable;

/** Integers or unscaled decimals with {@code scale} that need two digits. For frames of 200 rows, those hold 102 bits. */
record WideFormat(int countBits, int scale, boolean average) implements SumFormat {
    int getMaxMagnitudeBits() {
        return SumFormat.countLowerBits(countBits) + Long.SIZE - 1 - countBits;
    }

    @Override
    public int getDigitCount() {
        return 2;
    }

    @Override
    public void splitValues(ValueArray values, int count, SumDigits target) {
        int lowerBits = SumFormat.countLowerBits(countBits);
        long lowerMask = (1L << lowerBits) - 1;
        long[] words = values.getWords();
        long[] leadingWords = values.getLeadingWords();
        int highShift = values.isWide() ? 0 : 63;
        long[] lower = target.reserveLane(0, count);
        long[] upper = target.reserveLane(1, count);
        for (int i = 0; i < count; i++) {
            lower[i] = ((words[i] & lowerMask) << countBits) | (ValueArray.getNullBit(leadingWords[i]) ^ 1);
        }
        for (int i = 0; i < count; i++) {
            long high = leadingWords[i] >> highShift;
            upper[i] = ((high << (Long.SIZE - lowerBits)) | (words[i] >>> lowerBits)) & -(lower[i] & 1);
        }
    }

    /** The lower digit is negative if values have left a frame whose digits came from {@link #extractDigit}. */
    @Override
    public FrameSum joinDigits(long lower, long upper) {
        int lowerBits = SumFormat.countLowerBits(countBits);
        long lowerSum = lower >> countBits;
        long low = (upper << lowerBits) + lowerSum;
        long carry = Long.compareUnsigned(low, lowerSum) < 0 ? 1 : 0;
        return new FrameSum(
                Counts.getCount(lower, countBits), (upper >> (Long.SIZE - lowerBits)) + (lowerSum >> 63) + carry, low);
    }

    @Override
    public long extractDigit(FrameSum sum, int index) {
        int lowerBits = SumFormat.countLowerBits(countBits);
        return index == 0
                ? ((sum.low() & ((1L << lowerBits) - 1)) << countBits) | sum.count()
                : (sum.high() << (Long.SIZE - lowerBits)) | (sum.low() >>> lowerBits);
    }

    @Override
    public void writeResults(SumDigits sums, int count, Vector target) {
        long[] lower = sums.getLane(0);
        long[] upper = sums.getLane(1);
        for (int row = 0; row < count; row++) {
            FrameSum sum = joinDigits(lower[row], upper[row]);
            AggregateResults.writeIntegerQuotient(
                    0, sum.high(), sum.low(), scale, average ? sum.count() : Math.min(sum.count(), 1), target, row);
        }
    }

    @Override
    public @Nullable Estimates estimateResults(SumDigits sums, int count, SqlType type, EstimateBuffer buffer) {
        int lowerBits = SumFormat.countLowerBits(countBits);
        Quotients.padDigits(sums.getLane(1), count);
        double[] values = buffer.reserveValues(Quotients.padCount(count));
        long upperBits = Quotients.estimateWideWords(
                sums, countBits, lowerBits, Math.pow(10, -scale), average ? Integer.MAX_VALUE : 1, count, values);
        double sumBound = Math.scalb((double) upperBits + 1 + Math.scalb(1.0, countBits), lowerBits);
        if (2 * sumBound
                >= (type.kind() == TypeKind.DECIMAL ? Math.pow(10, type.precision() - type.scale() + scale) : 0x1p63)) {
            return null;
        }
        return Counts.describeEstimates(values, type, average);
    }
}

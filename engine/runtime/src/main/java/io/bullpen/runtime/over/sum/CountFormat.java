package io.bullpen.runtime.over.sum;

import io.bullpen.data.Vector;
import io.bullpen.runtime.over.block.ValueArray;

/** Only counts the values, which may have any type. */
record CountFormat() implements SumFormat {
    @Override
    public int getDigitCount() {
        return 1;
    }

    @Override
    public void splitValues(ValueArray values, int count, SumDigits target) {
        long[] leadingWords = values.getLeadingWords();
        long[] digits = target.reserveLane(0, count);
        for (int i = 0; i < count; i++) {
            digits[i] = 1 - ValueArray.getNullBit(leadingWords[i]);
        }
    }

    @Override
    public void writeResults(SumDigits sums, int count, Vector target) {
        System.arraycopy(sums.getLane(0), 0, target.getWords(), 0, count);
    }

    @Override
    public FrameSum joinDigits(long lower, long upper) {
        return new FrameSum((int) lower, 0, 0);
    }

    @Override
    public long extractDigit(FrameSum sum, int index) {
        return sum.count();
    }
}

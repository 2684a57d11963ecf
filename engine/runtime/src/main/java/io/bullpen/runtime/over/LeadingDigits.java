package io.bullpen.runtime.over;

import io.bullpen.data.Vector;

/**
 * Extends prefix sums to integers whose sum exceeds a word. The low word of a sum is the wrapped sum of the low words. Its
 * high word follows from that and from the sum of the <em>leading digits</em>:
 *
 * <pre>
 * digit = floor(value / 2^(64 - countBits))
 * </pre>
 *
 * <p>The remainders of fewer than 2^countBits values add up to less than 2^64, so they carry at most once.
 */
final class LeadingDigits {
    private final int maxFrameRows;
    private final int countBits;

    LeadingDigits(int maxFrameRows) {
        this.maxFrameRows = maxFrameRows;
        countBits = Integer.SIZE - Integer.numberOfLeadingZeros(maxFrameRows);
    }

    int getMaxFrameRows() {
        return maxFrameRows;
    }

    long computeDigit(long word) {
        return word >> (Long.SIZE - countBits);
    }

    /** Writes the digit of each row, or 0 for a marked one. Returns false if a sum of such digits could overflow. */
    boolean tryComputeDigits(Vector values, int rowCount, long[] digits) {
        long magnitudes = 0;
        for (int row = 0; row < rowCount; row++) {
            long presentMask = (values.getMark(row) - 1L) >> 63;
            long high = values.getHighWord(row);
            magnitudes |= (high ^ (high >> 63)) & presentMask;
            digits[row] = ((high << countBits) | (values.getWords()[row] >>> (Long.SIZE - countBits))) & presentMask;
        }
        return magnitudes >>> (Long.SIZE - 1 - 2 * countBits) == 0;
    }

    long computeHighWord(long digitSum, long lowWord) {
        long carry = Long.compareUnsigned(lowWord, digitSum << (Long.SIZE - countBits)) < 0 ? 1 : 0;
        return (digitSum >> countBits) + carry;
    }
}

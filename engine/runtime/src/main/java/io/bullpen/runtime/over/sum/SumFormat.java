package io.bullpen.runtime.over.sum;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.runtime.Estimates;
import io.bullpen.runtime.over.block.EstimateBuffer;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.block.ValueBounds;
import org.jspecify.annotations.Nullable;

/**
 * Represents each value as one or two digits that can be added over a frame without a carry or an overflow. The lowest
 * bits count the values that are not NULL, so one addition per digit maintains COUNT, SUM and AVG. A NULL is all zeros.
 *
 * <pre>
 * digit 1: | upper part of the value |    digit 0: | lower part of the value | 1: countBits bits |
 * </pre>
 */
public sealed interface SumFormat permits CountFormat, WordFormat, WideFormat, DoubleFormat {
    /** Short frames count in this many bits if that takes no further digit, so that they share their digits in a {@link DigitCache}. */
    int COMMON_COUNT_BITS = 9;
    /** Returns the cheapest format for {@code maxFrameSize} values within {@code bounds}, or null if none can hold them. */
    static @Nullable SumFormat chooseFormat(
            AggregateFunction function, SqlType type, ValueBounds bounds, int maxFrameSize) {
        if (function == AggregateFunction.COUNT) {
            return new CountFormat();
        }
        boolean average = function == AggregateFunction.AVG;
        int countBits = Integer.SIZE - Integer.numberOfLeadingZeros(maxFrameSize);
        SumFormat least = fitValues(type, bounds, countBits, average);
        SumFormat common = fitValues(type, bounds, Math.max(countBits, COMMON_COUNT_BITS), average);
        return least != null && common != null && least.getDigitCount() == common.getDigitCount() ? common : least;
    }

    private static @Nullable SumFormat fitValues(SqlType type, ValueBounds bounds, int countBits, boolean average) {
        if (type.kind() == TypeKind.DOUBLE) {
            return bounds.isWide() ? null : DoubleFormat.fitExponents(bounds, countBits, average);
        }
        int scale = type.scale();
        if (bounds.getMagnitudeBits() <= countLowerBits(countBits)) {
            return new WordFormat(countBits, scale, average);
        }
        WideFormat wide = new WideFormat(countBits, scale, average);
        return bounds.getMagnitudeBits() <= wide.getMaxMagnitudeBits() ? wide : null;
    }

    /** Returns the bits that digit 0 has for a value, beside its sign, its count and the growth of its sum. */
    static int countLowerBits(int countBits) {
        return Long.SIZE - 1 - 2 * countBits;
    }

    int getDigitCount();

    /** Replaces the numbers of {@code target} by the first {@code count} of {@code values}. */
    void splitValues(ValueArray values, int count, SumDigits target);

    /** Returns the sum with the digits {@code lower} and {@code upper}, which must be one of integers. */
    default FrameSum joinDigits(long lower, long upper) {
        throw new UnsupportedOperationException(this + " holds no integers");
    }

    /** Returns the digit of {@code sum} at {@code index}. It is the inverse of {@link #joinDigits}. */
    default long extractDigit(FrameSum sum, int index) {
        throw new UnsupportedOperationException(this + " holds no integers");
    }

    /** Writes the exact result of each of the first {@code count} of {@code sums} to {@code target}, which is empty. */
    void writeResults(SumDigits sums, int count, Vector target);

    /** Approximates the results of {@link #writeResults} for {@code type}. Returns null if that saves no time or is unsafe. */
    default @Nullable Estimates estimateResults(SumDigits sums, int count, SqlType type, EstimateBuffer buffer) {
        return null;
    }
}

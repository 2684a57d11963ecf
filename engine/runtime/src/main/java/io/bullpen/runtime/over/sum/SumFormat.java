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
    /** Returns the cheapest format for {@code maxFrameSize} values within {@code bounds}, or null if none can hold them. */
    static @Nullable SumFormat chooseFormat(
            AggregateFunction function, SqlType type, ValueBounds bounds, int maxFrameSize) {
        if (function == AggregateFunction.COUNT) {
            return new CountFormat();
        }
        boolean average = function == AggregateFunction.AVG;
        int countBits = Integer.SIZE - Integer.numberOfLeadingZeros(maxFrameSize);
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

    /** Replaces the numbers of {@code target} by {@code added} minus {@code removed}. It may overwrite {@code scratch}. */
    default void splitDifferences(
            ValueArray added, ValueArray removed, int count, SumDigits target, SumDigits scratch) {
        splitValues(added, count, target);
        splitValues(removed, count, scratch);
        for (int digit = 0; digit < getDigitCount(); digit++) {
            long[] differences = target.getLane(digit);
            long[] subtrahends = scratch.getLane(digit);
            for (int i = 0; i < count; i++) {
                differences[i] -= subtrahends[i];
            }
        }
    }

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

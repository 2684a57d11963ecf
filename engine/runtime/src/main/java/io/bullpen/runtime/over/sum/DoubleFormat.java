package io.bullpen.runtime.over.sum;

import static io.bullpen.runtime.MaskKernels.LONGS;

import io.bullpen.data.Vector;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.block.ValueBounds;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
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
        LongVector upperBiasWords =
                LongVector.broadcast(LONGS, Double.doubleToRawLongBits(Math.scalb(Quotients.BIAS, upperExponent)));
        LongVector lowerBiasWords =
                LongVector.broadcast(LONGS, Double.doubleToRawLongBits(Math.scalb(Quotients.BIAS, lowerExponent)));
        DoubleVector upperBiases = upperBiasWords.viewAsFloatingLanes();
        DoubleVector lowerBiases = lowerBiasWords.viewAsFloatingLanes();
        int shift = countBits;
        long[] words = values.getWords();
        long[] lower = target.reserveLane(0, count);
        long[] upper = target.reserveLane(1, count);
        for (int i = 0; i < count; i += LONGS.length()) {
            // The word of a NULL is that of -0.0.
            LongVector loaded = LongVector.fromArray(LONGS, words, i);
            DoubleVector biased = loaded.viewAsFloatingLanes().add(upperBiases);
            DoubleVector remainders = loaded.viewAsFloatingLanes().sub(biased.sub(upperBiases));
            biased.viewAsIntegralLanes().sub(upperBiasWords).intoArray(upper, i);
            remainders
                    .add(lowerBiases)
                    .viewAsIntegralLanes()
                    .sub(lowerBiasWords)
                    .lanewise(VectorOperators.LSHL, shift)
                    .or(loaded.and(loaded.neg()).not().lanewise(VectorOperators.LSHR, 63))
                    .intoArray(lower, i);
        }
    }

    @Override
    public void writeResults(SumDigits sums, int count, Vector target) {
        Quotients.padDigits(sums.getLane(0), count);
        target.ensureCapacity(Quotients.padCount(count));
        double upperUnit = Math.scalb(1.0, upperExponent);
        double lowerUnit = Math.scalb(1.0, lowerExponent);
        if (Quotients.joinDoubles(sums, countBits, upperUnit, lowerUnit, average, count, target.getWords())) {
            Counts.markEmptySums(sums.getLane(0), countBits, count, target);
        }
    }
}

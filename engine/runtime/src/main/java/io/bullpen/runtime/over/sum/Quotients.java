package io.bullpen.runtime.over.sum;

import static io.bullpen.runtime.MaskKernels.LONGS;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Vector loops from the digits of sums to their results. They read and write whole vectors, for which all arrays must have room.
 * Only AVX-512 converts between longs and doubles, so integers become the mantissa of {@link #BIAS} instead.
 */
final class Quotients {
    /** Adding this to a number below 2^51 rounds it to an integer, by which the word of the sum exceeds that of this one. */
    static final double BIAS = 0x1.8p52;

    private static final long BIAS_WORD = Double.doubleToRawLongBits(BIAS);
    private static final VectorSpecies<Double> DOUBLES = LONGS.withLanes(double.class);
    private static final long HIGH_BIAS_WORD = Double.doubleToRawLongBits(0x1p84 + 0x1p63);
    private static final long LOW_BIAS_WORD = Double.doubleToRawLongBits(0x1p52);
    private static final double BIAS_OF_HALVES = 0x1p84 + 0x1p63 + 0x1p52;

    private Quotients() {}

    /** Returns {@code count} rounded up to whole vectors. */
    static int padCount(int count) {
        return LONGS.loopBound(count + LONGS.length() - 1);
    }

    /** Repeats the last of {@code count} digits to the end of its vector, so that the result of a loop describes only those. */
    static void padDigits(long[] digits, int count) {
        if (count > 0) {
            Arrays.fill(digits, count, padCount(count), digits[count - 1]);
        }
    }

    /**
     * Writes each sum of one digit times {@code multiplier} divided by its count, rounded to the nearest integer. That requires a
     * product below 2^51. Returns the OR of the magnitudes of the digits, which is negative if a count is 0.
     */
    static long roundAverages(long[] digits, int countBits, double multiplier, int count, long[] quotients) {
        LongVector countMask = LongVector.broadcast(LONGS, (1L << countBits) - 1);
        DoubleVector multipliers = DoubleVector.broadcast(DOUBLES, multiplier);
        LongVector bits = LongVector.zero(LONGS);
        for (int row = 0; row < count; row += LONGS.length()) {
            LongVector words = LongVector.fromArray(LONGS, digits, row);
            LongVector counts = words.and(countMask);
            bits = bits.or(words.lanewise(VectorOperators.XOR, words.lanewise(VectorOperators.ASHR, 63)))
                    .or(counts.sub(1).and(Long.MIN_VALUE));
            words.lanewise(VectorOperators.ASHR, countBits)
                    .add(BIAS_WORD)
                    .viewAsFloatingLanes()
                    .sub(BIAS)
                    .mul(multipliers)
                    .div(counts.add(BIAS_WORD).viewAsFloatingLanes().sub(BIAS))
                    .add(BIAS)
                    .viewAsIntegralLanes()
                    .sub(BIAS_WORD)
                    .intoArray(quotients, row);
        }
        return bits.reduceLanes(VectorOperators.OR);
    }

    /** Writes each sum of one digit times {@code unit}, divided by the lesser of its count and {@code maxDivisor}. 0 / 0 is NaN. */
    static void estimateWords(long[] digits, int countBits, double unit, long maxDivisor, int count, double[] values) {
        LongVector countMask = LongVector.broadcast(LONGS, (1L << countBits) - 1);
        DoubleVector units = DoubleVector.broadcast(DOUBLES, unit);
        DoubleVector maxDivisors = DoubleVector.broadcast(DOUBLES, (double) maxDivisor);
        for (int row = 0; row < count; row += LONGS.length()) {
            LongVector words = LongVector.fromArray(LONGS, digits, row);
            LongVector sums = words.lanewise(VectorOperators.ASHR, countBits);
            DoubleVector counts =
                    words.and(countMask).add(BIAS_WORD).viewAsFloatingLanes().sub(BIAS);
            sums.lanewise(VectorOperators.LSHR, Integer.SIZE)
                    .lanewise(VectorOperators.XOR, HIGH_BIAS_WORD)
                    .viewAsFloatingLanes()
                    .sub(BIAS_OF_HALVES)
                    .add(sums.and(0xFFFF_FFFFL).or(LOW_BIAS_WORD).viewAsFloatingLanes())
                    .mul(units)
                    .div(maxDivisors.blend(counts, counts.lt(maxDivisors)))
                    .intoArray(values, row);
        }
    }

    /**
     * Is {@link #estimateWords} for sums of two digits, of which the lower one has {@code lowerBits} bits of each value. Returns the OR
     * of the magnitudes of the upper digits.
     */
    static long estimateWideWords(
            SumDigits sums, int countBits, int lowerBits, double unit, long maxDivisor, int count, double[] values) {
        long[] lower = sums.getLane(0);
        long[] upper = sums.getLane(1);
        LongVector countMask = LongVector.broadcast(LONGS, (1L << countBits) - 1);
        LongVector halves = LongVector.broadcast(LONGS, 1L << (lowerBits - 1));
        DoubleVector radixes = DoubleVector.broadcast(DOUBLES, Math.scalb(1.0, lowerBits));
        DoubleVector units = DoubleVector.broadcast(DOUBLES, unit);
        DoubleVector maxDivisors = DoubleVector.broadcast(DOUBLES, (double) maxDivisor);
        LongVector bits = LongVector.zero(LONGS);
        for (int row = 0; row < count; row += LONGS.length()) {
            LongVector lowerWords = LongVector.fromArray(LONGS, lower, row);
            LongVector upperWords = LongVector.fromArray(LONGS, upper, row);
            bits = bits.or(upperWords.lanewise(VectorOperators.XOR, upperWords.lanewise(VectorOperators.ASHR, 63)));
            // Rounding the carry keeps the two terms from cancelling each other.
            LongVector lowerSums = lowerWords.lanewise(VectorOperators.ASHR, countBits);
            LongVector carries = lowerSums.add(halves).lanewise(VectorOperators.ASHR, lowerBits);
            LongVector highs = upperWords.add(carries);
            LongVector lows = lowerSums.sub(carries.lanewise(VectorOperators.LSHL, lowerBits));
            DoubleVector counts = lowerWords
                    .and(countMask)
                    .add(BIAS_WORD)
                    .viewAsFloatingLanes()
                    .sub(BIAS);
            DoubleVector lowTerms = lows.lanewise(VectorOperators.LSHR, Integer.SIZE)
                    .lanewise(VectorOperators.XOR, HIGH_BIAS_WORD)
                    .viewAsFloatingLanes()
                    .sub(BIAS_OF_HALVES)
                    .add(lows.and(0xFFFF_FFFFL).or(LOW_BIAS_WORD).viewAsFloatingLanes());
            highs.lanewise(VectorOperators.LSHR, Integer.SIZE)
                    .lanewise(VectorOperators.XOR, HIGH_BIAS_WORD)
                    .viewAsFloatingLanes()
                    .sub(BIAS_OF_HALVES)
                    .add(highs.and(0xFFFF_FFFFL).or(LOW_BIAS_WORD).viewAsFloatingLanes())
                    .mul(radixes)
                    .add(lowTerms)
                    .mul(units)
                    .div(maxDivisors.blend(counts, counts.lt(maxDivisors)))
                    .intoArray(values, row);
        }
        return bits.reduceLanes(VectorOperators.OR);
    }

    /**
     * Writes the word of the sum of two fixed-point parts, each of at most 2^53 units, divided by its count if {@code average}. Returns
     * true if a count is 0.
     */
    static boolean joinDoubles(
            SumDigits sums,
            int countBits,
            double upperUnit,
            double lowerUnit,
            boolean average,
            int count,
            long[] words) {
        long[] lower = sums.getLane(0);
        long[] upper = sums.getLane(1);
        LongVector countMask = LongVector.broadcast(LONGS, (1L << countBits) - 1);
        DoubleVector upperUnits = DoubleVector.broadcast(DOUBLES, upperUnit);
        DoubleVector lowerUnits = DoubleVector.broadcast(DOUBLES, lowerUnit);
        LongVector signBits = LongVector.zero(LONGS);
        for (int row = 0; row < count; row += LONGS.length()) {
            LongVector lowerWords = LongVector.fromArray(LONGS, lower, row);
            LongVector highs = LongVector.fromArray(LONGS, upper, row);
            LongVector lows = lowerWords.lanewise(VectorOperators.ASHR, countBits);
            LongVector counts = lowerWords.and(countMask);
            signBits = signBits.or(counts.sub(1));
            DoubleVector lowTerms = lows.lanewise(VectorOperators.LSHR, Integer.SIZE)
                    .lanewise(VectorOperators.XOR, HIGH_BIAS_WORD)
                    .viewAsFloatingLanes()
                    .sub(BIAS_OF_HALVES)
                    .add(lows.and(0xFFFF_FFFFL).or(LOW_BIAS_WORD).viewAsFloatingLanes())
                    .mul(lowerUnits);
            DoubleVector totals = highs.lanewise(VectorOperators.LSHR, Integer.SIZE)
                    .lanewise(VectorOperators.XOR, HIGH_BIAS_WORD)
                    .viewAsFloatingLanes()
                    .sub(BIAS_OF_HALVES)
                    .add(highs.and(0xFFFF_FFFFL).or(LOW_BIAS_WORD).viewAsFloatingLanes())
                    .mul(upperUnits)
                    .add(lowTerms);
            if (average) {
                totals.div(counts.add(BIAS_WORD).viewAsFloatingLanes().sub(BIAS))
                        .viewAsIntegralLanes()
                        .intoArray(words, row);
            } else {
                totals.viewAsIntegralLanes().intoArray(words, row);
            }
        }
        return signBits.reduceLanes(VectorOperators.OR) < 0;
    }
}

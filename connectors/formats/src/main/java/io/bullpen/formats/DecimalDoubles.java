package io.bullpen.formats;

import java.math.BigInteger;
import java.util.stream.IntStream;

/**
 * Rounds {@code significand / 10^scale} to the nearest double with one multiplication. Libraries offer that only for text, which the
 * caller has already parsed.
 */
final class DecimalDoubles {
    static final int MAX_SCALE = 27;

    /** The bits of a product's high word below the 53 of a double, if its top bit is set. */
    private static final int DISCARDED_BITS = Long.SIZE - Double.PRECISION;

    /** By scale, the exponent e for which {@code 2^e / 10^scale} has 64 bits before the point. */
    private static final int[] EXPONENTS = IntStream.rangeClosed(0, MAX_SCALE)
            .map(scale -> Long.SIZE
                    - 1
                    + BigInteger.TEN.pow(scale).subtract(BigInteger.ONE).bitLength())
            .toArray();

    /** Those quotients, rounded down. */
    private static final long[] RECIPROCALS = IntStream.rangeClosed(0, MAX_SCALE)
            .mapToLong(scale -> BigInteger.ONE
                    .shiftLeft(EXPONENTS[scale])
                    .divide(BigInteger.TEN.pow(scale))
                    .longValue())
            .toArray();

    private DecimalDoubles() {}

    /** Takes a positive {@code significand}. Returns NaN for the one quotient in 500 that is too close to the middle of two doubles. */
    static double tryDivide(long significand, int scale) {
        int shift = Long.numberOfLeadingZeros(significand);
        // Both factors are at least 2^63, and the exact product is in [high, high + 2) times 2^64.
        long high = Math.unsignedMultiplyHigh(significand << shift, RECIPROCALS[scale]);
        int discardedBits = DISCARDED_BITS - Long.numberOfLeadingZeros(high);
        long half = 1L << (discardedBits - 1);
        long remainder = high & (2 * half - 1);
        if (remainder == half || remainder == half - 1) {
            return Double.NaN;
        }
        long rounded = ((high >>> (discardedBits - 1)) + 1) >>> 1;
        long exponent = (long) Long.SIZE + discardedBits - shift - EXPONENTS[scale] + Double.MAX_EXPONENT;
        return (double) rounded * Double.longBitsToDouble(exponent << (Double.PRECISION - 1));
    }
}

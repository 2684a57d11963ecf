package io.bullpen.data;

import java.math.BigInteger;

/**
 * Divides 128-bit numbers by one power of ten that fits a word, with two multiplications in place of each division. The method is that of
 * Möller and Granlund for invariant divisors.
 */
final class PowerDivisor {
    private final long half;
    private final int shift;

    /** The divisor with its highest bit set. */
    private final long normalized;

    /** (2^128 - 1) / {@link #normalized}, without its bit 64. */
    private final long reciprocal;

    /** {@code power} is from 10 to 10^18. */
    PowerDivisor(long power) {
        half = power / 2;
        shift = Long.numberOfLeadingZeros(power);
        normalized = power << shift;
        reciprocal = BigInteger.ONE
                .shiftLeft(2 * Long.SIZE)
                .subtract(BigInteger.ONE)
                .divide(BigInteger.valueOf(power).shiftLeft(shift))
                .longValue();
    }

    /** Stores the quotient of a signed number, rounded half away from zero, or an overflow mark. */
    void storeQuotient(long high, long low, Vector target, int row) {
        long magnitudeLow = Int128.getMagnitudeLow(high, low);
        long dividendHigh = Int128.addHigh(Int128.getMagnitudeHigh(high, low), magnitudeLow, 0, half);
        long dividendLow = magnitudeLow + half;
        long top = dividendHigh >>> -shift;
        long middle = (dividendHigh << shift) | (dividendLow >>> -shift);
        long quotientHigh = top == 0 && Long.compareUnsigned(middle, normalized) < 0 ? 0 : divideWords(top, middle);
        long quotientLow = divideWords(middle - quotientHigh * normalized, dividendLow << shift);
        if (high < 0) {
            Decimals.storeChecked(Int128.subtractHigh(0, 0, quotientHigh, quotientLow), -quotientLow, target, row);
        } else {
            Decimals.storeChecked(quotientHigh, quotientLow, target, row);
        }
    }

    /** Divides two unsigned words by {@link #normalized}, which exceeds {@code high}. The first correction is unpredictable. */
    private long divideWords(long high, long low) {
        long productLow = reciprocal * high;
        long fraction = productLow + low;
        long quotient = Int128.addHigh(Math.unsignedMultiplyHigh(reciprocal, high), productLow, high, low) + 1;
        long remainder = low - quotient * normalized;
        long excess = ((~fraction & remainder) | ((~fraction | remainder) & (fraction - remainder))) >> 63;
        quotient += excess;
        remainder += normalized & excess;
        return Long.compareUnsigned(remainder, normalized) >= 0 ? quotient + 1 : quotient;
    }
}

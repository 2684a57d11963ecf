package io.bullpen.data;

/** Arithmetic on 128-bit integers that are passed as a high and a low word, so that nothing is allocated. */
public final class Int128 {
    private static final long LOW_HALF = 0xFFFF_FFFFL;

    private Int128() {}

    public static long addHigh(long leftHigh, long leftLow, long rightHigh, long rightLow) {
        return leftHigh + rightHigh + (Long.compareUnsigned(leftLow + rightLow, leftLow) < 0 ? 1 : 0);
    }

    static long subtractHigh(long leftHigh, long leftLow, long rightHigh, long rightLow) {
        return leftHigh - rightHigh - (Long.compareUnsigned(leftLow, rightLow) < 0 ? 1 : 0);
    }

    /** Returns the high word of the product modulo 2^128. */
    static long multiplyHigh(long leftHigh, long leftLow, long rightHigh, long rightLow) {
        return Math.unsignedMultiplyHigh(leftLow, rightLow) + leftHigh * rightLow + leftLow * rightHigh;
    }

    static long getMagnitudeHigh(long high, long low) {
        return high < 0 ? subtractHigh(0, 0, high, low) : high;
    }

    static long getMagnitudeLow(long high, long low) {
        return high < 0 ? -low : low;
    }

    /** Returns the number of bits in the magnitude. */
    static int countBits(long high, long low) {
        long magnitudeHigh = getMagnitudeHigh(high, low);
        return magnitudeHigh == 0
                ? Long.SIZE - Long.numberOfLeadingZeros(getMagnitudeLow(high, low))
                : 2 * Long.SIZE - Long.numberOfLeadingZeros(magnitudeHigh);
    }

    static int compareSigned(long leftHigh, long leftLow, long rightHigh, long rightLow) {
        return leftHigh == rightHigh ? Long.compareUnsigned(leftLow, rightLow) : Long.compare(leftHigh, rightHigh);
    }

    static boolean isBelowUnsigned(long leftHigh, long leftLow, long rightHigh, long rightLow) {
        return compareSigned(leftHigh ^ Long.MIN_VALUE, leftLow, rightHigh ^ Long.MIN_VALUE, rightLow) < 0;
    }

    /** Returns the high word of the unsigned quotient. */
    static long divideHigh(long high, long divisorHigh, long divisorLow) {
        return high == 0 || divisorHigh != 0 ? 0 : Long.divideUnsigned(high, divisorLow);
    }

    /** Returns the low word of the unsigned quotient. */
    static long divideLow(long high, long low, long divisorHigh, long divisorLow) {
        if (divisorHigh == 0) {
            return high == 0
                    ? Long.divideUnsigned(low, divisorLow)
                    : divideByWord(Long.remainderUnsigned(high, divisorLow), low, divisorLow);
        }
        // The top 64 bits of the divisor give an estimate that is exact or 1 too large.
        int shift = Long.numberOfLeadingZeros(divisorHigh);
        long estimate = divideByWord(high >>> 1, (high << 63) | (low >>> 1), shiftHigh(divisorHigh, divisorLow, shift));
        estimate >>>= 63 - shift;
        long quotient = estimate == 0 ? 0 : estimate - 1;
        long productLow = quotient * divisorLow;
        long remainderHigh = subtractHigh(high, low, multiplyHigh(0, quotient, divisorHigh, divisorLow), productLow);
        return isBelowUnsigned(remainderHigh, low - productLow, divisorHigh, divisorLow) ? quotient : quotient + 1;
    }

    /** Performs unsigned long division in base 2^32. Requires that {@code high} is below {@code divisor}. */
    private static long divideByWord(long high, long low, long divisor) {
        if (divisor == (int) divisor && divisor > 0) {
            long upperPart = (high << 32) | (low >>> 32);
            long upperDigit = upperPart / divisor;
            return (upperDigit << 32) + (((upperPart - upperDigit * divisor) << 32) | (low & LOW_HALF)) / divisor;
        }
        int shift = Long.numberOfLeadingZeros(divisor);
        long normalized = divisor << shift;
        long leading = shiftHigh(high, low, shift);
        long trailing = low << shift;
        long firstDigit = divideDigit(leading, trailing >>> 32, normalized);
        long remainder = (leading << 32) + (trailing >>> 32) - firstDigit * normalized;
        return (firstDigit << 32) + divideDigit(remainder, trailing & LOW_HALF, normalized);
    }

    private static long divideDigit(long leading, long nextDigit, long divisor) {
        long divisorTop = divisor >>> 32;
        long digit = Long.divideUnsigned(leading, divisorTop);
        long remainder = leading - digit * divisorTop;
        while (remainder <= LOW_HALF
                && (digit > LOW_HALF
                        || Long.compareUnsigned(digit * (divisor & LOW_HALF), (remainder << 32) + nextDigit) > 0)) {
            digit--;
            remainder += divisorTop;
        }
        return digit;
    }

    /** Returns the high word after a left shift by 0 to 63 bits. */
    private static long shiftHigh(long high, long low, int shift) {
        return (high << shift) | (low >>> 1 >>> (63 - shift));
    }
}

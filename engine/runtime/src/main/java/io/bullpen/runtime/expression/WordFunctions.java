package io.bullpen.runtime.expression;

import io.bullpen.data.VectorRows;

/**
 * The functions that generated loops call, one for each {@link WordOperation}. None detects overflow. Most have no
 * branch, so that the JIT compiler can vectorize the loops. A condition is 0 or 1.
 */
final class WordFunctions {
    private WordFunctions() {}

    static long add(long left, long right) {
        return left + right;
    }

    static long subtract(long left, long right) {
        return left - right;
    }

    static long getDistance(long left, long right) {
        return Math.abs(left - right);
    }

    static long multiply(long left, long right) {
        return left * right;
    }

    static long divide(long dividend, long divisor) {
        return dividend / divisor;
    }

    static long getRemainder(long dividend, long divisor) {
        return dividend % divisor;
    }

    /** Returns a number whose quotient by {@code powerOfTen}, rounded down, is that of {@code value} rounded half up. */
    static long addRoundingBias(long value, long powerOfTen) {
        return value + (powerOfTen >> 1) - (value >>> 63);
    }

    static long divideRoundingDown(long dividend, long positiveDivisor) {
        long sign = dividend >> 63;
        return ((dividend ^ sign) / positiveDivisor) ^ sign;
    }

    static long isEqual(long left, long right) {
        long difference = left ^ right;
        return ((difference - 1) & ~difference) >>> 63;
    }

    static long isLess(long left, long right) {
        // The second term corrects the sign if the subtraction overflows.
        long difference = left - right;
        return (difference ^ ((left ^ right) & (difference ^ left))) >>> 63;
    }

    static long and(long left, long right) {
        return left & right;
    }

    static long or(long left, long right) {
        return left | right;
    }

    static long xor(long left, long right) {
        return left ^ right;
    }

    static long keepIf(long word, long condition) {
        return word & -condition;
    }

    static long addDoubles(long left, long right) {
        return VectorRows.toWord(Double.longBitsToDouble(left) + Double.longBitsToDouble(right));
    }

    static long subtractDoubles(long left, long right) {
        return VectorRows.toWord(Double.longBitsToDouble(left) - Double.longBitsToDouble(right));
    }

    static long getDistanceOfDoubles(long left, long right) {
        return subtractDoubles(left, right) & Long.MAX_VALUE;
    }

    static long multiplyDoubles(long left, long right) {
        return VectorRows.toWord(Double.longBitsToDouble(left) * Double.longBitsToDouble(right));
    }

    /** Doubles are finite and never -0.0, so their difference is negative exactly if {@code left} is less. */
    static long isLessDouble(long left, long right) {
        return Double.doubleToRawLongBits(Double.longBitsToDouble(left) - Double.longBitsToDouble(right)) >>> 63;
    }

    /** Rounds once, provided that {@code unscaled} has at most 53 bits or {@code powerOfTen} is 1. */
    static long convertToDouble(long unscaled, long powerOfTen) {
        return VectorRows.toWord((double) unscaled / (double) powerOfTen);
    }
}

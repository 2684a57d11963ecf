package io.bullpen.data;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Exact decimal arithmetic. An operand is the high word, the low word and the scale of a 128-bit two's-complement
 * value; an integer {@code x} is {@code (x >> 63, x, 0)}. A result is rounded half up to the scale of the target
 * vector, whose type is DECIMAL, BIGINT or INT, and becomes an overflow mark if it is outside that type.
 *
 * <p>Nothing is allocated unless an intermediate value exceeds 38 digits.
 */
public final class Decimals {
    /** The largest exponent whose power of ten fits a word. */
    public static final int MAX_WORD_DIGITS = 18;

    private static final int MAX_DIGITS = SqlType.MAX_DECIMAL_PRECISION;
    private static final long MAX_EXACT_DOUBLE = 1L << 53;
    private static final long[] POWER_HIGH_WORDS = new long[MAX_DIGITS + 1];
    private static final long[] POWER_LOW_WORDS = new long[MAX_DIGITS + 1];

    private static final double[] DOUBLE_POWERS = new double[MAX_DIGITS + 1];

    static {
        for (int exponent = 0; exponent <= MAX_DIGITS; exponent++) {
            BigInteger power = BigInteger.TEN.pow(exponent);
            POWER_HIGH_WORDS[exponent] = power.shiftRight(Long.SIZE).longValue();
            POWER_LOW_WORDS[exponent] = power.longValue();
            DOUBLE_POWERS[exponent] = power.doubleValue();
        }
    }

    /** Divides by 10 to the power of the index plus 1. */
    private static final PowerDivisor[] POWER_DIVISORS = IntStream.rangeClosed(1, MAX_WORD_DIGITS)
            .mapToObj(digits -> new PowerDivisor(Math.powExact(10L, digits)))
            .toArray(PowerDivisor[]::new);

    private Decimals() {}

    /** Returns 10^{@code exponent} for an exponent of 0 to {@link #MAX_WORD_DIGITS}. */
    public static long getPowerOfTen(int exponent) {
        return POWER_LOW_WORDS[Objects.checkIndex(exponent, MAX_WORD_DIGITS + 1)];
    }

    /** Returns the double that is nearest to 10^{@code exponent}, for an exponent of 0 to 38. */
    public static double toDoublePowerOfTen(int exponent) {
        return DOUBLE_POWERS[exponent];
    }

    /** Returns a 128-bit integer with a relative error below 2^-51. */
    public static double estimateUnscaled(long high, long low) {
        return ((double) high + (double) (low >>> 63)) * 0x1p64 + (double) low;
    }

    /** Returns the quotient, with ties rounded away from zero. Requires a positive {@code divisor}. */
    public static long divideHalfUp(long dividend, long divisor) {
        long quotient = dividend / divisor;
        long remainder = Math.abs(dividend - quotient * divisor);
        return remainder >= divisor - remainder ? quotient + ((dividend >> 63) | 1) : quotient;
    }

    /** Stores the operand as a value of the target's type. */
    public static void rescale(long high, long low, int scale, Vector target, int row) {
        int digits = target.getType().scale() - scale;
        if (digits == 0) {
            storeChecked(high, low, target, row);
        } else if (digits > 0 && canShift(high, low, digits)) {
            storeChecked(shiftHigh(high, low, digits), shiftLow(low, digits), target, row);
        } else if (digits < 0 && -digits <= MAX_WORD_DIGITS) {
            POWER_DIVISORS[-digits - 1].storeQuotient(high, low, target, row);
        } else {
            divide(high, low, scale, 0, 1, 0, target, row);
        }
    }

    public static void add(
            long high, long low, int scale, long otherHigh, long otherLow, int otherScale, Vector target, int row) {
        if (scale > otherScale) {
            add(otherHigh, otherLow, otherScale, high, low, scale, target, row);
            return;
        }
        int digits = otherScale - scale;
        if (canShift(high, low, digits)) {
            long shiftedHigh = shiftHigh(high, low, digits);
            long shiftedLow = shiftLow(low, digits);
            long sumHigh = Int128.addHigh(shiftedHigh, shiftedLow, otherHigh, otherLow);
            if (((shiftedHigh ^ sumHigh) & (otherHigh ^ sumHigh)) >= 0) {
                rescale(sumHigh, shiftedLow + otherLow, otherScale, target, row);
                return;
            }
        }
        store(toBigDecimal(high, low, scale).add(toBigDecimal(otherHigh, otherLow, otherScale)), target, row);
    }

    /** Stores the first operand minus the second, which has at most 38 digits. */
    public static void subtract(
            long high, long low, int scale, long otherHigh, long otherLow, int otherScale, Vector target, int row) {
        add(high, low, scale, Int128.subtractHigh(0, 0, otherHigh, otherLow), -otherLow, otherScale, target, row);
    }

    public static void multiply(
            long high, long low, int scale, long otherHigh, long otherLow, int otherScale, Vector target, int row) {
        if (high == low >> 63 && otherHigh == otherLow >> 63) {
            rescale(Math.multiplyHigh(low, otherLow), low * otherLow, scale + otherScale, target, row);
        } else if (Int128.countBits(high, low) + Int128.countBits(otherHigh, otherLow) < 2 * Long.SIZE) {
            long productHigh = Int128.multiplyHigh(high, low, otherHigh, otherLow);
            rescale(productHigh, low * otherLow, scale + otherScale, target, row);
        } else {
            store(toBigDecimal(high, low, scale).multiply(toBigDecimal(otherHigh, otherLow, otherScale)), target, row);
        }
    }

    /** Stores the first operand divided by the second, or a division-by-zero mark. */
    public static void divide(
            long high, long low, int scale, long otherHigh, long otherLow, int otherScale, Vector target, int row) {
        int targetScale = target.getType().scale();
        int digits = Math.max(targetScale + otherScale - scale, 0);
        int otherDigits = Math.max(scale - targetScale - otherScale, 0);
        if ((otherHigh | otherLow) == 0) {
            target.setMark(row, Vector.toMark(EvaluationError.DIVISION_BY_ZERO));
        } else if (canShift(high, low, digits) && canShift(otherHigh, otherLow, otherDigits)) {
            storeQuotient(
                    shiftHigh(high, low, digits),
                    shiftLow(low, digits),
                    shiftHigh(otherHigh, otherLow, otherDigits),
                    shiftLow(otherLow, otherDigits),
                    target,
                    row);
        } else {
            BigDecimal divisor = toBigDecimal(otherHigh, otherLow, otherScale);
            store(toBigDecimal(high, low, scale).divide(divisor, targetScale, RoundingMode.HALF_UP), target, row);
        }
    }

    /** Stores the remainder, which has the sign of the first operand, or a division-by-zero mark. */
    public static void remainder(
            long high, long low, int scale, long otherHigh, long otherLow, int otherScale, Vector target, int row) {
        int commonScale = Math.max(scale, otherScale);
        if ((otherHigh | otherLow) == 0) {
            target.setMark(row, Vector.toMark(EvaluationError.DIVISION_BY_ZERO));
        } else if (fitsPrecision(high, low, MAX_WORD_DIGITS - commonScale + scale)
                && fitsPrecision(otherHigh, otherLow, MAX_WORD_DIGITS - commonScale + otherScale)) {
            long remainder = shiftLow(low, commonScale - scale) % shiftLow(otherLow, commonScale - otherScale);
            rescale(remainder >> 63, remainder, commonScale, target, row);
        } else {
            store(toBigDecimal(high, low, scale).remainder(toBigDecimal(otherHigh, otherLow, otherScale)), target, row);
        }
    }

    /** Compares two operands of at most 38 digits. */
    public static int compare(long high, long low, int scale, long otherHigh, long otherLow, int otherScale) {
        if (scale > otherScale) {
            return -compare(otherHigh, otherLow, otherScale, high, low, scale);
        }
        int digits = otherScale - scale;
        if (!canShift(high, low, digits)) {
            return high < 0 ? -1 : 1;
        }
        return Int128.compareSigned(shiftHigh(high, low, digits), shiftLow(low, digits), otherHigh, otherLow);
    }

    /** Returns the nearest double. */
    public static double toDouble(long high, long low, int scale) {
        if (high == low >> 63 && -MAX_EXACT_DOUBLE <= low && low <= MAX_EXACT_DOUBLE && scale <= MAX_WORD_DIGITS) {
            // Both operands are exact, so the division rounds once.
            return (double) low / (double) POWER_LOW_WORDS[scale];
        }
        return toBigDecimal(high, low, scale).doubleValue();
    }

    public static BigDecimal toBigDecimal(long high, long low, int scale) {
        if (high == low >> 63) {
            return BigDecimal.valueOf(low, scale);
        }
        byte[] bytes =
                ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array();
        return new BigDecimal(new BigInteger(bytes), scale);
    }

    /** Divides a sum that may exceed 128 bits: {@code carry} times 2^128, plus the signed {@code high} and {@code low}. */
    public static void divideSum(long carry, long high, long low, int scale, long divisor, Vector target, int row) {
        if (carry != 0) {
            byte[] bytes = ByteBuffer.allocate(3 * Long.BYTES)
                    .putLong(carry + (high >> 63))
                    .putLong(high)
                    .putLong(low)
                    .array();
            BigDecimal sum = new BigDecimal(new BigInteger(bytes), scale);
            store(sum.divide(BigDecimal.valueOf(divisor), target.getType().scale(), RoundingMode.HALF_UP), target, row);
        } else if (divisor == 1) {
            rescale(high, low, scale, target, row);
        } else {
            divide(high, low, scale, 0, divisor, 0, target, row);
        }
    }

    /** Stores {@code value} as a value of the target's type. */
    public static void store(BigDecimal value, Vector target, int row) {
        BigInteger unscaled =
                value.setScale(target.getType().scale(), RoundingMode.HALF_UP).unscaledValue();
        if (unscaled.bitLength() < 2 * Long.SIZE) {
            storeChecked(unscaled.shiftRight(Long.SIZE).longValue(), unscaled.longValue(), target, row);
        } else {
            target.setMark(row, Vector.toMark(EvaluationError.OVERFLOW));
        }
    }

    /** Stores a value that already has the target's scale. */
    public static void storeChecked(long high, long low, Vector target, int row) {
        SqlType type = target.getType();
        boolean inRange = switch (type.kind()) {
            case DECIMAL -> fitsPrecision(high, low, type.precision());
            case INT -> high == low >> 63 && low == (int) low;
            default -> high == low >> 63;
        };
        if (inRange) {
            target.setWide(row, high, low);
        } else {
            target.setMark(row, Vector.toMark(EvaluationError.OVERFLOW));
        }
    }

    private static void storeQuotient(long high, long low, long otherHigh, long otherLow, Vector target, int row) {
        double estimate = estimateUnscaled(high, low) / (double) otherLow;
        if (otherHigh != 0 || otherLow >>> 48 != 0 || Math.abs(estimate) >= 0x1p62) {
            storeWideQuotient(high, low, otherHigh, otherLow, target, row);
            return;
        }
        // The estimate is off by less than 2^13, so its remainder fits a word, and follows from the low words alone.
        long sign = (high >> 63) | 1;
        long remainder = low - otherLow * (long) estimate;
        long quotient = (long) estimate + sign * Math.floorDiv(2 * sign * remainder + otherLow, 2 * otherLow);
        storeChecked(quotient >> 63, quotient, target, row);
    }

    private static void storeWideQuotient(long high, long low, long otherHigh, long otherLow, Vector target, int row) {
        long divisorHigh = Int128.getMagnitudeHigh(otherHigh, otherLow);
        long divisorLow = Int128.getMagnitudeLow(otherHigh, otherLow);
        // Adding half of the divisor turns truncation into rounding, and cannot exceed 128 unsigned bits.
        long halfLow = (divisorHigh << 63) | (divisorLow >>> 1);
        long magnitudeLow = Int128.getMagnitudeLow(high, low);
        long dividendHigh =
                Int128.addHigh(Int128.getMagnitudeHigh(high, low), magnitudeLow, divisorHigh >>> 1, halfLow);
        long quotientHigh = Int128.divideHigh(dividendHigh, divisorHigh, divisorLow);
        long quotientLow = Int128.divideLow(dividendHigh, magnitudeLow + halfLow, divisorHigh, divisorLow);
        if ((high ^ otherHigh) < 0) {
            storeChecked(Int128.subtractHigh(0, 0, quotientHigh, quotientLow), -quotientLow, target, row);
        } else {
            storeChecked(quotientHigh, quotientLow, target, row);
        }
    }

    private static boolean fitsPrecision(long high, long low, int precision) {
        if (precision < 0) {
            return false;
        }
        // The high word alone decides for most values of a wide type.
        return (high ^ (high >> 63)) < POWER_HIGH_WORDS[precision]
                || Int128.isBelowUnsigned(
                        Int128.getMagnitudeHigh(high, low),
                        Int128.getMagnitudeLow(high, low),
                        POWER_HIGH_WORDS[precision],
                        POWER_LOW_WORDS[precision]);
    }

    /** Returns true if the value times 10^{@code digits} has at most 38 digits. */
    private static boolean canShift(long high, long low, int digits) {
        return fitsPrecision(high, low, MAX_DIGITS - digits);
    }

    private static long shiftHigh(long high, long low, int digits) {
        return Int128.multiplyHigh(high, low, POWER_HIGH_WORDS[digits], POWER_LOW_WORDS[digits]);
    }

    private static long shiftLow(long low, int digits) {
        return low * POWER_LOW_WORDS[digits];
    }
}

package io.bullpen.runtime.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;

/**
 * An exact sum of finite doubles and integers, so its value is independent of the order and grouping of the terms.
 *
 * <p>It is a fixed-point number in base 2^32 that stores only the range of digits that its terms have touched: about
 * five for values of similar magnitude. A digit occupies a long, so an addition defers its carries.
 */
public final class ExactSum {
    private static final int DIGIT_BITS = 32;
    private static final long DIGIT_MASK = (1L << DIGIT_BITS) - 1;
    private static final int FRACTION_BITS = Double.PRECISION - 1;
    private static final int MAX_DEFERRED_ADDITIONS = 1 << 29;
    private static final int OVERHEAD_BYTES = 40;
    private static final long[] NO_DIGITS = {};

    /** Element i has the weight 2^(32 * (firstDigit + i)). */
    private long[] digits = NO_DIGITS;

    private int firstDigit;
    private int deferredAdditions;

    public void add(double value) {
        addScaled(getSignificand(value), getUnitExponent(value));
    }

    public void subtract(double value) {
        add(-value);
    }

    /** Adds {@code other}, which must be another instance. */
    public void add(ExactSum other) {
        addMultiple(other, 1, 0);
    }

    /** Subtracts {@code other}, which must be another instance. */
    public void subtract(ExactSum other) {
        addMultiple(other, -1, 0);
    }

    /** Adds {@code significand * 2^exponent}. */
    public void addScaled(long significand, int exponent) {
        if (significand == 0) {
            return;
        }
        int digit = Math.floorDiv(exponent, DIGIT_BITS);
        if (digit < firstDigit || digit + 3 > firstDigit + digits.length) {
            extendRange(digit, digit + 3);
        }
        int index = digit - firstDigit;
        int shift = exponent & (DIGIT_BITS - 1);
        long upper = significand >> (DIGIT_BITS - shift);
        digits[index] += (significand << shift) & DIGIT_MASK;
        digits[index + 1] += upper & DIGIT_MASK;
        digits[index + 2] += upper >> DIGIT_BITS;
        if (++deferredAdditions == MAX_DEFERRED_ADDITIONS) {
            propagateCarries();
        }
    }

    public void clear() {
        Arrays.fill(digits, 0);
        deferredAdditions = 0;
    }

    /** Returns the nearest double, with ties to even. It is infinite if the sum is beyond the range of a double. */
    public double roundToDouble() {
        propagateCarries();
        int index = digits.length;
        long leading = index == 0 ? 0 : digits[--index];
        while (index > 0 && leading == (int) leading) {
            leading = (leading << DIGIT_BITS) | digits[--index];
        }
        int exponent = (firstDigit + index) * DIGIT_BITS;
        if (index > 0) {
            // Fill 63 bits and round to odd, after which the conversion to 53 bits rounds as the exact value would.
            int shift = Long.numberOfLeadingZeros(leading ^ (leading >> 63)) - 1;
            long next = digits[--index] << shift;
            long discarded = next & DIGIT_MASK;
            while (index > 0) {
                discarded |= digits[--index];
            }
            leading = (leading << shift) | (next >>> DIGIT_BITS) | (discarded == 0 ? 0 : 1);
            exponent -= shift;
        }
        double rounded = Math.scalb((double) leading, exponent);
        boolean roundedTwice = leading != 0 && Math.abs(rounded) <= Double.MIN_NORMAL;
        return roundedTwice ? toBigDecimal().doubleValue() : rounded;
    }

    public BigDecimal toBigDecimal() {
        BigInteger integer = BigInteger.ZERO;
        for (int i = digits.length - 1; i >= 0; i--) {
            integer = integer.shiftLeft(DIGIT_BITS).add(BigInteger.valueOf(digits[i]));
        }
        int exponent = firstDigit * DIGIT_BITS;
        return exponent >= 0
                ? new BigDecimal(integer.shiftLeft(exponent))
                : new BigDecimal(integer.multiply(BigInteger.valueOf(5).pow(-exponent)), -exponent);
    }

    /** Writes the index of the first digit, the digit count and the digits, as varints. */
    public void writeTo(ByteWriter target) {
        propagateCarries();
        target.writeVarint(firstDigit);
        target.writeVarint(digits.length);
        for (long digit : digits) {
            target.writeVarint(digit);
        }
    }

    /** Adds a sum that {@link #writeTo} wrote. */
    public void addFrom(ByteReader source) {
        int first = source.readVarintAsInt();
        int digitCount = source.readVarintAsInt();
        if (digitCount > 0 && (first < firstDigit || first + digitCount > firstDigit + digits.length)) {
            extendRange(first, first + digitCount);
        }
        for (int i = 0; i < digitCount; i++) {
            digits[first - firstDigit + i] += source.readVarint();
        }
        if (++deferredAdditions == MAX_DEFERRED_ADDITIONS) {
            propagateCarries();
        }
    }

    public long getRetainedBytes() {
        return OVERHEAD_BYTES + (long) digits.length * Long.BYTES;
    }

    /** Returns the integer m for which {@code value} is m * 2^{@link #getUnitExponent}. */
    static long getSignificand(double value) {
        long bits = Double.doubleToRawLongBits(value);
        long implicitBit = Math.getExponent(value) < Double.MIN_EXPONENT ? 0 : 1L << FRACTION_BITS;
        long sign = bits >> 63;
        return (((bits & ((1L << FRACTION_BITS) - 1)) | implicitBit) ^ sign) - sign;
    }

    static int getUnitExponent(double value) {
        return Math.max(Math.getExponent(value), Double.MIN_EXPONENT) - FRACTION_BITS;
    }

    /** Adds {@code left * right * 2^exponent}. */
    void addProduct(long left, long right, int exponent) {
        long low = left * right;
        addScaled(low, exponent);
        addScaled(Math.multiplyHigh(left, right) + (low >>> 63), exponent + Long.SIZE);
    }

    /** Adds {@code other * factor * 2^exponent}. */
    void addMultiple(ExactSum other, long factor, int exponent) {
        for (int i = 0; i < other.digits.length; i++) {
            addProduct(other.digits[i], factor, exponent + (other.firstDigit + i) * DIGIT_BITS);
        }
    }

    void subtractSquare(ExactSum other) {
        for (int i = 0; i < other.digits.length; i++) {
            if (other.digits[i] != 0) {
                addMultiple(other, -other.digits[i], (other.firstDigit + i) * DIGIT_BITS);
            }
        }
    }

    /** Leaves the last digit in the range of an int, and all others in [0, 2^32). */
    private void propagateCarries() {
        deferredAdditions = 0;
        int last = digits.length - 1;
        for (int i = 0; i < last; i++) {
            digits[i + 1] += digits[i] >> DIGIT_BITS;
            digits[i] &= DIGIT_MASK;
        }
        if (last >= 0 && digits[last] != (int) digits[last]) {
            digits = Arrays.copyOf(digits, digits.length + 1);
            propagateCarries();
        }
    }

    private void extendRange(int startDigit, int endDigit) {
        if (digits.length == 0) {
            firstDigit = startDigit;
        }
        int first = Math.min(firstDigit, startDigit);
        long[] extended = new long[Math.max(firstDigit + digits.length, endDigit) - first];
        System.arraycopy(digits, 0, extended, firstDigit - first, digits.length);
        digits = extended;
        firstDigit = first;
    }
}

package io.bullpen.functions.aggregate;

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
 *
 * <p>A sum of doubles has no digits for as long as two doubles, which hold about 106 bits, represent it exactly.
 */
public final class ExactSum extends AggregateState {
    private static final int DIGIT_BITS = 32;
    private static final long DIGIT_MASK = (1L << DIGIT_BITS) - 1;
    private static final int FRACTION_BITS = Double.PRECISION - 1;
    private static final int MAX_DEFERRED_ADDITIONS = 1 << 27;
    private static final int OVERHEAD_BYTES = 40;
    private static final long[] NO_DIGITS = {};

    /** Element i has the weight 2^(32 * (firstDigit + i)). */
    private long[] digits = NO_DIGITS;

    private int firstDigit;
    private int deferredAdditions;

    /** While there are no digits: the rounded sum, and the sum of its rounding errors. Otherwise both are 0. */
    private double high;

    private double low;

    @Override
    public void addRow(ArgumentRow row) {
        add(row.getDouble());
    }

    @Override
    public void addState(AggregateState other) {
        add((ExactSum) other);
    }

    public void add(double value) {
        if (digits.length == 0) {
            double error = computeRoundingError(high, value);
            if (computeRoundingError(low, error) == 0) {
                high += value;
                low += error;
                return;
            }
        }
        addToDigits(value);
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
        int index = reserveDigits(Math.floorDiv(exponent, DIGIT_BITS), 3);
        int shift = exponent & (DIGIT_BITS - 1);
        long upper = significand >> (DIGIT_BITS - shift);
        digits[index] += (significand << shift) & DIGIT_MASK;
        digits[index + 1] += upper & DIGIT_MASK;
        digits[index + 2] += upper >> DIGIT_BITS;
        countAddition();
    }

    public void clear() {
        Arrays.fill(digits, 0);
        high = 0;
        low = 0;
        deferredAdditions = 0;
    }

    /** Returns the nearest double, with ties to even. It is infinite if the sum is beyond the range of a double. */
    public double roundToDouble() {
        if (digits.length == 0) {
            return high + low;
        }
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
        moveDoublesToDigits();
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
    @Override
    public void writeTo(ByteWriter target) {
        if (high != 0 || low != 0) {
            // This sum stays in its faster form.
            ExactSum copy = new ExactSum();
            copy.addToDigits(high);
            copy.addToDigits(low);
            copy.writeTo(target);
            return;
        }
        propagateCarries();
        target.writeVarint(firstDigit);
        target.writeVarint(digits.length);
        for (long digit : digits) {
            target.writeVarint(digit);
        }
    }

    /** Adds a sum that {@link #writeTo} wrote. */
    @Override
    public void addFrom(ByteReader source) {
        int first = source.readVarintAsInt();
        int digitCount = source.readVarintAsInt();
        int index = digitCount == 0 ? 0 : reserveDigits(first, digitCount);
        for (int i = 0; i < digitCount; i++) {
            digits[index + i] += source.readVarint();
        }
        countAddition();
    }

    @Override
    public long getRetainedBytes() {
        return OVERHEAD_BYTES + (long) digits.length * Long.BYTES;
    }

    /** Returns the exact sum minus the rounded one, by Knuth's TwoSum. After an overflow the result is not finite. */
    public static double computeRoundingError(double left, double right) {
        double sum = left + right;
        double rightPart = sum - left;
        return (left - (sum - rightPart)) + (right - rightPart);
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
        long productLow = left * right;
        addScaled(productLow, exponent);
        addScaled(Math.multiplyHigh(left, right) + (productLow >>> 63), exponent + Long.SIZE);
    }

    /** Adds {@code sign * left * right * 2^exponent}, for 128-bit factors of at most 38 digits. */
    void addWideProduct(int sign, long leftHigh, long leftLow, long rightHigh, long rightLow, int exponent) {
        if (leftHigh == leftLow >> 63 && rightHigh == rightLow >> 63 && leftLow != Long.MIN_VALUE) {
            addProduct(sign * leftLow, rightLow, exponent);
            return;
        }
        for (int shift = 0; shift <= Long.SIZE; shift += DIGIT_BITS) {
            long part = sign * (shift == Long.SIZE ? leftHigh : (leftLow >>> shift) & DIGIT_MASK);
            addProduct(part, rightLow, exponent + shift);
            addProduct(part, rightHigh + (rightLow >>> 63), exponent + shift + Long.SIZE);
        }
    }

    /** Adds {@code other * factor * 2^(32 * digitShift)}. */
    void addMultiple(ExactSum other, long factor, int digitShift) {
        other.moveDoublesToDigits();
        // Skipping leading zeros keeps the range from growing with each addition of one sum to another.
        int count = other.digits.length;
        while (count > 0 && other.digits[count - 1] == 0) {
            count--;
        }
        if (count == 0) {
            return;
        }
        int index = reserveDigits(other.firstDigit + digitShift, count + 3);
        // A product covers four digits, so the three upper ones are carried in variables.
        long next = 0;
        long second = 0;
        long third = 0;
        for (int i = 0; i < count; i++) {
            long digit = other.digits[i];
            long productLow = digit * factor;
            long productHigh = Math.multiplyHigh(digit, factor);
            digits[index++] += next + (productLow & DIGIT_MASK);
            next = second + (productLow >>> DIGIT_BITS);
            second = third + (productHigh & DIGIT_MASK);
            third = productHigh >> DIGIT_BITS;
        }
        digits[index] += next;
        digits[index + 1] += second;
        digits[index + 2] += third;
        countAddition();
    }

    void subtractProduct(ExactSum left, ExactSum right) {
        right.moveDoublesToDigits();
        for (int i = 0; i < right.digits.length; i++) {
            if (right.digits[i] != 0) {
                addMultiple(left, -right.digits[i], right.firstDigit + i);
            }
        }
    }

    /** Returns the index of the digit {@code startDigit}, after making room for {@code count} digits from there. */
    private int reserveDigits(int startDigit, int count) {
        if (startDigit < firstDigit || startDigit + count > firstDigit + digits.length) {
            extendRange(startDigit, startDigit + count);
        }
        return startDigit - firstDigit;
    }

    /** An addition changes a digit by less than 2^34. */
    private void countAddition() {
        if (++deferredAdditions == MAX_DEFERRED_ADDITIONS) {
            propagateCarries();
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
        moveDoublesToDigits();
    }

    private void addToDigits(double value) {
        addScaled(getSignificand(value), getUnitExponent(value));
    }

    private void moveDoublesToDigits() {
        double movedHigh = high;
        double movedLow = low;
        high = 0;
        low = 0;
        addToDigits(movedHigh);
        addToDigits(movedLow);
    }
}

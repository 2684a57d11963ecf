package io.bullpen.runtime.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;

/** The count, exact sum and exact sum of squares of numbers of one type, from which their variance follows. */
public final class ExactMoments {
    /** The largest power of ten that is a double has this exponent. */
    private static final int MAX_EXACT_EXPONENT = 22;

    private final ExactSum sum = new ExactSum();
    private final ExactSum squares = new ExactSum();
    private long count;

    /** Adds a present row of a numeric vector if {@code sign} is 1, and removes it if {@code sign} is -1. */
    public void addValue(Vector values, int row, int sign) {
        long word = values.getWords()[row];
        if (values.getType().kind() == TypeKind.DOUBLE) {
            addDouble(Double.longBitsToDouble(word), sign);
        } else {
            addInteger(values.getHighWord(row), word, sign);
        }
    }

    /** Is {@link #addValue} for a finite double. */
    public void addDouble(double value, int sign) {
        long significand = ExactSum.getSignificand(value);
        int exponent = ExactSum.getUnitExponent(value);
        count += sign;
        sum.addScaled(sign * significand, exponent);
        squares.addProduct(sign * significand, significand, 2 * exponent);
    }

    /** Is {@link #addValue} for a 128-bit integer or unscaled decimal. */
    public void addInteger(long high, long low, int sign) {
        count += sign;
        if (high == low >> 63 && low != Long.MIN_VALUE) {
            sum.addScaled(sign * low, 0);
            squares.addProduct(sign * low, low, 0);
            return;
        }
        for (int exponent = 0; exponent <= Long.SIZE; exponent += Integer.SIZE) {
            long part = sign * (exponent == Long.SIZE ? high : (low >>> exponent) & 0xFFFF_FFFFL);
            sum.addScaled(part, exponent);
            squares.addProduct(part, low, exponent);
            squares.addProduct(part, high + (low >>> 63), exponent + Long.SIZE);
        }
    }

    /** Adds the values of {@code other}, which must be another instance. */
    public void add(ExactMoments other) {
        sum.add(other.sum);
        squares.add(other.squares);
        count += other.count;
    }

    public void clear() {
        count = 0;
        sum.clear();
        squares.clear();
    }

    /**
     * Stores the value of VAR_POP or VAR_SAMP, NULL or an overflow in {@code row} of {@code target}.
     *
     * @param scale the scale of the values' type
     * @param scratch is overwritten
     */
    public void writeVariance(AggregateFunction function, int scale, ExactSum scratch, Vector target, int row) {
        long degreesOfFreedom = function == AggregateFunction.VAR_SAMP ? count - 1 : count;
        if (degreesOfFreedom <= 0) {
            target.setMark(row, Vector.NULL);
            return;
        }
        scratch.clear();
        scratch.addMultiple(squares, count, 0);
        scratch.subtractSquare(sum);
        double numerator = scale == 0 ? scratch.roundToDouble() : divideByPowerOfTen(scratch, 2 * scale);
        AggregateResults.writeDouble(numerator / ((double) count * degreesOfFreedom), target, row);
    }

    public void writeTo(ByteWriter target) {
        target.writeVarint(count);
        sum.writeTo(target);
        squares.writeTo(target);
    }

    /** Adds the values of an instance that {@link #writeTo} wrote. */
    public void addFrom(ByteReader source) {
        count += source.readVarint();
        sum.addFrom(source);
        squares.addFrom(source);
    }

    public long getRetainedBytes() {
        return Long.BYTES + sum.getRetainedBytes() + squares.getRetainedBytes();
    }

    /** Returns the double nearest to {@code integer / 10^exponent}. Only a quotient near a tie needs a BigDecimal. */
    private static double divideByPowerOfTen(ExactSum integer, int exponent) {
        if (exponent <= MAX_EXACT_EXPONENT) {
            double divisor = Math.pow(10, exponent);
            double high = integer.roundToDouble();
            integer.subtract(high);
            double quotient = high / divisor;
            double correction = (Math.fma(-quotient, divisor, high) + integer.roundToDouble()) / divisor;
            double margin = quotient * 0x1p-90;
            if (quotient + (correction - margin) == quotient + (correction + margin)) {
                return quotient + correction;
            }
            integer.add(high);
        }
        return integer.toBigDecimal().scaleByPowerOfTen(-exponent).doubleValue();
    }
}

package io.bullpen.functions.aggregate;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;

/** The count, exact sum and exact sum of squares of numbers of one type, from which their variance follows. */
public final class ExactMoments extends AggregateState {
    /** The largest power of ten that is a double has this exponent. */
    private static final int MAX_EXACT_EXPONENT = 22;

    /** Up to this magnitude of the dividend's exponent, no term of a quotient overflows or is subnormal. */
    private static final int MAX_SAFE_BINARY_EXPONENT = 800;

    private final ExactSum sum = new ExactSum();
    private final ExactSum squares = new ExactSum();
    private final ExactSum scratch;
    private final boolean approximate;
    private final int scale;
    private long count;

    ExactMoments(StateContext context) {
        this(context.domains().getFirst().getType(), context.scratch());
    }

    /** Creates empty moments. Computing a result overwrites {@code scratch}. */
    public ExactMoments(SqlType type, ExactSum scratch) {
        this.scratch = scratch;
        approximate = type.kind() == TypeKind.DOUBLE;
        scale = type.scale();
    }

    @Override
    public void addRow(ArgumentRow row) {
        addValue(row.high, row.low, 1);
    }

    @Override
    public void removeRow(ArgumentRow row) {
        addValue(row.high, row.low, -1);
    }

    @Override
    public void addState(AggregateState other) {
        ExactMoments source = (ExactMoments) other;
        sum.add(source.sum);
        squares.add(source.squares);
        count += source.count;
    }

    /** Stores the variance, NULL or an overflow. {@code correction} is 0 for a population, and 1 for a sample. */
    public void writeVariance(int correction, Vector target, int row) {
        writeCovariance(this, squares, correction, target, row);
    }

    @Override
    public void writeTo(ByteWriter target) {
        target.writeVarint(count);
        sum.writeTo(target);
        squares.writeTo(target);
    }

    @Override
    public void addFrom(ByteReader source) {
        count += source.readVarint();
        sum.addFrom(source);
        squares.addFrom(source);
    }

    @Override
    public long getRetainedBytes() {
        return OBJECT_BYTES + sum.getRetainedBytes() + squares.getRetainedBytes();
    }

    /** Adds a value if {@code sign} is 1, and removes it if {@code sign} is -1. */
    void addValue(long high, long low, int sign) {
        long significand = getSignificand(low);
        int exponent = getUnitExponent(low);
        count += sign;
        if (approximate || (high == low >> 63 && low != Long.MIN_VALUE)) {
            sum.addScaled(sign * significand, exponent);
            squares.addProduct(sign * significand, significand, 2 * exponent);
        } else {
            sum.addWideProduct(sign, high, low, 0, 1, 0);
            squares.addWideProduct(sign, high, low, high, low, 0);
        }
    }

    /** Returns the low word of the integer m for which an unscaled value is m * 2^{@link #getUnitExponent}. */
    long getSignificand(long low) {
        return approximate ? ExactSum.getSignificand(Double.longBitsToDouble(low)) : low;
    }

    int getUnitExponent(long low) {
        return approximate ? ExactSum.getUnitExponent(Double.longBitsToDouble(low)) : 0;
    }

    /** Is {@link #writeVariance} for these values and those of {@code other}, given the sum of their {@code products}. */
    void writeCovariance(ExactMoments other, ExactSum products, int correction, Vector target, int row) {
        if (count <= correction) {
            target.setMark(row, Vector.NULL);
        } else {
            AggregateResults.writeDouble(
                    computeDeviation(other, products) / ((double) count * (count - correction)), target, row);
        }
    }

    double computeDeviation() {
        return computeDeviation(this, squares);
    }

    /** Returns n * sum(x * y) - sum(x) * sum(y), rounded once. */
    double computeDeviation(ExactMoments other, ExactSum products) {
        scratch.clear();
        scratch.addMultiple(products, count, 0);
        scratch.subtractProduct(sum, other.sum);
        return scale + other.scale == 0 ? scratch.roundToDouble() : divideByPowerOfTen(scratch, scale + other.scale);
    }

    /** Returns the double nearest to {@code dividend / 10^exponent}. Only a quotient near a tie needs a BigDecimal. */
    private static double divideByPowerOfTen(ExactSum dividend, int exponent) {
        double high = dividend.roundToDouble();
        if (high == 0) {
            return 0;
        }
        if (exponent <= MAX_EXACT_EXPONENT && Math.abs(Math.getExponent(high)) <= MAX_SAFE_BINARY_EXPONENT) {
            double divisor = Math.pow(10, exponent);
            dividend.subtract(high);
            double quotient = high / divisor;
            double correction = (Math.fma(-quotient, divisor, high) + dividend.roundToDouble()) / divisor;
            double margin = quotient * 0x1p-90;
            if (quotient + (correction - margin) == quotient + (correction + margin)) {
                return quotient + correction;
            }
            dividend.add(high);
        }
        return dividend.toBigDecimal().scaleByPowerOfTen(-exponent).doubleValue();
    }
}

package io.bullpen.runtime.expression;

import static io.bullpen.runtime.MaskKernels.LONGS;

import io.bullpen.data.Decimals;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.runtime.Estimates;
import io.bullpen.runtime.MaskKernels;
import io.bullpen.runtime.RowMask;
import java.util.stream.DoubleStream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * An interval around the exact value of each row of a chunk. A center or radius of NaN means that nothing is known of the row, and
 * every operation preserves that.
 *
 * <p>Constant factors, rounding and overflow checks cost no pass over the rows. They change a few numbers that the next pass applies:
 *
 * <pre>
 * center = factor * (centers[i] with its bits ANDed with centerBits)
 * radius = |factor| * radii[i] + relativeError * |center| + absoluteError, or NaN unless |center| + radius &lt; limit
 * </pre>
 */
final class ValueIntervals {
    /** The operands of an expression fit the L1 cache. */
    static final int CAPACITY = 512;

    private static final VectorSpecies<Double> DOUBLES = LONGS.withLanes(double.class);
    private static final double[] ONES =
            DoubleStream.generate(() -> 1).limit(CAPACITY).toArray();

    /** Covers the rounding errors of one operation in its center. */
    private static final double ROUNDING_ERROR = 0x1p-48;

    /** Covers an underflow. Its square is not subnormal, which would be slow. */
    private static final double DOUBLE_UNIT = 1e-140;

    /** Between its reciprocal and this, a factor loses no precision. */
    private static final double MAX_FACTOR = 1e100;

    private final double[] ownCenters = new double[CAPACITY];
    private final double[] radii = new double[CAPACITY];

    /** The results of {@link Operation#COMPARE}, in the layout of {@link RowMask}. */
    final long[] lessRows = new long[CAPACITY / Long.SIZE];

    final long[] decidedRows = new long[CAPACITY / Long.SIZE];

    private double[] centers = ownCenters;
    private int firstCenter;

    /** If false, the elements of {@code radii} count as 0. */
    private boolean hasRadii;

    private long centerBits;
    private double factor;
    private double relativeError;
    private double absoluteError;
    private double limit;
    private boolean constant;
    private int count;

    enum Operation {
        ADD,
        MULTIPLY,
        DIVIDE,
        /** Ignores the other operand. */
        SQUARE_ROOT,
        /** Finds the rows in which this is less than the other operand, and those in which that comparison is certain. */
        COMPARE
    }

    /** How the result of a call is rounded and where it overflows. */
    record Rounding(double unit, double limit) {
        static Rounding ofType(SqlType type) {
            if (type.kind() == TypeKind.DOUBLE) {
                return new Rounding(DOUBLE_UNIT, Double.MAX_VALUE / 2);
            }
            double unit = 1 / Decimals.toDoublePowerOfTen(type.scale());
            return new Rounding(unit, MagnitudeBounds.getLimit(type) * unit / 2);
        }
    }

    /** Sets the intervals of {@code rowCount} rows from {@code firstRow}. Those of marked rows are arbitrary. */
    void loadColumn(Vector column, int firstRow, int rowCount) {
        reset(ownCenters, rowCount);
        factor = 1 / Decimals.toDoublePowerOfTen(column.getType().scale());
        long[] words = MaskKernels.padWords(column.getWords(), firstRow + rowCount);
        if (column.getType().kind() == TypeKind.DOUBLE) {
            copyDoubles(words, firstRow);
        } else if (column.isWide()) {
            for (int i = 0; i < rowCount; i++) {
                ownCenters[i] = Decimals.estimateUnscaled(column.getHighWord(firstRow + i), words[firstRow + i]);
            }
        } else {
            convertIntegers(words, firstRow);
        }
    }

    void loadEstimates(Estimates estimates, int firstRow, int rowCount) {
        reset(estimates.values(), rowCount);
        relativeError += estimates.relativeError();
        absoluteError = estimates.absoluteError();
        if (firstRow + CAPACITY <= centers.length) {
            firstCenter = firstRow;
        } else {
            System.arraycopy(centers, firstRow, ownCenters, 0, rowCount);
            centers = ownCenters;
        }
    }

    void loadConstant(double value, int rowCount) {
        reset(ONES, rowCount);
        factor = value;
        constant = true;
    }

    void negate() {
        factor = -factor;
    }

    void takeMagnitudes() {
        factor = Math.abs(factor);
        centerBits = Long.MAX_VALUE;
    }

    /** Returns the product, which is one of the operands. */
    ValueIntervals multiply(ValueIntervals other) {
        if (constant && other.tryScale(factor)) {
            return other;
        }
        if (!other.constant || !tryScale(other.factor)) {
            combine(Operation.MULTIPLY, other);
        }
        return this;
    }

    void divide(ValueIntervals other) {
        if (!other.constant || !tryScale(1 / other.factor)) {
            combine(Operation.DIVIDE, other);
        }
    }

    /** Widens the intervals to include the rounded values, and voids those that may overflow. */
    void applyRounding(Rounding rounding) {
        relativeError += ROUNDING_ERROR;
        absoluteError += rounding.unit();
        limit = Math.min(limit, rounding.limit());
        constant = false;
    }

    /** One loop has all operations, because a method that loaded an operand would have to return vectors. */
    void combine(Operation operation, ValueIntervals other) {
        // The JIT compiler would repeat these loads and broadcasts in every iteration.
        DoubleVector unknown = DoubleVector.broadcast(DOUBLES, Double.NaN);
        LongVector leftBits = LongVector.broadcast(LONGS, centerBits);
        LongVector rightBits = LongVector.broadcast(LONGS, other.centerBits);
        DoubleVector leftFactor = DoubleVector.broadcast(DOUBLES, factor);
        DoubleVector rightFactor = DoubleVector.broadcast(DOUBLES, other.factor);
        DoubleVector leftRelative = DoubleVector.broadcast(DOUBLES, relativeError);
        DoubleVector rightRelative = DoubleVector.broadcast(DOUBLES, other.relativeError);
        DoubleVector leftAbsolute = DoubleVector.broadcast(DOUBLES, absoluteError);
        DoubleVector rightAbsolute = DoubleVector.broadcast(DOUBLES, other.absoluteError);
        DoubleVector leftLimit = DoubleVector.broadcast(DOUBLES, limit);
        DoubleVector rightLimit = DoubleVector.broadcast(DOUBLES, other.limit);
        double[] leftCenters = centers;
        double[] rightCenters = other.centers;
        boolean hasLeftRadii = hasRadii;
        boolean hasRightRadii = other.hasRadii;
        double[] leftRadii = radii;
        double[] rightRadii = other.radii;
        int leftStart = firstCenter;
        int rightStart = other.firstCenter;
        double[] resultCenters = ownCenters;
        for (int word = 0, wordCount = RowMask.countWords(count); word < wordCount; word++) {
            long decided = 0;
            long less = 0;
            for (int i = word * Long.SIZE; i < (word + 1) * Long.SIZE; i += DOUBLES.length()) {
                DoubleVector left = DoubleVector.fromArray(DOUBLES, leftCenters, leftStart + i)
                        .viewAsIntegralLanes()
                        .and(leftBits)
                        .viewAsFloatingLanes()
                        .mul(leftFactor);
                DoubleVector right = DoubleVector.fromArray(DOUBLES, rightCenters, rightStart + i)
                        .viewAsIntegralLanes()
                        .and(rightBits)
                        .viewAsFloatingLanes()
                        .mul(rightFactor);
                DoubleVector leftRadius = left.abs().mul(leftRelative).add(leftAbsolute);
                DoubleVector rightRadius = right.abs().mul(rightRelative).add(rightAbsolute);
                if (hasLeftRadii) {
                    leftRadius = DoubleVector.fromArray(DOUBLES, leftRadii, i)
                            .mul(leftFactor.abs())
                            .add(leftRadius);
                }
                if (hasRightRadii) {
                    rightRadius = DoubleVector.fromArray(DOUBLES, rightRadii, i)
                            .mul(rightFactor.abs())
                            .add(rightRadius);
                }
                VectorMask<Double> known = left.abs()
                        .add(leftRadius)
                        .lt(leftLimit)
                        .and(right.abs().add(rightRadius).lt(rightLimit));
                if (operation == Operation.COMPARE) {
                    // The factor covers the rounding errors of all radii. NaN fails the comparison.
                    DoubleVector radius = leftRadius.add(rightRadius).mul(1.01);
                    decided |= radius.lt(left.sub(right).abs()).and(known).toLong() << i;
                    less |= left.lt(right).toLong() << i;
                    continue;
                }
                if (operation == Operation.ADD) {
                    left.add(right).intoArray(resultCenters, i);
                    unknown.blend(leftRadius.add(rightRadius), known).intoArray(leftRadii, i);
                    continue;
                }
                if (operation == Operation.DIVIDE) {
                    // The exact divisor has at least three quarters of the magnitude of its center.
                    DoubleVector inverse = DoubleVector.broadcast(DOUBLES, 1.0).div(right);
                    DoubleVector quotient = left.mul(inverse);
                    DoubleVector radius = quotient.abs()
                            .mul(rightRadius)
                            .add(leftRadius)
                            .mul(inverse.abs())
                            .mul(1.5);
                    quotient.intoArray(resultCenters, i);
                    unknown.blend(radius, rightRadius.mul(4).lt(right.abs()).and(known))
                            .intoArray(leftRadii, i);
                } else if (operation == Operation.MULTIPLY) {
                    left.mul(right).intoArray(resultCenters, i);
                    DoubleVector radius = leftRadius
                            .mul(right.abs().add(rightRadius))
                            .add(left.abs().mul(rightRadius));
                    unknown.blend(radius, known).intoArray(leftRadii, i);
                } else {
                    DoubleVector root = left.sqrt();
                    root.intoArray(resultCenters, i);
                    unknown.blend(
                                    leftRadius.div(root),
                                    leftRadius.mul(4).lt(left).and(known))
                            .intoArray(leftRadii, i);
                }
            }
            decidedRows[word] = decided;
            lessRows[word] = less;
        }
        reset(ownCenters, count);
        hasRadii = true;
    }

    private void reset(double[] newCenters, int rowCount) {
        centers = newCenters;
        firstCenter = 0;
        hasRadii = false;
        centerBits = -1;
        factor = 1;
        relativeError = ROUNDING_ERROR;
        absoluteError = 0;
        limit = Double.POSITIVE_INFINITY;
        constant = false;
        count = rowCount;
    }

    /** The rounding that follows covers the error of {@code multiplier}. */
    private boolean tryScale(double multiplier) {
        double magnitude = Math.abs(multiplier);
        if (!isModerate(magnitude) || !isModerate(Math.abs(factor) * magnitude)) {
            return false;
        }
        factor *= multiplier;
        absoluteError *= magnitude;
        limit *= magnitude;
        return true;
    }

    private static boolean isModerate(double magnitude) {
        return magnitude < MAX_FACTOR && magnitude > 1 / MAX_FACTOR;
    }

    private void copyDoubles(long[] words, int firstRow) {
        for (int i = 0; i < count; i += LONGS.length()) {
            LongVector.fromArray(LONGS, words, firstRow + i)
                    .viewAsFloatingLanes()
                    .intoArray(ownCenters, i);
        }
    }

    /** Only AVX-512 converts longs. So each half becomes the mantissa of a double, with a bias that is subtracted exactly. */
    private void convertIntegers(long[] words, int firstRow) {
        long lowBias = Double.doubleToRawLongBits(0x1p52);
        long highBias = Double.doubleToRawLongBits(0x1p84 + 0x1p63);
        for (int i = 0; i < count; i += LONGS.length()) {
            LongVector values = LongVector.fromArray(LONGS, words, firstRow + i);
            DoubleVector low = values.and(0xFFFF_FFFFL).or(lowBias).viewAsFloatingLanes();
            DoubleVector high = values.lanewise(VectorOperators.LSHR, Integer.SIZE)
                    .lanewise(VectorOperators.XOR, highBias)
                    .viewAsFloatingLanes();
            high.sub(0x1p84 + 0x1p63 + 0x1p52).add(low).intoArray(ownCenters, i);
        }
    }
}

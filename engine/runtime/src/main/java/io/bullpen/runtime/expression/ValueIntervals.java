package io.bullpen.runtime.expression;

import io.bullpen.data.Decimals;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.runtime.Estimates;
import java.util.Arrays;

/**
 * An interval around the exact value of each row of a chunk. Every loop has no branch, so the JIT compiler vectorizes
 * it. A center or radius of NaN means that nothing is known of the row, and every operation preserves that.
 */
final class ValueIntervals {
    /** The operands of an expression fit the L1 cache. */
    static final int CAPACITY = 512;

    /** Covers the rounding errors of one operation, in its center and in its radius. */
    private static final double ROUNDING_ERROR = 0x1p-48;

    /** Covers an underflow. Its square is not subnormal, which would be slow. */
    private static final double DOUBLE_UNIT = 1e-140;

    final double[] centers = new double[CAPACITY];
    final double[] radii = new double[CAPACITY];
    private int count;

    /** Sets the intervals of {@code rowCount} rows from {@code firstRow}. Those of marked rows are arbitrary. */
    void loadColumn(Vector column, int firstRow, int rowCount) {
        count = rowCount;
        long[] words = column.getWords();
        double unit = 1 / Decimals.toDoublePowerOfTen(column.getType().scale());
        if (column.getType().kind() == TypeKind.DOUBLE) {
            for (int i = 0; i < rowCount; i++) {
                centers[i] = Double.longBitsToDouble(words[firstRow + i]);
            }
        } else if (column.isWide()) {
            for (int i = 0; i < rowCount; i++) {
                centers[i] = Decimals.estimateUnscaled(column.getHighWord(firstRow + i), words[firstRow + i]) * unit;
            }
        } else {
            for (int i = 0; i < rowCount; i++) {
                centers[i] = (double) words[firstRow + i] * unit;
            }
        }
        setRadii(ROUNDING_ERROR, 0);
    }

    void loadEstimates(Estimates estimates, int firstRow, int rowCount) {
        count = rowCount;
        System.arraycopy(estimates.values(), firstRow, centers, 0, rowCount);
        setRadii(estimates.relativeError(), estimates.absoluteError());
    }

    void loadConstant(double value, int rowCount) {
        count = rowCount;
        Arrays.fill(centers, 0, rowCount, value);
        Arrays.fill(radii, 0, rowCount, Math.abs(value) * ROUNDING_ERROR);
    }

    /** Adds {@code other} times {@code sign}, which is 1 or -1. */
    void add(ValueIntervals other, double sign) {
        for (int i = 0; i < count; i++) {
            centers[i] += sign * other.centers[i];
            radii[i] += other.radii[i];
        }
    }

    void multiply(ValueIntervals other) {
        for (int i = 0; i < count; i++) {
            radii[i] = radii[i] * (Math.abs(other.centers[i]) + other.radii[i]) + Math.abs(centers[i]) * other.radii[i];
            centers[i] *= other.centers[i];
        }
    }

    /** The radius is infinite or NaN where the divisor may be 0. */
    void divide(ValueIntervals other) {
        for (int i = 0; i < count; i++) {
            centers[i] /= other.centers[i];
        }
        for (int i = 0; i < count; i++) {
            double smallestDivisor = Math.max(Math.abs(other.centers[i]) - other.radii[i], 0);
            radii[i] = (radii[i] + Math.abs(centers[i]) * other.radii[i]) / smallestDivisor;
        }
    }

    void takeMagnitudes() {
        for (int i = 0; i < count; i++) {
            centers[i] = Math.abs(centers[i]);
        }
    }

    void takeSquareRoots() {
        for (int i = 0; i < count; i++) {
            radii[i] /= Math.sqrt(centers[i] - radii[i]);
            centers[i] = Math.sqrt(centers[i]);
        }
    }

    /** Widens the intervals to include the values that are rounded to {@code type}, and voids those that may overflow. */
    void roundToType(SqlType type) {
        boolean exact = type.kind() != TypeKind.DOUBLE;
        double unit = exact ? 1 / Decimals.toDoublePowerOfTen(type.scale()) : DOUBLE_UNIT;
        // A magnitude of half the limit times this factor is infinite, and infinity times 0 is NaN.
        double overflowFactor = exact ? Double.MAX_VALUE / (MagnitudeBounds.getLimit(type) * unit) * 2 : 2;
        for (int i = 0; i < count; i++) {
            double radius = radii[i] + unit;
            double magnitude = Math.abs(centers[i]) + radius;
            radii[i] = radius + magnitude * ROUNDING_ERROR + magnitude * overflowFactor * 0;
        }
    }

    private void setRadii(double relativeError, double absoluteError) {
        for (int i = 0; i < count; i++) {
            radii[i] = Math.abs(centers[i]) * relativeError + absoluteError;
        }
    }
}

package io.bullpen.runtime.expression;

import io.bullpen.data.Decimals;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;

/**
 * Upper bounds of the absolute values in a batch; decimals count as their unscaled values. Propagating them through an
 * expression once per batch replaces an overflow test per row and operation.
 */
public final class MagnitudeBounds {
    /** The bound of a value that may have overflowed, and of everything computed from it. */
    static final double UNBOUNDED = Double.NaN;

    static final double WORD_LIMIT = 0x1p63;

    /** Covers the rounding errors in the bounds themselves. */
    private static final double SAFETY_FACTOR = 1 + 1e-9;

    private MagnitudeBounds() {}

    static double computeBound(Vector column, int rowCount) {
        if (column.isWide()) {
            return UNBOUNDED;
        }
        return switch (column.getType().kind()) {
            case BOOLEAN -> 1;
            case DOUBLE -> computeDoubleBound(column.getWords(), rowCount);
            default -> computeIntegerBound(column.getWords(), rowCount);
        };
    }

    static double requireBelow(double bound, double limit) {
        return bound * SAFETY_FACTOR < limit ? bound : UNBOUNDED;
    }

    /** Returns the smallest magnitude that may be outside {@code type}, which is not DOUBLE. */
    static double getLimit(SqlType type) {
        return switch (type.kind()) {
            case INT -> 0x1p31;
            case DECIMAL -> Decimals.toDoublePowerOfTen(type.precision());
            default -> WORD_LIMIT;
        };
    }

    /** Returns at most twice the largest magnitude. */
    public static double computeIntegerBound(long[] words, int rowCount) {
        long bits = 0;
        for (int row = 0; row < rowCount; row++) {
            bits |= words[row] ^ (words[row] >> 63);
        }
        return (double) bits + 1;
    }

    /** Compares only the upper halves of the words, because AVX2 has no maximum of longs. */
    private static double computeDoubleBound(long[] words, int rowCount) {
        int largest = 0;
        for (int row = 0; row < rowCount; row++) {
            largest = Math.max(largest, (int) (words[row] >>> Integer.SIZE) & Integer.MAX_VALUE);
        }
        return Double.longBitsToDouble(((long) largest << Integer.SIZE) | 0xFFFF_FFFFL);
    }
}

package io.bullpen.runtime.over.sum;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.runtime.Estimates;

/** The number of values in a sum, which is in the lowest {@code countBits} bits of its digit 0. */
final class Counts {
    /** Covers 16 rounding errors. */
    private static final double RELATIVE_ERROR = 0x1p-49;

    private Counts() {}

    static int getCount(long lowerDigit, int countBits) {
        return (int) lowerDigit & ((1 << countBits) - 1);
    }

    /** Returns the estimates of results of {@code type} whose {@code values} were computed by {@link Quotients}. */
    static Estimates describeEstimates(double[] values, SqlType type, boolean average) {
        return new Estimates(values, RELATIVE_ERROR, average ? Math.pow(10, -type.scale()) : 0);
    }

    /** Marks each of the first {@code rowCount} rows of {@code target} as NULL whose sum has no values. */
    static void markEmptySums(long[] lowerDigits, int countBits, int rowCount, Vector target) {
        long countMask = (1L << countBits) - 1;
        long signBits = 0;
        for (int row = 0; row < rowCount; row++) {
            signBits |= (lowerDigits[row] & countMask) - 1;
        }
        for (int row = 0; signBits < 0 && row < rowCount; row++) {
            if ((lowerDigits[row] & countMask) == 0) {
                target.getWords()[row] = 0;
                target.setMark(row, Vector.NULL);
            }
        }
    }
}

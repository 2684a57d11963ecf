package io.bullpen.runtime.over.sum;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.runtime.Estimates;
import java.util.stream.IntStream;

/** The number of values in a sum, which is in the lowest {@code countBits} bits of its digit 0. */
final class Counts {
    /** Covers 16 rounding errors. */
    private static final double RELATIVE_ERROR = 0x1p-49;
    /** Multiplying by an element costs a fifth of a division. */
    private static final double[] RECIPROCALS = IntStream.range(0, 1 << 12)
            .mapToDouble(count -> count == 0 ? Double.NaN : 1.0 / count)
            .toArray();

    private Counts() {}

    static int getCount(long lowerDigit, int countBits) {
        return (int) lowerDigit & ((1 << countBits) - 1);
    }

    /** Returns 1 / {@code count}, or NaN if it is 0. */
    static double getReciprocal(int count) {
        return count < RECIPROCALS.length ? RECIPROCALS[count] : 1.0 / count;
    }

    /** Returns the factor that turns a sum of {@code count} values into AVG or SUM. It is NaN if the result is NULL. */
    static double getResultFactor(int count, boolean average) {
        return average ? getReciprocal(count) : RECIPROCALS[-count >>> 31];
    }

    /** Returns the estimates of results of {@code type} whose {@code values} were computed with {@link #getResultFactor}. */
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

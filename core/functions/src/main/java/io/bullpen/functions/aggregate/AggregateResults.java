package io.bullpen.functions.aggregate;

import io.bullpen.data.Decimals;
import io.bullpen.data.EvaluationError;
import io.bullpen.data.Vector;

/** Defines how an exact sum becomes a result, for frames and windows alike: its NULL, its rounding and its overflow. */
public final class AggregateResults {
    private AggregateResults() {}

    /** Stores a computed double in {@code row} of {@code target}, or an overflow if it is not finite. */
    public static void writeDouble(double value, Vector target, int row) {
        if (Double.isFinite(value)) {
            // A negative quotient can underflow to -0.0, which adding zero turns into 0.0.
            target.getWords()[row] = Double.doubleToRawLongBits(value + 0.0);
        } else {
            target.setMark(row, Vector.toMark(EvaluationError.OVERFLOW));
        }
    }

    /**
     * Stores SUM or AVG of doubles, given their exact sum rounded once.
     *
     * @param divisor 0 if there are no values; otherwise 1 for SUM, and their number for AVG
     */
    public static void writeDoubleQuotient(double roundedSum, long divisor, Vector target, int row) {
        if (divisor == 0) {
            target.setMark(row, Vector.NULL);
        } else {
            writeDouble(roundedSum / (double) divisor, target, row);
        }
    }

    /** Is {@link #writeDoubleQuotient} for the sum of integers or decimals that {@link Decimals#divideSum} takes. */
    public static void writeIntegerQuotient(
            long carry, long high, long low, int scale, long divisor, Vector target, int row) {
        if (divisor == 0) {
            target.setMark(row, Vector.NULL);
        } else {
            Decimals.divideSum(carry, high, low, scale, divisor, target, row);
        }
    }
}

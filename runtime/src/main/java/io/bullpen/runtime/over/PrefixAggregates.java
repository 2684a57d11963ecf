package io.bullpen.runtime.over;

import io.bullpen.data.Decimals;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Frame;
import io.bullpen.runtime.expression.MagnitudeBounds;
import java.util.Arrays;
import java.util.function.Supplier;

/** COUNT, and SUM and AVG of exact numbers, as differences of prefix sums. Requires that each sum fits a word. */
final class PrefixAggregates {
    /** Below twice this, truncating the quotient of two doubles gives the quotient of the integers. */
    private static final double MAX_DIVIDEND = 0x1p52;

    private final ArgumentValues values;

    /** The number of values in each frame that was last summed. */
    private final Supplier<Vector> countBuffer;

    PrefixAggregates(ArgumentValues values) {
        this.values = values;
        countBuffer = values.runs.borrower.bindVector(SqlType.BIGINT);
    }

    void countValues(FrameBounds bounds, long[] target) {
        int[] starts = bounds.computeStarts();
        int[] ends = bounds.getEnds();
        if (values.history.hasNulls()) {
            values.history.countNulls(starts, ends, target);
        } else {
            Arrays.fill(target, 0, values.runs.rowCount, 0);
        }
        for (int row = 0; row < values.runs.rowCount; row++) {
            target[row] = ends[row] - starts[row] - target[row];
        }
    }

    void computeSums(FrameBounds bounds, Vector target) {
        countBuffer.get().reset(values.runs.rowCount);
        long[] counts = countBuffer.get().getWords();
        Frame frame = bounds.getFrame();
        if (frame.unit() == Frame.Unit.ROWS && !values.history.hasNulls()) {
            values.history.sumTrailingRows(
                    (int) frame.preceding(), bounds.computeFirstVisible(), target.getWords(), counts);
            return;
        }
        values.history.sumWords(bounds.computeStarts(), bounds.getEnds(), target.getWords());
        countValues(bounds, counts);
        for (int row = 0; row < values.runs.rowCount; row++) {
            if (counts[row] == 0) {
                target.setMark(row, Vector.NULL);
            }
        }
    }

    void computeAverages(FrameBounds bounds, Vector target) {
        computeSums(bounds, target);
        long[] sums = target.getWords();
        long[] counts = countBuffer.get().getWords();
        int rowCount = values.runs.rowCount;
        int scale = values.type.scale();
        long multiplier = Decimals.getPowerOfTen(target.getType().scale() - scale);
        if (MagnitudeBounds.computeIntegerBound(sums, rowCount) * (double) multiplier < MAX_DIVIDEND) {
            divideSums(sums, multiplier, counts, rowCount);
            return;
        }
        for (int row = 0; row < rowCount; row++) {
            if (counts[row] > 0) {
                Decimals.divide(sums[row] >> 63, sums[row], scale, 0, counts[row], 0, target, row);
            }
        }
    }

    /** Rounds half up. Processors have vector instructions to divide doubles, but none to divide integers. */
    private static void divideSums(long[] sums, long multiplier, long[] counts, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            long sign = sums[row] >> 63;
            long dividend = sums[row] * multiplier + (((counts[row] >> 1) ^ sign) - sign);
            sums[row] = (long) ((double) dividend / (double) counts[row]);
        }
    }
}

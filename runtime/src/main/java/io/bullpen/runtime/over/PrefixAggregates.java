package io.bullpen.runtime.over;

import io.bullpen.data.Decimals;
import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.stream.LongStream;

/** COUNT, and SUM and AVG of exact numbers, as differences of prefix sums. Requires that each sum fits a word. */
final class PrefixAggregates {
    /** Multiplying by a reciprocal is exact while the product of the dividend and the count is below 2^63. */
    private static final int COUNT_LIMIT = 1 << 13;

    private static final long MAX_DIVIDEND = Long.MAX_VALUE / COUNT_LIMIT - COUNT_LIMIT;

    /** Element n is 2^63 / n, rounded up and unsigned. */
    private static final long[] RECIPROCALS = LongStream.range(0, COUNT_LIMIT)
            .map(count -> Long.MAX_VALUE / Math.max(count, 1) + 1)
            .toArray();

    private final ArgumentValues values;
    private long[] nullCounts = {};

    PrefixAggregates(ArgumentValues values) {
        this.values = values;
    }

    void computeCounts(int[] starts, int[] ends, Vector target) {
        boolean hasNulls = countNulls(starts, ends);
        long[] counts = target.getWords();
        for (int row = 0; row < values.runs.rowCount; row++) {
            counts[row] = ends[row] - starts[row] - (hasNulls ? nullCounts[row] : 0);
        }
    }

    void computeSums(int[] starts, int[] ends, Vector target) {
        values.history.sumWords(starts, ends, target.getWords());
        if (countNulls(starts, ends)) {
            for (int row = 0; row < values.runs.rowCount; row++) {
                if (nullCounts[row] == ends[row] - starts[row]) {
                    target.setMark(row, Vector.NULL);
                }
            }
        }
    }

    void computeAverages(int[] starts, int[] ends, Vector target) {
        long[] words = target.getWords();
        values.history.sumWords(starts, ends, words);
        boolean hasNulls = countNulls(starts, ends);
        int scale = values.type.scale();
        long multiplier = Decimals.getPowerOfTen(target.getType().scale() - scale);
        long maxMagnitude = MAX_DIVIDEND / multiplier;
        int rowCount = values.runs.rowCount;
        for (int row = 0; row < rowCount; row++) {
            int count = ends[row] - starts[row] - (hasNulls ? (int) nullCounts[row] : 0);
            long sum = words[row];
            long sign = sum >> 63;
            long magnitude = (sum ^ sign) - sign;
            if (count == 0) {
                target.setMark(row, Vector.NULL);
            } else if (count < COUNT_LIMIT && magnitude <= maxMagnitude) {
                long dividend = magnitude * multiplier + (count >> 1);
                words[row] = (Math.unsignedMultiplyHigh(dividend << 1, RECIPROCALS[count]) ^ sign) - sign;
            } else {
                Decimals.divide(sign, sum, scale, 0, count, 0, target, row);
            }
        }
    }

    private boolean countNulls(int[] starts, int[] ends) {
        if (values.history.hasNulls()) {
            nullCounts = LongArrays.grow(nullCounts, values.runs.rowCount);
            values.history.countNulls(starts, ends, nullCounts);
        }
        return values.history.hasNulls();
    }
}

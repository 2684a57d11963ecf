package io.bullpen.functions.aggregate;

import io.bullpen.data.Decimals;
import io.bullpen.data.Int128;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.functions.Parameter;
import java.math.BigDecimal;

/** Computes a percentile with integer ranks. Its fraction is a whole number of billionths. */
final class Percentile {
    private static final long BILLION = Math.powExact(10L, Parameter.Fraction.SCALE);

    private final long billionths;

    Percentile(double fraction) {
        billionths = Math.round(fraction * BILLION);
    }

    /** Stores the least value that at least the fraction of the values do not exceed. A negative fraction reverses the order. */
    void writeDiscrete(RankedValues values, Vector target, int row) {
        if (values.size() == 0) {
            target.setMark(row, Vector.NULL);
            return;
        }
        long laterCount = Math.min(multiplyCount(values.size(), BILLION - Math.abs(billionths)), values.size() - 1);
        int node = values.findNode(billionths < 0 ? laterCount : values.size() - 1 - laterCount);
        target.setWide(row, values.getHighWord(node), values.getLowWord(node));
    }

    /** Stores the linear interpolation between the values around the rank {@code fraction * (n - 1)}. */
    void writeContinuous(RankedValues values, Vector target, int row) {
        if (values.size() == 0) {
            target.setMark(row, Vector.NULL);
            return;
        }
        long rank = multiplyCount(values.size() - 1, billionths);
        long weight = (values.size() - 1) % BILLION * billionths % BILLION;
        int lower = values.findNode(rank);
        int upper = weight == 0 ? lower : values.findNode(rank + 1);
        if (values.getType().kind() == TypeKind.DOUBLE) {
            double start = Double.longBitsToDouble(values.getLowWord(lower));
            double end = Double.longBitsToDouble(values.getLowWord(upper));
            AggregateResults.writeDouble(start + (end - start) * ((double) weight / BILLION), target, row);
        } else {
            interpolateExactly(values, lower, upper, weight, target, row);
        }
    }

    private static void interpolateExactly(
            RankedValues values, int lower, int upper, long weight, Vector target, int row) {
        int scale = values.getType().scale();
        long start = values.getLowWord(lower);
        long end = values.getLowWord(upper);
        if (values.getHighWord(lower) == start >> 63 && values.getHighWord(upper) == end >> 63) {
            long startLow = start * (BILLION - weight);
            long high = Int128.addHigh(
                    Math.multiplyHigh(start, BILLION - weight), startLow, Math.multiplyHigh(end, weight), end * weight);
            Decimals.divideSum(0, high, startLow + end * weight, scale, BILLION, target, row);
        } else {
            BigDecimal wideStart = Decimals.toBigDecimal(values.getHighWord(lower), start, scale);
            BigDecimal distance =
                    Decimals.toBigDecimal(values.getHighWord(upper), end, scale).subtract(wideStart);
            Decimals.store(
                    wideStart.add(distance.multiply(BigDecimal.valueOf(weight, Parameter.Fraction.SCALE))),
                    target,
                    row);
        }
    }

    /** Returns {@code count * billionths / 10^9}, rounded down, without overflow. */
    private static long multiplyCount(long count, long billionths) {
        return count / BILLION * billionths + count % BILLION * billionths / BILLION;
    }
}

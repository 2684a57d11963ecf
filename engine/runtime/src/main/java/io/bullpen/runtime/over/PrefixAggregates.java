package io.bullpen.runtime.over;

import io.bullpen.data.Decimals;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.runtime.expression.MagnitudeBounds;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;

/** COUNT, SUM and AVG of bounded frames, as differences of prefix sums. The last two require {@link #canSum}. */
final class PrefixAggregates {
    /** Outweighs three rounding errors, and so moves a tie away from zero. */
    private static final double TIE_FACTOR = 1 + 0x1p-51;

    /** Below this, {@link #TIE_FACTOR} moves no other quotient to or across a tie. */
    private static final double MAX_DIVIDEND = 0x1p49;

    private final ArgumentValues values;
    private final boolean sumsDoubles;
    private final Supplier<Counts> countBuffer;
    private final Supplier<Vector> highWordBuffer;

    /** The number of values in each frame that was last counted. */
    private static final class Counts {
        int[] elements = {};
    }

    PrefixAggregates(ArgumentValues values) {
        this.values = values;
        sumsDoubles = values.type.kind() == TypeKind.DOUBLE;
        countBuffer = values.runs.borrower.bindBuffer(Counts.class, Counts::new);
        highWordBuffer = values.runs.borrower.bindVector(SqlType.BIGINT);
    }

    boolean canSum(FrameBounds bounds) {
        long rowCount = bounds.getMaxFrameRows();
        return sumsDoubles
                ? values.history.canSumDoubles(rowCount)
                : values.history.canSumInWord(rowCount) || values.history.canSumHighWords(rowCount);
    }

    void computeCounts(FrameBounds bounds, long[] target) {
        int[] counts = countValues(describeFrames(bounds), target);
        for (int row = 0; row < values.runs.rowCount; row++) {
            target[row] = counts[row];
        }
    }

    void computeSums(FrameBounds bounds, Vector target) {
        if (canExceedWord(bounds)) {
            computeWideQuotients(bounds, _ -> 1, target);
            return;
        }
        RowHistory.Frames frames = describeFrames(bounds);
        int[] counts = countValues(frames, target.getWords());
        if (sumsDoubles) {
            values.history.sumDoubles(frames, target.getWords());
        } else {
            values.history.sumWords(frames, target.getWords());
        }
        for (int row = 0; values.history.hasNulls() && row < values.runs.rowCount; row++) {
            if (counts[row] == 0) {
                target.setMark(row, Vector.NULL);
                counts[row] = 1;
            }
        }
    }

    void computeAverages(FrameBounds bounds, Vector target) {
        if (canExceedWord(bounds)) {
            computeWideQuotients(bounds, count -> count, target);
            return;
        }
        computeSums(bounds, target);
        long[] sums = target.getWords();
        int[] counts = countBuffer.get().elements;
        int rowCount = values.runs.rowCount;
        if (sumsDoubles) {
            divideDoubles(sums, counts, rowCount);
            return;
        }
        int scale = values.type.scale();
        long multiplier = Decimals.getPowerOfTen(target.getType().scale() - scale);
        if (MagnitudeBounds.computeIntegerBound(sums, rowCount) * (double) multiplier < MAX_DIVIDEND) {
            divideSums(sums, (double) multiplier * TIE_FACTOR, counts, rowCount);
            return;
        }
        for (int row = 0; row < rowCount; row++) {
            Decimals.divide(sums[row] >> 63, sums[row], scale, 0, counts[row], 0, target, row);
        }
    }

    private boolean canExceedWord(FrameBounds bounds) {
        return !sumsDoubles && !values.history.canSumInWord(bounds.getMaxFrameRows());
    }

    /** Divides each 128-bit sum by the divisor that {@code divisorOfCount} gives for its number of values. */
    private void computeWideQuotients(FrameBounds bounds, IntUnaryOperator divisorOfCount, Vector target) {
        RowHistory.Frames frames = describeFrames(bounds);
        long[] lowWords = target.getWords();
        int[] counts = countValues(frames, lowWords);
        highWordBuffer.get().reset(values.runs.rowCount);
        long[] highWords = highWordBuffer.get().getWords();
        values.history.sumWords(frames, lowWords);
        values.history.sumHighWords(frames, lowWords, highWords);
        for (int row = 0; row < values.runs.rowCount; row++) {
            if (counts[row] == 0) {
                target.setMark(row, Vector.NULL);
            } else {
                int divisor = divisorOfCount.applyAsInt(counts[row]);
                Decimals.divideSum(0, highWords[row], lowWords[row], values.type.scale(), divisor, target, row);
            }
        }
    }

    /** Also writes the number of rows in each frame to {@code countBuffer}. */
    private RowHistory.Frames describeFrames(FrameBounds bounds) {
        int rowCount = values.runs.rowCount;
        Counts buffer = countBuffer.get();
        buffer.elements = IntArrays.grow(buffer.elements, rowCount, 0);
        int[] counts = buffer.elements;
        if (bounds.hasLongRunsOfFullFrames()) {
            Arrays.fill(counts, 0, rowCount, (int) bounds.getMaxFrameRows());
            return values.history.describeFullFrames((int) bounds.getFrame().preceding());
        }
        int[] starts = bounds.computeStarts();
        int[] ends = bounds.getEnds();
        for (int row = 0; row < rowCount; row++) {
            counts[row] = ends[row] - starts[row];
        }
        return values.history.describeFrames(starts, bounds.findPeerEnds());
    }

    /** Returns the number of values in each frame that are not NULL. Overwrites {@code scratch}. */
    private int[] countValues(RowHistory.Frames frames, long[] scratch) {
        int[] counts = countBuffer.get().elements;
        if (values.history.hasNulls()) {
            values.history.countNulls(frames, scratch);
            for (int row = 0; row < values.runs.rowCount; row++) {
                counts[row] -= (int) scratch[row];
            }
        }
        return counts;
    }

    private static void divideDoubles(long[] sums, int[] counts, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            sums[row] = Double.doubleToRawLongBits(Double.longBitsToDouble(sums[row]) / counts[row]);
        }
    }

    /** Rounds half up. Processors have vector instructions to divide doubles, but none to divide integers. */
    private static void divideSums(long[] sums, double multiplier, int[] counts, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            sums[row] = (long) Math.rint((double) sums[row] * multiplier / counts[row]);
        }
    }
}

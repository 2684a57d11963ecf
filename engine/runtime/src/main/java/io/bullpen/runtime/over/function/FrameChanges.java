package io.bullpen.runtime.over.function;

import static io.bullpen.runtime.MaskKernels.LONGS;

import io.bullpen.runtime.over.block.RowSelection;
import jdk.incubator.vector.LongVector;

/**
 * Loops over one digit of the values that enter and leave the frames of a selection. They write the sum of each row's frame to
 * {@code sums}, advance {@code runSums} from the start to the end of each run, and may overwrite {@code leaving}.
 */
final class FrameChanges {
    private FrameChanges() {}

    /** Writes the sum of the first i + 1 of {@code rows} of {@code digits} to element i + 1 of {@code prefixSums}. */
    static void computePrefixSums(long[] digits, int[] rows, int count, long[] prefixSums) {
        long sum = 0;
        prefixSums[0] = 0;
        for (int row = 0; row < count; row++) {
            sum += digits[rows[row]];
            prefixSums[row + 1] = sum;
        }
    }

    /** For a ROWS frame of {@code limit} rows. {@code listStarts} has the index of the first of each run in {@code leaving}. */
    static void sumLongRuns(
            RowSelection selection,
            int limit,
            long[] prefixSums,
            long[] leaving,
            int[] listStarts,
            long[] runSums,
            long[] sums) {
        int[] starts = selection.getStarts();
        int runCount = selection.getRunCount();
        replaceByPrefixSums(leaving, listStarts[runCount]);
        for (int run = 0; run < runCount; run++) {
            int start = starts[run];
            int end = starts[run + 1];
            int first = listStarts[run];
            int count = listStarts[run + 1] - first;
            long addend = runSums[run] - prefixSums[start] + leaving[first];
            int index = 0;
            do {
                LongVector.fromArray(LONGS, prefixSums, start + 1 + index)
                        .sub(LongVector.fromArray(LONGS, leaving, first + 1 + index))
                        .add(addend)
                        .intoArray(sums, start + index);
                index += LONGS.length();
            } while (index < count);
            for (int row = start + count; row < end; row += LONGS.length()) {
                LongVector.fromArray(LONGS, prefixSums, row + 1)
                        .sub(LongVector.fromArray(LONGS, prefixSums, row + 1 - limit))
                        .intoArray(sums, row);
            }
            runSums[run] = sums[end - 1];
        }
    }

    /** Completes {@code leaving}, which has an element per row of a ROWS frame, with the rows of the tile that leave it. */
    static void copyTileRows(RowSelection selection, int limit, long[] digits, int[] rows, long[] leaving) {
        int[] starts = selection.getStarts();
        int runCount = limit < selection.getLongestRunLength() ? selection.getRunCount() : 0;
        for (int run = 0; run < runCount; run++) {
            for (int row = starts[run] + limit; row < starts[run + 1]; row++) {
                leaving[row] = digits[rows[row - limit]];
            }
        }
    }

    /** Writes the total of the values that leave a RANGE frame at each row. A difference of prefix sums needs no branch. */
    static void addLeavingValues(long[] leaving, int[] leavingEnds, int rowCount, long[] totals) {
        replaceByPrefixSums(leaving, leavingEnds[rowCount - 1]);
        long previousTotal = 0;
        for (int row = 0; row < rowCount; row++) {
            long nextTotal = leaving[leavingEnds[row]];
            totals[row] = nextTotal - previousTotal;
            previousTotal = nextTotal;
        }
    }

    /** At row i, element {@code rows[i]} of {@code digits} enters, and element i of {@code leaving}, which may be {@code sums}, leaves. */
    static void sumRows(
            RowSelection selection, long[] digits, int[] rows, long[] leaving, long[] runSums, long[] sums) {
        if (!selection.hasLongRuns()) {
            int[] runsByRow = selection.getRunsByRow();
            for (int row = 0, rowCount = selection.getRowCount(); row < rowCount; row++) {
                long sum = runSums[runsByRow[row]] + (digits[rows[row]] - leaving[row]);
                runSums[runsByRow[row]] = sum;
                sums[row] = sum;
            }
            return;
        }
        int[] starts = selection.getStarts();
        for (int run = 0; run < selection.getRunCount(); run++) {
            long sum = runSums[run];
            for (int row = starts[run], end = starts[run + 1]; row < end; row++) {
                sum += digits[rows[row]] - leaving[row];
                sums[row] = sum;
            }
            runSums[run] = sum;
        }
    }

    /** Replaces each element up to the index {@code count} by the sum of those before it. */
    private static void replaceByPrefixSums(long[] digits, int count) {
        long sum = 0;
        for (int i = 0; i <= count; i++) {
            long addend = digits[i];
            digits[i] = sum;
            sum += addend;
        }
    }
}

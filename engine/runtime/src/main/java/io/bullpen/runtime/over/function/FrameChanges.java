package io.bullpen.runtime.over.function;

import io.bullpen.runtime.over.block.RowSelection;

/**
 * One digit of the values that enter and leave the frames of a selection. Its methods write the sum of each row's frame to
 * {@code sums}, and advance {@code runSums} from the start to the end of each run. They may overwrite {@code leaving}.
 *
 * @param enteringRows has the index in {@code entering} of each row
 * @param leavingIndexes is what the cursor returned together with {@code leaving}
 */
@SuppressWarnings("ArrayRecordComponent") // It only passes buffers to loops.
record FrameChanges(long[] entering, int[] enteringRows, long[] leaving, int[] leavingIndexes) {
    void sumRowsFrames(RowSelection selection, int limit, long[] runSums, long[] sums) {
        if (selection.hasLongRuns()) {
            sumLongRuns(selection, limit, runSums, sums);
            return;
        }
        int[] starts = selection.getStarts();
        for (int run = 0, runCount = limit < selection.getLongestRunLength() ? selection.getRunCount() : 0;
                run < runCount;
                run++) {
            for (int row = starts[run] + limit; row < starts[run + 1]; row++) {
                leaving[row] = entering[enteringRows[row - limit]];
            }
        }
        sumShortRuns(selection.getRunsByRow(), selection.getRowCount(), leaving, runSums, sums);
    }

    /** Any number of values can leave at a row. A difference of prefix sums adds them up without a branch. */
    void sumRangeFrames(RowSelection selection, long[] runSums, long[] sums) {
        int rowCount = selection.getRowCount();
        long total = 0;
        for (int i = 0, count = leavingIndexes[rowCount - 1]; i <= count; i++) {
            long addend = leaving[i];
            leaving[i] = total;
            total += addend;
        }
        long previousTotal = 0;
        for (int row = 0; row < rowCount; row++) {
            long nextTotal = leaving[leavingIndexes[row]];
            sums[row] = nextTotal - previousTotal;
            previousTotal = nextTotal;
        }
        if (!selection.hasLongRuns()) {
            sumShortRuns(selection.getRunsByRow(), rowCount, sums, runSums, sums);
            return;
        }
        int[] starts = selection.getStarts();
        for (int run = 0; run < selection.getRunCount(); run++) {
            runSums[run] = sumRows(starts[run], starts[run + 1], sums, 0, runSums[run], sums);
        }
    }

    private void sumLongRuns(RowSelection selection, int limit, long[] runSums, long[] sums) {
        int[] starts = selection.getStarts();
        for (int run = 0; run < selection.getRunCount(); run++) {
            int end = starts[run + 1];
            int storedEnd = Math.min(end, starts[run] + limit);
            long sum = sumRows(starts[run], storedEnd, leaving, leavingIndexes[run] - starts[run], runSums[run], sums);
            runSums[run] = storedEnd < end ? sumTileRows(storedEnd, end, limit, sum, sums) : sum;
        }
    }

    /** Subtracts the element of {@code subtrahends} at {@code offset} from each row. Returns the last sum. */
    private long sumRows(int start, int end, long[] subtrahends, int offset, long previousSum, long[] sums) {
        long sum = previousSum;
        for (int row = start; row < end; row++) {
            sum += entering[enteringRows[row]] - subtrahends[row + offset];
            sums[row] = sum;
        }
        return sum;
    }

    private long sumTileRows(int start, int end, int limit, long previousSum, long[] sums) {
        long sum = previousSum;
        for (int row = start; row < end; row++) {
            sum += entering[enteringRows[row]] - entering[enteringRows[row - limit]];
            sums[row] = sum;
        }
        return sum;
    }

    private void sumShortRuns(int[] runsByRow, int rowCount, long[] subtrahends, long[] runSums, long[] sums) {
        for (int row = 0; row < rowCount; row++) {
            long sum = runSums[runsByRow[row]] + (entering[enteringRows[row]] - subtrahends[row]);
            runSums[runsByRow[row]] = sum;
            sums[row] = sum;
        }
    }
}

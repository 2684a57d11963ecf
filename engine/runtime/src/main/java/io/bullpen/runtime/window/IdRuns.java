package io.bullpen.runtime.window;

import io.bullpen.data.Vector;

/** The ranges of adjacent rows of a batch that have one key ID. A batch in key order has few, even by a joined key. */
final class IdRuns {
    private final int[] starts = new int[Vector.BATCH_CAPACITY + 1];
    private int count;

    void findRuns(int[] keyIds, int rowCount) {
        int runCount = 1;
        for (int row = 1; row < rowCount; row++) {
            starts[runCount] = row;
            runCount += -(keyIds[row] ^ keyIds[row - 1]) >>> 31;
        }
        count = runCount;
    }

    int getCount() {
        return count;
    }

    /**
     * Restricts the runs to the {@code selectedCount} rows of {@code mask}, and returns how many remain. Writes their
     * starts among those rows to {@code selectedStarts}, followed by {@code selectedCount}.
     */
    int selectRuns(long[] mask, int selectedCount, int[] selectedStarts) {
        selectedStarts[0] = 0;
        int runCount = 0;
        int wordIndex = 0;
        int rowsBeforeWord = 0;
        for (int run = 1; run < count; run++) {
            while (wordIndex < starts[run] / Long.SIZE) {
                rowsBeforeWord += Long.bitCount(mask[wordIndex++]);
            }
            int end = rowsBeforeWord + Long.bitCount(mask[wordIndex] & ~(-1L << starts[run]));
            runCount = appendRunUnlessEmpty(selectedStarts, runCount, end);
        }
        return appendRunUnlessEmpty(selectedStarts, runCount, selectedCount);
    }

    private static int appendRunUnlessEmpty(int[] runStarts, int runCount, int end) {
        runStarts[runCount + 1] = end;
        return runCount + Integer.signum(end - runStarts[runCount]);
    }
}

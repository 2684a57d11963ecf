package io.bullpen.runtime.over.block;

import io.bullpen.data.Vector;
import io.bullpen.runtime.Origin;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.Runs;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** Divides consecutive rows into runs, each of which has the rows of one key. */
public final class KeyRuns {
    /** Finding the end of a run in a mask costs as much as visiting this many rows. */
    private static final int MIN_ROWS_PER_RANKED_RUN = 2;

    private final Runs longRuns = new Runs();
    private int count;
    private int[] starts = {0};
    private int[] keyIds = {};
    private int[] runsByRow = {};
    private int[] wordRanks = {};
    private boolean hasRunsByRow;

    public int getCount() {
        return count;
    }

    public int getRowCount() {
        return starts[count];
    }

    /** Returns the first row of each run, followed by the row count. */
    public int[] getStarts() {
        return starts;
    }

    public int getStart(int run) {
        return starts[run];
    }

    public int getEnd(int run) {
        return starts[run + 1];
    }

    public int getLength(int run) {
        return starts[run + 1] - starts[run];
    }

    /** Returns the key ID of each run, for reading or writing. */
    public int[] getKeyIds() {
        return keyIds;
    }

    public int getKeyId(int run) {
        return keyIds[run];
    }

    /** Returns true if a loop per run is faster than one loop over all rows. See {@link Runs}. */
    public boolean areLong() {
        return Runs.areLong(count, getRowCount());
    }

    public int[] getRunsByRow() {
        if (!hasRunsByRow) {
            hasRunsByRow = true;
            computeRunsByRow();
        }
        return runsByRow;
    }

    /** Returns the run of {@code row}, without the cost of {@link #getRunsByRow}. */
    public int findRun(int row) {
        int index = Arrays.binarySearch(starts, 0, count, row);
        return index >= 0 ? index : -index - 2;
    }

    /** Removes all runs, and makes room for {@code capacity} of them. */
    public void reset(int capacity) {
        starts = IntArrays.grow(starts, capacity + 1, 0);
        keyIds = IntArrays.grow(keyIds, capacity, 0);
        count = 0;
        hasRunsByRow = false;
    }

    /** Appends a run, unless {@code length} is 0. */
    public void addRun(int keyId, int length) {
        keyIds[count] = keyId;
        starts[count + 1] = starts[count] + length;
        count += -length >>> 31;
    }

    /** Replaces the runs by those of {@code keyColumns}. Their key IDs are unspecified. */
    public void findRuns(Vector[] keyColumns, int rowCount) {
        reset(rowCount);
        if (longRuns.tryFindLongRuns(keyColumns, rowCount)) {
            count = longRuns.getCount();
            System.arraycopy(longRuns.getStarts(), 0, starts, 0, count + 1);
            return;
        }
        int[] flags = clearRunsByRow(rowCount);
        flags[0] = 1;
        for (Vector column : keyColumns) {
            flagChanges(column, rowCount, flags);
        }
        count = replaceFlagsByRuns(flags, rowCount, starts);
        hasRunsByRow = true;
    }

    /**
     * Replaces the runs by those of {@code rowCount} rows of {@code subset}, after its first {@code skippedCount}.
     *
     * @param source the runs of the subset's whole batch
     */
    public void selectRows(KeyRuns source, Origin subset, int skippedCount, int rowCount) {
        reset(source.count);
        if (rowCount < MIN_ROWS_PER_RANKED_RUN * source.count) {
            selectByRow(source, subset.readRows(), skippedCount, rowCount);
        } else {
            selectByRank(source, subset.readMask(), skippedCount, rowCount);
        }
    }

    private void selectByRow(KeyRuns source, int[] sourceRows, int skippedCount, int rowCount) {
        runsByRow = IntArrays.grow(runsByRow, rowCount, 0);
        int[] sourceRuns = source.getRunsByRow();
        int previousRun = -1;
        for (int row = 0; row < rowCount; row++) {
            int sourceRun = sourceRuns[sourceRows[skippedCount + row]];
            runsByRow[row] = (previousRun - sourceRun) >>> 31;
            previousRun = sourceRun;
        }
        count = replaceFlagsByRuns(runsByRow, rowCount, starts);
        hasRunsByRow = true;
        for (int run = 0; run < count; run++) {
            keyIds[run] = source.keyIds[sourceRuns[sourceRows[skippedCount + starts[run]]]];
        }
    }

    /** Counts the bits of {@code mask} before the end of each run, and visits no row. */
    private void selectByRank(KeyRuns source, long[] mask, int skippedCount, int rowCount) {
        int wordCount = RowMask.countWords(source.getRowCount());
        wordRanks = IntArrays.grow(wordRanks, wordCount, 0);
        for (int word = 0, rank = -skippedCount; word < wordCount; word++) {
            wordRanks[word] = rank;
            rank += Long.bitCount(mask[word]);
        }
        for (int run = 1; run <= source.count; run++) {
            int lastRow = source.starts[run] - 1;
            int rank = wordRanks[lastRow >> 6] + Long.bitCount(mask[lastRow >> 6] << ~lastRow);
            starts[run] = Math.max(Math.min(rank, rowCount), 0);
        }
        int next = 0;
        int start = 0;
        for (int run = 0; run < source.count; run++) {
            int end = starts[run + 1];
            keyIds[next] = source.keyIds[run];
            starts[next + 1] = end;
            next += (start - end) >>> 31;
            start = end;
        }
        count = next;
    }

    private int[] clearRunsByRow(int rowCount) {
        runsByRow = IntArrays.grow(runsByRow, rowCount, 0);
        Arrays.fill(runsByRow, 0, rowCount, 0);
        return runsByRow;
    }

    private void computeRunsByRow() {
        int rowCount = getRowCount();
        int[] flags = clearRunsByRow(rowCount);
        for (int run = 1; run < count; run++) {
            flags[starts[run]] = 1;
        }
        int run = 0;
        for (int row = 0; row < rowCount; row++) {
            run += flags[row];
            flags[row] = run;
        }
    }

    /** Sets the flag of each row that differs from its predecessor to 1. */
    private static void flagChanges(Vector column, int rowCount, int[] flags) {
        long[] words = column.getWords();
        if (column.isPlain()) {
            for (int row = 1; row < rowCount; row++) {
                long difference = words[row] ^ words[row - 1];
                flags[row] |= (int) ((difference | -difference) >>> 63);
            }
            return;
        }
        for (int row = 1; row < rowCount; row++) {
            byte mark = column.getMark(row);
            long difference = (words[row] ^ words[row - 1]) | (column.getHighWord(row) ^ column.getHighWord(row - 1));
            difference = (mark == Vector.PRESENT ? difference : 0) | (mark ^ column.getMark(row - 1));
            flags[row] |= (int) ((difference | -difference) >>> 63);
        }
    }

    /** Returns the run count. Has no branch on the data, because the lengths of short runs are unpredictable. */
    private static int replaceFlagsByRuns(int[] runsByRow, int rowCount, int[] runStarts) {
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            runStarts[count] = row;
            count += runsByRow[row];
            runsByRow[row] = count - 1;
        }
        runStarts[count] = rowCount;
        return count;
    }
}

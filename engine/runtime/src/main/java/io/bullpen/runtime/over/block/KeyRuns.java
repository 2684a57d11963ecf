package io.bullpen.runtime.over.block;

import io.bullpen.data.Vector;
import io.bullpen.runtime.Origin;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.Runs;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/** Divides consecutive rows into runs, each of which has the rows of one key. */
public final class KeyRuns {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

    /** The elements that arrays by run or by row have beyond their last, so that a vector can be loaded at any index. */
    public static final int PADDING = INTS.length();

    private final Runs longRuns = new Runs();
    private int count;
    private int[] starts = {0};
    private int[] keyIds = {};
    private int[] runsByRow = {};
    private int[] wordRanks = {};
    private boolean hasRunsByRow;

    private int[] lengths = {};

    /** Is 0 until it and {@code lengths} are computed. */
    private int maxLength;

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

    /** Returns the length of each run. */
    public int[] getLengths() {
        if (maxLength == 0) {
            computeLengths();
        }
        return lengths;
    }

    public int getMaxLength() {
        if (maxLength == 0) {
            computeLengths();
        }
        return maxLength;
    }

    /** Copies each element of {@code source} to the row of {@code target} that is {@code distance} later in its run, if any. */
    public void copyWithinRuns(long[] source, int distance, long[] target) {
        int[] runs = getRunsByRow();
        int rowCount = getRowCount();
        for (int row = distance; row < rowCount; row++) {
            long otherRunMask = ((long) runs[row - distance] - runs[row]) >> 63;
            target[row] = (target[row] & otherRunMask) | (source[row - distance] & ~otherRunMask);
        }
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
        starts = IntArrays.grow(starts, capacity + 1 + PADDING, 0);
        keyIds = IntArrays.grow(keyIds, capacity, 0);
        count = 0;
        maxLength = 0;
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
        if (rowCount == source.getRowCount()) {
            copyRuns(source);
        } else if (!Runs.areLong(source.count, rowCount)) {
            selectByRow(source, subset.readRows(), skippedCount, rowCount);
        } else {
            selectByRank(source, subset.readMask(), skippedCount, rowCount);
        }
    }

    private void selectByRow(KeyRuns source, int[] sourceRows, int skippedCount, int rowCount) {
        runsByRow = IntArrays.grow(runsByRow, rowCount + PADDING, 0);
        int[] sourceRuns = source.getRunsByRow();
        int[] rowRuns = runsByRow;
        int[] runStarts = starts;
        int previousRun = -1;
        int nextRun = 0;
        for (int row = 0; row < rowCount; row++) {
            int sourceRun = sourceRuns[sourceRows[skippedCount + row]];
            runStarts[nextRun] = row;
            nextRun += (previousRun - sourceRun) >>> 31;
            rowRuns[row] = nextRun - 1;
            previousRun = sourceRun;
        }
        count = nextRun;
        runStarts[count] = rowCount;
        hasRunsByRow = true;
        int[] sourceKeyIds = source.keyIds;
        int[] runKeyIds = keyIds;
        for (int run = 0; run < nextRun; run++) {
            runKeyIds[run] = sourceKeyIds[sourceRuns[sourceRows[skippedCount + runStarts[run]]]];
        }
    }

    private void copyRuns(KeyRuns source) {
        count = source.count;
        System.arraycopy(source.starts, 0, starts, 0, count + 1);
        System.arraycopy(source.keyIds, 0, keyIds, 0, count);
        if (!areLong()) {
            runsByRow = IntArrays.grow(runsByRow, getRowCount() + PADDING, 0);
            System.arraycopy(source.getRunsByRow(), 0, runsByRow, 0, getRowCount());
            hasRunsByRow = true;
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

    private void computeLengths() {
        lengths = IntArrays.grow(lengths, count + PADDING, 0);
        for (int run = 0; run < count; run += INTS.length()) {
            IntVector.fromArray(INTS, starts, run + 1)
                    .sub(IntVector.fromArray(INTS, starts, run))
                    .intoArray(lengths, run);
        }
        int max = 0;
        for (int run = 0; run < count; run++) {
            max = Math.max(max, lengths[run]);
        }
        maxLength = max;
    }

    private int[] clearRunsByRow(int rowCount) {
        runsByRow = IntArrays.grow(runsByRow, rowCount + PADDING, 0);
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

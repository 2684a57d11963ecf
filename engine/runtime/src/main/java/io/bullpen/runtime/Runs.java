package io.bullpen.runtime;

import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * The runs of a batch, which are the longest ranges of adjacent rows with equal keys. If they are <em>long</em>, an
 * operator runs a vectorized loop per run. Otherwise it loops over all rows, because the end of each run would cost a
 * mispredicted branch.
 */
public final class Runs {
    private static final int MIN_MEAN_LENGTH = 16;

    /** The number of short runs after which the search ends, unless long ones have preceded them. */
    private static final int TOLERATED_RUN_COUNT = 4;

    private int[] starts = {0};
    private int count;

    public static boolean areLong(int runCount, int rowCount) {
        return runCount <= rowCount / MIN_MEAN_LENGTH;
    }

    /** Returns the first index in (start, end) whose word differs from that at {@code start}, or else {@code end}. */
    public static int findRunEnd(long[] words, int start, int end) {
        int lastOffset = Arrays.mismatch(words, start, end - 1, words, start + 1, end);
        return lastOffset < 0 ? end : start + lastOffset + 1;
    }

    /** Finds the runs and returns true if they are long. It ends early if they are not, or if a key is not plain. */
    public boolean tryFindLongRuns(Vector[] keys, int rowCount) {
        for (Vector key : keys) {
            if (!key.isPlain()) {
                return false;
            }
        }
        starts = IntArrays.grow(starts, rowCount / MIN_MEAN_LENGTH + TOLERATED_RUN_COUNT + 1, 1);
        count = 0;
        while (starts[count] < rowCount) {
            if (!areLong(count + 1 - TOLERATED_RUN_COUNT, starts[count]) || !areLong(count + 1, rowCount)) {
                return false;
            }
            starts[count + 1] = findKeyChange(keys, starts[count], rowCount);
            count++;
        }
        return true;
    }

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

    private static int findKeyChange(Vector[] keys, int start, int rowCount) {
        int end = rowCount;
        for (Vector key : keys) {
            end = findRunEnd(key.getWords(), start, end);
        }
        return end;
    }
}

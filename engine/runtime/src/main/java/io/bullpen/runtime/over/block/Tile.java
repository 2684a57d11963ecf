package io.bullpen.runtime.over.block;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BatchScope;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.state.KeyTable;
import io.bullpen.runtime.tile.TileRuns;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;

/** The current batch before the filters of a group's operators, and its runs. A key has at most one run in it. */
public final class Tile {
    private static final int MIN_LONG_RUN_LENGTH = 128;

    private final BatchScope scope;
    private final TileRuns runs;

    /** For each word of a mask, the number of runs that start before it. */
    private final int[] runRanks = new int[RowMask.countWords(Vector.BATCH_CAPACITY)];

    private long[] firstRows = {};
    private int[] keyIds = {};
    private int runCount;
    private long number;

    public Tile(BatchScope scope, List<Expression> keys) {
        this.scope = scope;
        runs = TileRuns.shareIn(scope, keys);
    }

    /** Finds the runs of the scope's next batch, and adds its keys to {@code keys}. */
    public void loadBatch(KeyTable keys) {
        number++;
        runCount = runs.readRunCount();
        firstRows = runs.readFirstRows();
        keyIds = IntArrays.grow(keyIds, runCount, 0);
        System.arraycopy(runs.readRunKeyIds(keys), 0, keyIds, 0, runCount);
        int rank = 0;
        for (int word = 0, wordCount = RowMask.countWords(getRowCount()); word < wordCount; word++) {
            runRanks[word] = rank;
            rank += Long.bitCount(firstRows[word]);
        }
    }

    public BatchScope getScope() {
        return scope;
    }

    /** Returns a number that differs for each batch. */
    public long getNumber() {
        return number;
    }

    public int getRowCount() {
        return scope.getRowCount();
    }

    public int getRunCount() {
        return runCount;
    }

    /** Returns true if runs are so long that a history receives only the last rows of each. */
    public boolean hasLongRuns() {
        return getRowCount() >= MIN_LONG_RUN_LENGTH * runCount;
    }

    /** Returns the first row of each run, followed by the row count. */
    public int[] getStarts() {
        return runs.readStarts();
    }

    /** Returns the ID of the key of each run. */
    public int[] getKeyIds() {
        return keyIds;
    }

    long[] getFirstRows() {
        return firstRows;
    }

    int[] getRunRanks() {
        return runRanks;
    }
}

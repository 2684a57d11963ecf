package io.bullpen.runtime.over.block;

import io.bullpen.runtime.Origin;
import io.bullpen.runtime.RowMask;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Some rows of a {@link Tile}, numbered from 0, and their runs. No run is empty. */
public final class RowSelection {
    /** Loops that prefetch take this many runs at a time. The cache lines of all keys of a tile would not stay in the L2 cache. */
    public static final int BLOCK_RUNS = 256;

    /** From this mean length, a loop per run is faster than one loop over all rows, although each run ends in a misprediction. */
    private static final int MIN_LONG_RUN_LENGTH = 8;

    private final RankedMask ranked = new RankedMask();
    private int[] starts = {};
    private int[] tileRuns = {};
    private int[] keyIds = {};
    private int[] tileRows = {};
    private int[] runsByRow = {};
    private @Nullable Origin origin;
    private int rowCount;
    private int runCount;
    private boolean complete;
    private boolean hasTileRows;
    private boolean hasRunsByRow;

    /** Selects the rows of {@code tile} that are in {@code words}, which has the layout of a {@link RowMask}. Any {@code newOrigin} has those rows. */
    public void selectRows(Tile tile, long[] words, @Nullable Origin newOrigin) {
        origin = newOrigin;
        rowCount = ranked.copyFrom(words, tile.getRowCount());
        starts = IntArrays.grow(starts, tile.getRunCount() + 1, 0);
        tileRuns = IntArrays.grow(tileRuns, tile.getRunCount(), 0);
        keyIds = IntArrays.grow(keyIds, tile.getRunCount(), 0);
        long[] firstRows = tile.getFirstRows();
        int[] runRanks = tile.getRunRanks();
        int[] tileKeyIds = tile.getKeyIds();
        int rank = 0;
        int run = 0;
        long carry = 0;
        for (int word = 0, wordCount = getMask().getWordCount(); word < wordCount; word++) {
            // An addition carries the first row of each run across the unselected rows that follow it.
            long selected = words[word];
            long first = firstRows[word];
            long addend = first & ~selected;
            long sum = ~selected + addend + carry;
            carry = (addend | (~selected & ~sum)) >>> 63;
            int lastRun = runRanks[word] - 1;
            for (long bits = (sum | first) & selected; bits != 0; bits &= bits - 1) {
                long prefix = bits ^ (bits - 1);
                int tileRun = lastRun + Long.bitCount(first & prefix);
                starts[run] = rank + Long.bitCount(selected & prefix) - 1;
                tileRuns[run] = tileRun;
                keyIds[run++] = tileKeyIds[tileRun];
            }
            rank += Long.bitCount(selected);
        }
        starts[run] = rank;
        runCount = run;
        complete = rank == tile.getRowCount();
        hasTileRows = false;
        hasRunsByRow = false;
    }

    public RowMask getMask() {
        return ranked.getMask();
    }

    public int getRowCount() {
        return rowCount;
    }

    public int getRunCount() {
        return runCount;
    }

    /** Returns true if all rows of the tile are selected. */
    public boolean isComplete() {
        return complete;
    }

    public boolean hasLongRuns() {
        return rowCount >= MIN_LONG_RUN_LENGTH * runCount;
    }

    public int getLongestRunLength() {
        int length = 0;
        for (int run = 0; run < runCount; run++) {
            length = Math.max(length, starts[run + 1] - starts[run]);
        }
        return length;
    }

    /** Returns the first row of each run, followed by the row count. */
    public int[] getStarts() {
        return starts;
    }

    /** Returns the index that each run has in the tile. */
    public int[] getTileRuns() {
        return tileRuns;
    }

    public int[] getKeyIds() {
        return keyIds;
    }

    /** Returns the index that each row has in the tile. */
    public int[] getTileRows() {
        if (complete) {
            return RowMask.listAllRows();
        }
        if (origin != null) {
            return origin.readRows();
        }
        if (!hasTileRows) {
            hasTileRows = true;
            tileRows = IntArrays.grow(tileRows, rowCount + Long.SIZE, 0);
            getMask().listRows(tileRows);
        }
        return tileRows;
    }

    /** Returns the number of selected rows before {@code tileRow}. */
    public int countRowsBefore(int tileRow) {
        return ranked.countRowsBefore(tileRow);
    }

    public int[] getRunsByRow() {
        if (!hasRunsByRow) {
            hasRunsByRow = true;
            runsByRow = IntArrays.grow(runsByRow, rowCount, 0);
            Arrays.fill(runsByRow, 0, rowCount, 0);
            for (int run = 1; run < runCount; run++) {
                runsByRow[starts[run]] = 1;
            }
            for (int row = 0, run = 0; row < rowCount; row++) {
                run += runsByRow[row];
                runsByRow[row] = run;
            }
        }
        return runsByRow;
    }
}

package io.bullpen.runtime.join;

import io.bullpen.data.Vector;
import io.bullpen.runtime.state.KeyTable;
import io.bullpen.runtime.tile.TileRuns;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The runs of adjacent rows with one key in a batch, and their key IDs. */
final class KeyRuns {
    private final KeyTable table;
    private @Nullable TileRuns source;
    private int[] starts = {};
    private int[] keyIds = {};
    private int count;

    KeyRuns(KeyTable table) {
        this.table = table;
    }

    int getCount() {
        return count;
    }

    int getRowCount() {
        return starts[count];
    }

    /** Returns the first row of each run, followed by the row count. */
    int[] getStarts() {
        return starts;
    }

    int[] getKeyIds() {
        return keyIds;
    }

    /** Returns the key ID of each row of {@link #internKeys}, which is not {@link RowLog#NO_KEY} even for a NULL. */
    int[] readRowKeyIds() {
        return Objects.requireNonNull(source).readRowKeyIds(table);
    }

    /** Copies the runs of the current batch, and adds their keys to the table. Unless {@code keepsNulls}, one with a NULL gets no key. */
    void internKeys(TileRuns runs, boolean keepsNulls) {
        source = runs;
        count = runs.readRunCount();
        reserveRuns(count);
        System.arraycopy(runs.readStarts(), 0, starts, 0, count + 1);
        System.arraycopy(runs.readRunKeyIds(table), 0, keyIds, 0, count);
        for (Vector key : runs.readRunKeys()) {
            for (int run = 0; !keepsNulls && key.hasMarks() && run < count; run++) {
                keyIds[run] = key.getMark(run) == Vector.PRESENT ? keyIds[run] : RowLog.NO_KEY;
            }
        }
    }

    /** Finds the runs of rows whose keys are known. */
    void groupKeyIds(int[] rowKeyIds, int rowCount) {
        reserveRuns(rowCount);
        count = 0;
        for (int row = 0; row < rowCount; row++) {
            if (row == 0 || rowKeyIds[row] != rowKeyIds[row - 1]) {
                starts[count] = row;
                keyIds[count++] = rowKeyIds[row];
            }
        }
        starts[count] = rowCount;
    }

    /** Removes all rows but the first {@code rowCount} of the ascending {@code rows}, and the runs that become empty. */
    void retainRows(int[] rows, int rowCount) {
        int retainedCount = 0;
        int index = 0;
        for (int run = 0; run < count; run++) {
            int start = index;
            for (int end = starts[run + 1]; index < rowCount && rows[index] < end; ) {
                index++;
            }
            starts[retainedCount] = start;
            keyIds[retainedCount] = keyIds[run];
            retainedCount += (start - index) >>> 31;
        }
        count = retainedCount;
        starts[count] = rowCount;
    }

    private void reserveRuns(int runCount) {
        starts = IntArrays.grow(starts, runCount + 1, 0);
        keyIds = IntArrays.grow(keyIds, runCount, 0);
        starts[0] = 0;
    }
}

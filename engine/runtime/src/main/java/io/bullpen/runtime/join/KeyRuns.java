package io.bullpen.runtime.join;

import io.bullpen.data.Vector;
import io.bullpen.runtime.state.KeyTable;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** The runs of adjacent rows with one key in a batch, and their key IDs. Only the first row of each run is looked up. */
final class KeyRuns {
    private final Vector[] firstKeys;
    private int[] starts = {};
    private int[] keyIds = {};
    private int count;

    KeyRuns(KeyTable table) {
        firstKeys = table.getTypes().stream().map(Vector::new).toArray(Vector[]::new);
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

    /** Finds the runs of {@code keys}, and adds them to {@code table}. Unless {@code keepsNulls}, one with a NULL gets no key. */
    void internKeys(Vector[] keys, int rowCount, KeyTable table, boolean keepsNulls) {
        reserveRows(rowCount);
        // Until the runs are known, an element of keyIds is not 0 if its row begins one.
        Arrays.fill(keyIds, 0, rowCount, 0);
        for (Vector key : keys) {
            markChanges(key, rowCount, keyIds);
        }
        count = 1;
        for (int row = 1; row < rowCount; row++) {
            starts[count] = row;
            count += -keyIds[row] >>> 31;
        }
        starts[count] = rowCount;

        for (int index = 0; index < keys.length; index++) {
            firstKeys[index].gather(keys[index], starts, count);
        }
        table.internKeys(firstKeys, count, keyIds);
        for (Vector key : firstKeys) {
            for (int run = 0; !keepsNulls && key.hasMarks() && run < count; run++) {
                keyIds[run] = key.getMark(run) == Vector.PRESENT ? keyIds[run] : RowLog.NO_KEY;
            }
        }
    }

    /** Finds the runs of rows whose keys are known. */
    void groupKeyIds(int[] rowKeyIds, int rowCount) {
        reserveRows(rowCount);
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

    private void reserveRows(int rowCount) {
        starts = IntArrays.grow(starts, rowCount + 1, 0);
        keyIds = IntArrays.grow(keyIds, rowCount, 0);
        starts[0] = 0;
    }

    /** The word of a marked row is unspecified, so such rows may form several runs. */
    private static void markChanges(Vector key, int rowCount, int[] changes) {
        long[] words = key.getWords();
        for (int row = 1; row < rowCount; row++) {
            long difference = words[row] ^ words[row - 1];
            changes[row] |= (int) ((difference | -difference) >>> 63);
        }
        for (int row = 1; !key.isPlain() && row < rowCount; row++) {
            boolean differs =
                    key.getMark(row) != key.getMark(row - 1) || key.getHighWord(row) != key.getHighWord(row - 1);
            changes[row] |= differs ? 1 : 0;
        }
    }
}

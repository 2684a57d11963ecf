package io.bullpen.runtime.over;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.state.KeyTable;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;

/** The runs of the current block, and the number of rows that each key had before it. */
final class KeyRuns {
    final KeyTable keys;
    /** Lends buffers until the end of the block. */
    final BufferPool.Borrower borrower;

    int rowCount;
    int runCount;
    int[] runKeyIds = {};

    /** The first row of each run, followed by {@link #rowCount}. */
    int[] runStarts = {};

    int[] runsByRow = {};

    private long[] keyRowCounts = {};

    KeyRuns(List<SqlType> keyTypes, BufferPool pool) {
        borrower = pool.createBorrower();
        keys = new KeyTable(keyTypes);
    }

    void beginBlock(Vector[] keyColumns, int blockRowCount) {
        rowCount = blockRowCount;
        if (runStarts.length <= rowCount) {
            int capacity = Math.max(rowCount + 1, runStarts.length * 2);
            runStarts = new int[capacity];
            runKeyIds = new int[capacity];
            runsByRow = new int[capacity];
        }
        internKeys(keyColumns, rowCount, runsByRow);
        replaceKeyIdsByRuns();
        checkDistinctKeys();
    }

    void finishBlock() {
        borrower.returnBuffers();
        for (int run = 0; run < runCount; run++) {
            addRows(runKeyIds[run], runStarts[run + 1] - runStarts[run]);
        }
    }

    void internKeys(Vector[] keyColumns, int count, int[] keyIds) {
        keys.internKeys(keyColumns, count, keyIds);
        keyRowCounts = LongArrays.grow(keyRowCounts, keys.size());
    }

    long getKeyRowCount(int keyId) {
        return keyRowCounts[keyId];
    }

    void addRows(int keyId, long count) {
        keyRowCounts[keyId] += count;
    }

    long getRetainedBytes() {
        return keys.getRetainedBytes() + (long) keyRowCounts.length * Long.BYTES;
    }

    /** Marks each run's key by complementing its row count, and then removes the marks. */
    private void checkDistinctKeys() {
        for (int run = 0; run < runCount; run++) {
            if (keyRowCounts[runKeyIds[run]] < 0) {
                throw new IllegalStateException(
                        "row " + runStarts[run] + " is not adjacent to the earlier rows of its key");
            }
            keyRowCounts[runKeyIds[run]] ^= -1;
        }
        for (int run = 0; run < runCount; run++) {
            keyRowCounts[runKeyIds[run]] ^= -1;
        }
    }

    /** Has no branch on the data, because the lengths of short runs are unpredictable. */
    private void replaceKeyIdsByRuns() {
        int count = 0;
        int previousKeyId = -1;
        for (int row = 0; row < rowCount; row++) {
            int keyId = runsByRow[row];
            runStarts[count] = row;
            runKeyIds[count] = keyId;
            count += ((keyId - previousKeyId) | (previousKeyId - keyId)) >>> 31;
            runsByRow[row] = count - 1;
            previousKeyId = keyId;
        }
        runStarts[count] = rowCount;
        runCount = count;
    }
}

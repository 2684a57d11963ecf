package io.bullpen.runtime.over;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.Runs;
import io.bullpen.runtime.state.KeyTable;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** The runs of the current block, and the number of rows that each key had before it. */
final class KeyRuns {
    final KeyTable keys;
    final KeyRecords records = new KeyRecords();

    /** Lends buffers until the end of the block. */
    final BufferPool.Borrower borrower;

    int rowCount;
    int runCount;
    int[] runKeyIds = {};

    /** The first row of each run, followed by {@link #rowCount}. */
    int[] runStarts = {};

    /** True if the block is faster to process by run than by row. See {@link Runs}. */
    boolean hasLongRuns;

    private int[] runsByRow = {};
    private boolean hasRunsByRow;
    private final Supplier<Runs> longRuns;
    private final int rowCountField = records.allocateField();
    private final Supplier<Buffers> buffers;
    private final List<Supplier<Vector>> keyBuffers;
    private final Vector[] runKeys;

    private static final class Buffers {
        int[] runKeyIds = {};
        int[] runStarts = {};
        int[] runsByRow = {};
    }

    KeyRuns(List<SqlType> keyTypes, BufferPool pool) {
        borrower = pool.createBorrower();
        buffers = borrower.bindBuffer(Buffers.class, Buffers::new);
        longRuns = borrower.bindBuffer(Runs.class, Runs::new);
        keyBuffers = keyTypes.stream().map(borrower::bindVector).toList();
        runKeys = new Vector[keyTypes.size()];
        // Batches and slice boundaries have different dictionaries, and alternate in every step.
        keys = KeyTable.createShared(keyTypes);
    }

    /** Finds the runs by comparing adjacent rows, so that a key is looked up once per run. */
    void beginBlock(Vector[] keyColumns, int blockRowCount) {
        reserveRows(blockRowCount);
        rowCount = blockRowCount;
        findRuns(keyColumns);
        for (int i = 0; i < runKeys.length; i++) {
            runKeys[i] = keyBuffers.get(i).get();
            runKeys[i].gather(keyColumns[i], runStarts, runCount);
        }
        internKeys(runKeys, runCount, runKeyIds);
        records.prefetchRecords(runKeyIds, runCount);
        checkDistinctKeys();
    }

    /** Starts an empty block with room for {@code capacity} rows. */
    void reserveRows(int capacity) {
        Buffers borrowed = buffers.get();
        borrowed.runKeyIds = IntArrays.grow(borrowed.runKeyIds, capacity, 0);
        runKeyIds = borrowed.runKeyIds;
        borrowed.runStarts = IntArrays.grow(borrowed.runStarts, capacity + 1, 0);
        runStarts = borrowed.runStarts;
        borrowed.runsByRow = IntArrays.grow(borrowed.runsByRow, capacity + 1, 0);
        runsByRow = borrowed.runsByRow;
        rowCount = 0;
        runCount = 0;
        hasRunsByRow = false;
    }

    /** Adds a run, unless it is empty, to a block of restored rows, which has no {@link #finishBlock}. */
    void addRun(int keyId, int length) {
        if (length == 0) {
            return;
        }

        rowCount += length;
        runKeyIds[runCount++] = keyId;
        runStarts[runCount] = rowCount;
        hasLongRuns = Runs.areLong(runCount, rowCount);
    }

    void finishBlock() {
        for (int run = 0; run < runCount; run++) {
            addRows(runKeyIds[run], getRunLength(run));
        }
        borrower.returnBuffers();
    }

    void internKeys(Vector[] keyColumns, int count, int[] keyIds) {
        keys.internKeys(keyColumns, count, keyIds);
        records.reserveKeys(keys.size());
    }

    int[] getRunsByRow() {
        for (int run = 0; !hasRunsByRow && run < runCount; run++) {
            Arrays.fill(runsByRow, runStarts[run], runStarts[run + 1], run);
        }
        hasRunsByRow = true;
        return runsByRow;
    }

    int getRunLength(int run) {
        return runStarts[run + 1] - runStarts[run];
    }

    long getKeyRowCount(int keyId) {
        return records.getField(keyId, rowCountField);
    }

    void addRows(int keyId, long count) {
        records.setField(keyId, rowCountField, getKeyRowCount(keyId) + count);
    }

    long getRetainedBytes() {
        return keys.getRetainedBytes() + records.getRetainedBytes();
    }

    private void findRuns(Vector[] keyColumns) {
        hasLongRuns = longRuns.get().tryFindLongRuns(keyColumns, rowCount);
        hasRunsByRow = !hasLongRuns;
        if (hasLongRuns) {
            runCount = longRuns.get().getCount();
            runStarts = longRuns.get().getStarts();
            return;
        }
        Arrays.fill(runsByRow, 0, rowCount, 0);
        runsByRow[0] = 1;
        for (Vector column : keyColumns) {
            flagChanges(column, rowCount, runsByRow);
        }
        runCount = replaceFlagsByRuns(runsByRow, rowCount, runStarts);
    }

    /** Marks each run's key by complementing its row count, and then removes the marks. */
    private void checkDistinctKeys() {
        for (int run = 0; run < runCount; run++) {
            long keyRowCount = getKeyRowCount(runKeyIds[run]);
            if (keyRowCount < 0) {
                throw new IllegalStateException(
                        "row " + runStarts[run] + " is not adjacent to the earlier rows of its key");
            }
            records.setField(runKeyIds[run], rowCountField, ~keyRowCount);
        }
        for (int run = 0; run < runCount; run++) {
            records.setField(runKeyIds[run], rowCountField, ~getKeyRowCount(runKeyIds[run]));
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

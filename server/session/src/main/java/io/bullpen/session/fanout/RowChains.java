package io.bullpen.session.fanout;

import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.function.IntConsumer;

/** The rows of one column of a chunk, linked by equal words. NULLs are in no chain. */
final class RowChains {
    private static final int NO_ROW = -1;

    private final Long2IntOpenHashMap firstRows;
    private final int[] nextRows;

    RowChains(Vector column, int rowCount) {
        firstRows = new Long2IntOpenHashMap(rowCount);
        firstRows.defaultReturnValue(NO_ROW);
        nextRows = new int[rowCount];
        for (int row = rowCount - 1; row >= 0; row--) {
            if (column.getMark(row) == Vector.PRESENT) {
                nextRows[row] = firstRows.put(column.getWords()[row], row);
            }
        }
    }

    /** Returns an upper bound, for a hash table that has just doubled. */
    static long estimateBytes(int rowCount) {
        return 256 + 36L * rowCount;
    }

    void collectRows(long word, IntArrayList target) {
        for (int row = firstRows.get(word); row != NO_ROW; row = nextRows[row]) {
            target.add(row);
        }
    }

    /** Passes one row of each distinct value to {@code action}. */
    void forEachFirstRow(IntConsumer action) {
        firstRows.values().forEach(action);
    }
}

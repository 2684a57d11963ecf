package io.bullpen.session.fanout;

import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.function.LongConsumer;

/** The rows of one column of a chunk, linked by their {@linkplain KeyFilter#getTags tags}. NULLs are in no chain. */
final class RowChains {
    static final int NO_ROW = -1;

    private final Long2IntOpenHashMap firstRows;
    private final int[] nextRows;

    RowChains(Vector column, int rowCount) {
        // Most probes find nothing, which is fast only in a sparse table.
        firstRows = new Long2IntOpenHashMap(rowCount, Hash.FAST_LOAD_FACTOR);
        firstRows.defaultReturnValue(NO_ROW);
        nextRows = new int[rowCount];
        boolean isText = column.getType().kind() == TypeKind.VARCHAR;
        for (int row = rowCount - 1; row >= 0; row--) {
            if (column.getMark(row) == Vector.PRESENT) {
                long word = column.getWords()[row];
                nextRows[row] = firstRows.put(isText ? column.getDictionary().getHash((int) word) : word, row);
            }
        }
    }

    /** Returns an upper bound, for a hash table that has just doubled. */
    static long estimateBytes(int rowCount) {
        return 256 + 52L * rowCount;
    }

    int findFirstRow(long tag) {
        return firstRows.get(tag);
    }

    int getNextRow(int row) {
        return nextRows[row];
    }

    void forEachTag(LongConsumer action) {
        firstRows.keySet().forEach(action);
    }
}

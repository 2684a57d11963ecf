package io.bullpen.runtime.over.block;

import it.unimi.dsi.fastutil.ints.IntArrays;

/** A reusable selection of consecutive rows. */
public final class RowIndexes {
    private int[] rows = {0};
    private int listedCount;

    /** Returns an array that starts with the {@code count} integers from {@code first}. */
    public int[] listRows(int first, int count) {
        if (listedCount < count || rows[0] != first) {
            rows = IntArrays.grow(rows, count, 0);
            listedCount = count;
            for (int i = 0; i < count; i++) {
                rows[i] = first + i;
            }
        }
        return rows;
    }
}

package io.bullpen.runtime.over;

import java.util.Arrays;

/** A reusable selection of consecutive rows. */
final class RowIndexes {
    private int[] rows = {0};

    /** Returns an array that starts with the {@code count} integers from {@code first}. */
    int[] listRows(int first, int count) {
        if (rows.length < count || rows[0] != first) {
            rows = rows.length < count ? new int[Math.max(count, rows.length * 2)] : rows;
            Arrays.setAll(rows, i -> first + i);
        }
        return rows;
    }
}

package io.bullpen.runtime.window.aggregate;

import io.bullpen.runtime.RowMask;

/** Assigns {@code rows[i]} to {@code groups[i]}, for each i below {@code size}. */
public record GroupedRows(int[] rows, int[] groups, int size) {
    static final GroupedRows NONE = new GroupedRows(new int[0], new int[0], 0);

    /** Assigns row i to {@code groups[i]}. */
    public static GroupedRows ofAllRows(int[] groups, int size) {
        return new GroupedRows(RowMask.listAllRows(), groups, size);
    }
}

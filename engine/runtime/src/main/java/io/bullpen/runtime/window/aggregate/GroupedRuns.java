package io.bullpen.runtime.window.aggregate;

import java.util.Arrays;

/**
 * Assigns the elements of {@code rows} from {@code starts[i]} to before {@code starts[i + 1]} to {@code groups[i]}, for
 * each i below {@code size}. No run is empty, and {@code groups} has room for an element per row.
 */
public record GroupedRuns(int[] rows, int[] starts, int[] groups, int size) {
    /** Returns the same assignment by row. Overwrites {@code groups}. */
    GroupedRows expandToRows() {
        for (int run = size - 1; run >= 0; run--) {
            Arrays.fill(groups, starts[run], starts[run + 1], groups[run]);
        }
        return new GroupedRows(rows, groups, starts[size]);
    }
}

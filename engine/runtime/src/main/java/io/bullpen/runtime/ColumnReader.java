package io.bullpen.runtime;

import io.bullpen.data.Vector;

/** Access to one column of an operator's current batch. */
@FunctionalInterface
public interface ColumnReader {
    /** Returns the column, computing it at most once per batch. The caller neither changes nor retains it. */
    Vector read();

    /** Replaces the contents of {@code target} with the first {@code count} of {@code rows} of the column. */
    default void gatherRows(int[] rows, int count, Vector target) {
        target.gather(read(), rows, count);
    }

    /** Returns true if {@link #gatherRows} does not compute the whole column. */
    default boolean canSkipRows() {
        return false;
    }
}

package io.bullpen.runtime;

import io.bullpen.data.Vector;
import org.jspecify.annotations.Nullable;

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

    /** Returns true if {@link #readEstimates} is usually cheaper than {@link #read}. It implies {@link #canSkipRows}. */
    default boolean canEstimate() {
        return false;
    }

    /** Returns null if the current batch has no estimates. */
    default @Nullable Estimates readEstimates() {
        return null;
    }
}

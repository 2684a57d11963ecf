package io.bullpen.runtime.expression;

import io.bullpen.runtime.RowMask;

/** One condition on the rows of a scope's current batch. */
@FunctionalInterface
public interface RowFilter {
    /** Removes the rows that fail the condition from {@code mask}. A filter operator calls it at most once per batch. */
    void filterRows(RowMask mask);
}

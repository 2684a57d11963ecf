package io.bullpen.runtime.expression;

/** Decides which rows of a batch pass a filter. */
@FunctionalInterface
public interface RowSelector {
    /** Returns the selected rows of the current batch. It is called exactly once per batch. */
    Selection selectRows(int rowCount);

    /**
     * The first {@code count} elements of {@code rows} are ascending row indexes. They are unspecified if every row of
     * the batch is selected.
     */
    record Selection(int[] rows, int count) {}
}

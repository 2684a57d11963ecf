package io.bullpen.runtime.join;

/**
 * Selects the rows of one input that a join must store, once it has all of the step's rows of the other input, the <em>partners</em>. A
 * row that expires with the step is omitted unless it can pair with a partner. So the state after the step is the same.
 */
interface RowPruner {
    /** Prepares for the rows of a step from {@code startNanos} on, of which those before {@code firstRetainedNanos} expire with it. */
    void beginRows(long startNanos, long firstRetainedNanos);

    /** Writes the selected rows of the evaluated batch to {@code rows} in ascending order, and returns their number. */
    int selectRows(KeyRuns runs, long[] times, int[] rows);

    long getHeapBytes();
}

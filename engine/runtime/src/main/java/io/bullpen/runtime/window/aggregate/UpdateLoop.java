package io.bullpen.runtime.window.aggregate;

import java.util.List;

/** Applies several {@link WordUpdate}s in one pass over a batch. */
interface UpdateLoop {
    /** {@code accumulators} has an element per call. The last three parameters are those of {@link GroupedRows}. */
    void addRows(Accumulator[] accumulators, LoopColumn[] columns, long[] state, int[] rows, int[] groups, int size);

    /**
     * An update and the indexes of its input columns.
     *
     * @param marked false if the loop may ignore the marks of the first column
     */
    record UpdateCall(WordUpdate update, List<Integer> columnIndexes, boolean marked) {}

    /** Everything that the code of a loop depends on. */
    record Shape(List<UpdateCall> calls, int stride) {}
}

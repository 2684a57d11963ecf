package io.bullpen.runtime.window.aggregate;

import java.util.List;

/** Applies several {@link WordUpdate}s in one pass over a batch. */
interface UpdateLoop {
    /** {@code accumulators} has an element per call, and {@code words} and {@code marks} have one per input column. */
    void addRows(Accumulator[] accumulators, long[][] words, byte[][] marks, long[] state, int[] groups, int rowCount);

    /** An update and the indexes of its input columns. */
    record UpdateCall(WordUpdate update, List<Integer> columnIndexes) {}

    /**
     * Everything that the code of a loop depends on.
     *
     * @param marked false if the loop may ignore the marks
     */
    record Shape(List<UpdateCall> calls, int stride, boolean marked) {}
}

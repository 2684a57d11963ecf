package io.bullpen.runtime.window.aggregate;

import java.util.List;

/** Applies several {@link WordUpdate}s in one pass over a batch. The first three arrays have an element per update. */
interface UpdateLoop {
    void addRows(
            Accumulator[] accumulators, long[][][] words, byte[][] marks, long[] state, int[] groups, int rowCount);

    /**
     * Everything that the code of a loop depends on.
     *
     * @param marked false if the loop may ignore the marks
     */
    record Shape(List<WordUpdate> updates, int stride, boolean marked) {}
}

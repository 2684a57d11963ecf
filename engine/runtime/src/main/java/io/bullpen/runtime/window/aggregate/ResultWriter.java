package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.Vector;

/** Computes the final values of one call. */
@FunctionalInterface
interface ResultWriter {
    /** Writes the value of {@code groups[i]} to row i of {@code target}, which is empty. */
    void writeResults(int[] groups, int rowCount, Vector target);
}

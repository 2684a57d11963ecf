package io.bullpen.functions;

import io.bullpen.data.Vector;

/** Computes one scalar function for a batch with any values and marks. */
@FunctionalInterface
public interface Kernel {
    /** Writes every row of {@code result}, which has been reset. */
    void computeBatch(Vector[] arguments, int rowCount, Vector result);
}

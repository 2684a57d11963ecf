package io.bullpen.functions;

import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;

/** A function that yields the largest mark of its arguments, and is computed only for rows that have none. */
public interface StrictKernel extends Kernel {
    /** Writes a value or an error to {@code row} of {@code result}. */
    void computeRow(Vector[] arguments, int row, Vector result);

    @Override
    default void computeBatch(Vector[] arguments, int rowCount, Vector result) {
        VectorRows.mergeMarks(arguments, rowCount, result);
        for (int row = 0; row < rowCount; row++) {
            if (result.getMark(row) == Vector.PRESENT) {
                computeRow(arguments, row, result);
            }
        }
    }
}

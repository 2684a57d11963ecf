package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.Vector;

/** The arrays of a vector, as an {@link UpdateLoop} reads them. Those that the vector does not use hold zeros. */
final class LoopColumn {
    private static final byte[] ALL_PRESENT = new byte[Vector.BATCH_CAPACITY];
    private static final long[] ALL_ZEROS = new long[Vector.BATCH_CAPACITY];

    long[] words = ALL_ZEROS;
    long[] highBits = ALL_ZEROS;
    byte[] marks = ALL_PRESENT;

    /** Stays true once a vector has had marks, so that rare NULLs do not need a loop for each combination of columns. */
    private boolean marked;

    void setVector(Vector vector) {
        words = vector.getWords();
        highBits = vector.isWide() ? vector.getHighBits() : ALL_ZEROS;
        marks = vector.hasMarks() ? vector.useMarks() : ALL_PRESENT;
        marked |= vector.hasMarks();
    }

    boolean canHaveMarks() {
        return marked;
    }
}

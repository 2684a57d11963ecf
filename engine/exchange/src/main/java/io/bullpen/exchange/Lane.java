package io.bullpen.exchange;

/** Why a task receives a row. The rows of a frame are in the order of these constants. */
enum Lane {
    /** The task owns the row's key, which is not split. */
    UNSPLIT,
    /** The task computes the time slice that holds the row. */
    SLICE,
    /** The task owns the row's split key, and runs the operators that need all rows of that key. */
    OWNER_COPY;

    static final int COUNT = values().length;

    /** Returns the index of this lane in an array that has {@link #COUNT} elements per task or frame. */
    int toIndex(int taskOrFrame) {
        return taskOrFrame * COUNT + ordinal();
    }
}

package io.bullpen.runtime.window.aggregate;

/** An accumulator whose state grows with the number of distinct values. */
interface ValueSetAccumulator extends Accumulator {
    /** Adds the values of the source groups to the groups of a sliding window if {@code change} is 1, and removes them if it is -1. */
    void addMultiplicities(GroupedRows batch, int change);

    /** Returns about the stored size of the values of all groups. */
    long estimateValueBytes();

    long estimateLargestSetBytes();
}

package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.Vector;

/** An accumulator whose state grows with the number of distinct values. */
interface ValueSetAccumulator extends Accumulator {
    /** Returns about the stored size of the largest set. */
    long estimateLargestSetBytes();

    /** One to which the panes of a sliding window can be added, and from which they can be removed. */
    interface Incremental extends ValueSetAccumulator {
        /** Adds {@code partials} to the groups of a sliding window if {@code change} is 1, and removes them if it is -1. */
        void addMultiplicities(Vector partials, GroupedRows batch, int change);
    }
}

package io.bullpen.functions.aggregate;

import io.bullpen.data.SqlType;

/** A multiset of which a percentile can be computed. A <em>node</em> denotes one distinct value until the multiset changes. */
public abstract class RankedValues extends AggregateState {
    protected abstract SqlType getType();

    /** Returns the number of values, with repetitions. */
    protected abstract long size();

    /** Returns the node of the value that has {@code rank} values before it. */
    protected abstract int findNode(long rank);

    protected abstract long getHighWord(int node);

    protected abstract long getLowWord(int node);
}

package io.bullpen.runtime;

import io.bullpen.plan.expression.ColumnReference;

/**
 * Transforms batches. An operator is constructed from its plan record, an {@link InputBinder} and the downstream
 * {@link BatchConsumer}. All calls come from one thread, and none blocks or reads a clock.
 */
public interface Operator extends BatchConsumer, StepListener {
    /** Returns a reader of an output column, binding input columns as needed. */
    ColumnReader bindOutput(ColumnReference column);

    /** Returns the heap of the state and the buffers that outlive a batch. It can be called after every batch, so it must be quick. */
    default long getRetainedBytes() {
        return 0;
    }

    /** Returns about the most bytes that one key has in a snapshot, or 0 if they are written without intermediate copies. */
    default long getLargestKeyBytes() {
        return 0;
    }

    /** Returns the part of {@link #getRetainedBytes} that {@link #clearCaches} frees. */
    default long getCacheBytes() {
        return 0;
    }

    /** Discards what only saves work. It must not be called during a batch. */
    default void clearCaches() {}

    /** Is the last call to an operator that another instance replaces. */
    default void releaseSharedState() {}
}

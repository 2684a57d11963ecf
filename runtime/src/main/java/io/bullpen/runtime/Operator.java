package io.bullpen.runtime;

import io.bullpen.plan.expression.ColumnReference;

/**
 * Transforms batches. An operator is constructed from its plan record, an {@link InputBinder} and the downstream
 * {@link BatchConsumer}. All calls come from one thread, and none blocks or reads a clock.
 */
public interface Operator extends BatchConsumer {
    /** Returns a reader of an output column, binding input columns as needed. */
    ColumnReader bindOutput(ColumnReference column);

    /** Precedes the first batch of {@code step}. */
    default void beginStep(Step step) {}

    /** Emits what has become final, after the operator has received every row of {@code step}. */
    default void finishStep(Step step) {}

    /** Returns the memory of the state and the buffers that outlive a batch. */
    default long getRetainedBytes() {
        return 0;
    }
}

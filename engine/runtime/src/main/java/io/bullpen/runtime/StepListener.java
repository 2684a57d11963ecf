package io.bullpen.runtime;

/** Observes the boundaries of steps. */
public interface StepListener {
    /** Precedes the first batch of {@code step}. */
    default void beginStep(Step step) {}

    /** Emits what has become final, after the listener has received every row of {@code step}. */
    default void finishStep(Step step) {}

    /** Does a bounded part of {@link #finishStep}. After false, the caller repeats the call before it runs any other listener. */
    default boolean tryFinishStep(Step step) {
        finishStep(step);
        return true;
    }

    /**
     * Returns a time, valid until the next {@link #finishStep}, before which the listener ignores steps. The caller may
     * omit both calls for a step that ends earlier and is no cut, and still passes its batches.
     */
    default long getIdleEndNanos() {
        return Long.MIN_VALUE;
    }
}

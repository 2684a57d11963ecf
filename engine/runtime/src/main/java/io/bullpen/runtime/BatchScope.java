package io.bullpen.runtime;

import java.util.function.Supplier;

/** The current batch of one operator's output, and what all of its consumers derive from it together. */
public interface BatchScope extends InputBinder {
    int getRowCount();

    /** Returns the borrower whose buffers are returned after each batch. */
    BufferPool.Borrower getBorrower();

    /** Returns a supplier that runs {@code computation} at most once per batch. */
    <T> Supplier<T> cachePerBatch(Supplier<T> computation);

    /** Returns the one object of this scope for {@code key}, which must also determine the object's class. */
    <T> T share(Object key, Supplier<T> factory);

    /** Runs {@code action} once, when all consumers have had the current batch and its columns are still valid. */
    void runAfterConsumers(Runnable action);
}

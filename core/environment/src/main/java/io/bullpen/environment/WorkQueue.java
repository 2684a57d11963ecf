package io.bullpen.environment;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Work items that wait for a thread of a {@link WorkPool}. Any thread may submit one. The item with the lowest rank starts
 * first, and equal ranks start in the order of submission. An item must never wait for another one.
 */
public interface WorkQueue {
    /** Returns a queue that passes each item to {@code executor} at once, whatever its rank. */
    static WorkQueue ofExecutor(Executor executor) {
        return new WorkQueue() {
            @Override
            public int getParallelism() {
                return 1;
            }

            @Override
            public void executeItem(long rank, Runnable item) {
                executor.execute(item);
            }
        };
    }

    /** Returns the number of items that can run at the same time. */
    int getParallelism();

    /** Returns the total duration of the items that have ended, or 0 if this queue does not time them. */
    default long getBusyNanos() {
        return 0;
    }

    /** Runs {@code item}, which handles its own failures. */
    void executeItem(long rank, Runnable item);

    /** Runs {@code item}, and completes the future on the same thread. */
    default <T> CompletableFuture<T> submitItem(long rank, Supplier<T> item) {
        return CompletableFuture.supplyAsync(item, action -> executeItem(rank, action));
    }
}

package io.bullpen.state;

import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** A read or write of a {@link SpillFile}. */
@FunctionalInterface
interface Transfer {
    void transferBytes() throws IOException;

    /** Runs {@code task} unless another thread has started it, and waits for it. So no thread waits for a queue of transfers. */
    static void awaitTask(FutureTask<?> task) {
        task.run();
        try {
            task.get();
        } catch (ExecutionException failure) {
            throw failure.getCause() instanceof RuntimeException cause
                    ? cause
                    : new IllegalStateException(failure.getCause());
        } catch (InterruptedException interruption) {
            throw new IllegalStateException("the thread was interrupted during a transfer", interruption);
        }
    }
}

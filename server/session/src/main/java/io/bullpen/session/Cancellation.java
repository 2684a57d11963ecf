package io.bullpen.session;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Interrupts a session's thread, but only while it executes a statement. Any thread may cancel. */
public final class Cancellation {
    // Guarded by this.
    private @Nullable Thread executingThread;
    private @Nullable Future<?> timer;
    private @Nullable RuntimeException timeoutFailure;
    private @Nullable RuntimeException closeFailure;
    private long executionCount;

    /**
     * Runs {@code action} on the calling thread, and reports its cancellation as an unchecked exception.
     *
     * @param timeout zero for no limit
     */
    public void runCancellable(Duration timeout, Action action) {
        beginExecution(timeout);
        try {
            action.run();
        } catch (InterruptedException _) {
            throw getFailure();
        } finally {
            endExecution();
        }
    }

    public synchronized void cancelStatement() {
        if (executingThread != null) {
            executingThread.interrupt();
        }
    }

    /** Makes the current statement and every later one throw {@code failure}. */
    public synchronized void close(RuntimeException failure) {
        closeFailure = failure;
        cancelStatement();
    }

    private synchronized void beginExecution(Duration timeout) {
        if (closeFailure != null) {
            throw closeFailure;
        }
        executingThread = Thread.currentThread();
        if (timeout.isPositive()) {
            long executionIndex = executionCount;
            timer = ForkJoinPool.commonPool()
                    .schedule(() -> expireExecution(executionIndex, timeout), timeout.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    private synchronized void expireExecution(long executionIndex, Duration timeout) {
        if (executionIndex == executionCount) {
            timeoutFailure = new QueryException(
                    SqlState.QUERY_CANCELED,
                    "canceling statement due to statement timeout of %d ms".formatted(timeout.toMillis()));
            cancelStatement();
        }
    }

    private synchronized RuntimeException getFailure() {
        return Objects.requireNonNullElseGet(
                closeFailure != null ? closeFailure : timeoutFailure,
                () -> new QueryException(SqlState.QUERY_CANCELED, "canceling statement due to user request"));
    }

    private synchronized void endExecution() {
        executionCount++;
        executingThread = null;
        timeoutFailure = null;
        if (timer != null) {
            timer.cancel(false);
            timer = null;
        }
        // An interrupt that arrived after the last blocking call must not cancel the next statement.
        Thread.interrupted();
    }

    /** Blocking work that an interrupt cancels. */
    @FunctionalInterface
    public interface Action {
        void run() throws InterruptedException;
    }
}

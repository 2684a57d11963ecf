package io.bullpen.pgwire;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import org.jspecify.annotations.Nullable;

/** Interrupts a connection's thread, but only while it executes a statement. Any thread may cancel. */
final class Cancellation {
    private @Nullable Thread executingThread;
    private boolean closed;

    /** Runs {@code action} on the calling thread, and reports its cancellation as a {@link QueryException}. */
    void runCancellable(Action action) {
        beginExecution();
        try {
            action.run();
        } catch (InterruptedException _) {
            throw new QueryException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
        } finally {
            endExecution();
        }
    }

    synchronized void cancelStatement() {
        if (executingThread != null) {
            executingThread.interrupt();
        }
    }

    /** Cancels the current statement and every later one. */
    synchronized void close() {
        closed = true;
        cancelStatement();
    }

    private synchronized void beginExecution() {
        if (closed) {
            throw new ConnectionClosedException();
        }
        executingThread = Thread.currentThread();
    }

    private synchronized void endExecution() {
        executingThread = null;
        // An interrupt that arrived after the last blocking call must not cancel the next statement.
        Thread.interrupted();
    }

    /** Blocking work that an interrupt cancels. */
    @FunctionalInterface
    interface Action {
        void run() throws InterruptedException;
    }
}

package io.bullpen.environment;

import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** One logical thread with a clock. Actions run one at a time, and any thread may submit them. */
public interface Scheduler extends Executor {
    /** Returns wall-clock time, which may jump. */
    long getEpochMillis();

    default long getEpochNanos() {
        return TimeUnit.MILLISECONDS.toNanos(getEpochMillis());
    }

    /** Returns monotonic time from an arbitrary origin. */
    long getElapsedMillis();

    /** Is {@link #getElapsedMillis} at the clock's full resolution. */
    default long getElapsedNanos() {
        return TimeUnit.MILLISECONDS.toNanos(getElapsedMillis());
    }

    void schedule(long delayMillis, Runnable action);
}

package io.bullpen.environment;

import java.util.concurrent.Executor;

/** One logical thread with a clock. Actions run one at a time, and any thread may submit them. */
public interface Scheduler extends Executor {
    /** Returns wall-clock time, which may jump. */
    long getEpochMillis();

    /** Returns monotonic time from an arbitrary origin. */
    long getElapsedMillis();

    void schedule(long delayMillis, Runnable action);
}

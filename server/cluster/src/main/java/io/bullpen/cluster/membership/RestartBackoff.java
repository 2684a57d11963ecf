package io.bullpen.cluster.membership;

import io.bullpen.environment.ExponentialBackoff;
import java.util.Optional;

/** Counts the failures of one dataflow since it last made progress, and spaces its restarts. */
final class RestartBackoff {
    /** Two failures in a row are common, such as a worker's and then a broker's, and get an immediate restart. */
    private static final int MIN_REPEATED_COUNT = 3;

    private static final ExponentialBackoff INTERVAL = new ExponentialBackoff(2000, 4);
    private static final int MIN_HEALTHY_MILLIS = 10_000;
    /** Exceeds the time for which a task retries a request. It matters on a quiet feed, which has no checkpoints. */
    private static final int MIN_STABLE_MILLIS = 180_000;

    private int failureCount;
    private String lastCause = "";
    private long startedMillis;
    private boolean failedSinceStart;

    /** Records that a generation with tasks is starting. */
    void onStart(long nowMillis) {
        startedMillis = nowMillis;
        failedSinceStart = false;
    }

    /** Records that all tasks run. {@code checkpointed} is true if they have completed a checkpoint. */
    void onRunning(boolean checkpointed, long nowMillis) {
        if (checkpointed || nowMillis - startedMillis >= MIN_STABLE_MILLIS) {
            reset();
        }
        if (nowMillis - startedMillis >= MIN_HEALTHY_MILLIS) {
            lastCause = "";
        }
    }

    void onFailure(String cause) {
        failureCount++;
        failedSinceStart = true;
        lastCause = cause;
    }

    /** Forgets the failures, because their cause is gone. */
    void reset() {
        failureCount = 0;
    }

    int getFailureCount() {
        return failureCount;
    }

    /** The interval counts from the last start, so a generation that failed slowly, as in an outage, waits no longer. */
    boolean allowsStart(long nowMillis) {
        return !failedSinceStart
                || nowMillis - startedMillis >= INTERVAL.computeMillis(failureCount - MIN_REPEATED_COUNT);
    }

    /** Describes the repeated failures, unless the latest generation has run for a while. */
    Optional<String> describeFailures() {
        return failureCount < MIN_REPEATED_COUNT || lastCause.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "the tasks have failed %d times in a row, last because %s".formatted(failureCount, lastCause));
    }
}

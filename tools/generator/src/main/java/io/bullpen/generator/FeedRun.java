package io.bullpen.generator;

import io.bullpen.generator.options.Schedule;
import java.time.InstantSource;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * What the shards of one generator share.
 *
 * @param startMillis the event time of tick 0, since the Unix epoch
 */
record FeedRun(
        Schedule schedule, long startMillis, InstantSource clock, FeedProgress progress, AtomicBoolean stopRequested) {
    long getTimeNanos(long tick) {
        return (startMillis + tick) * Market.TICK_NANOS;
    }

    /** In a paced feed, waits until {@code tick} starts on the wall clock, or until a stop is requested. */
    void awaitTick(long tick) {
        while (schedule.paced() && !stopRequested.get()) {
            long lagMillis = clock.millis() - (startMillis + tick);
            if (lagMillis >= 0) {
                progress.recordLag(lagMillis);
                return;
            }
            LockSupport.parkNanos(Market.TICK_NANOS);
        }
    }
}

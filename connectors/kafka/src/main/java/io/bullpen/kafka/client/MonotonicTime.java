package io.bullpen.kafka.client;

import org.apache.kafka.common.utils.Time;

/**
 * The clock of all timeouts. {@link Time#SYSTEM} measures them with the wall clock, so setting that back would extend
 * every pending fetch, request timeout and reconnect backoff by the same amount.
 */
public enum MonotonicTime implements Time {
    INSTANCE;

    /** Keeps the time positive, because Kafka's client uses 0 for "never". */
    private final long originMillis = Time.SYSTEM.milliseconds() - Time.SYSTEM.hiResClockMs();

    @Override
    public long milliseconds() {
        return originMillis + hiResClockMs();
    }

    @Override
    public long nanoseconds() {
        return System.nanoTime();
    }

    @Override
    public void sleep(long millis) {
        Time.SYSTEM.sleep(millis);
    }
}

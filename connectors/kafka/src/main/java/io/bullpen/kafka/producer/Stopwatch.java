package io.bullpen.kafka.producer;

import org.apache.kafka.common.utils.Time;

/** Measures an upper bound of a duration. The wall clock can be set back, and the monotonic one stops in a suspended machine. */
final class Stopwatch {
    private final long startWallMillis = Time.SYSTEM.milliseconds();
    private final long startMonotonicMillis = Time.SYSTEM.hiResClockMs();

    long getElapsedMillis() {
        return Math.max(
                Time.SYSTEM.milliseconds() - startWallMillis, Time.SYSTEM.hiResClockMs() - startMonotonicMillis);
    }
}

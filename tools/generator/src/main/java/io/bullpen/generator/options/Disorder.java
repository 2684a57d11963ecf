package io.bullpen.generator.options;

import java.time.Duration;

/**
 * The delay between the event time of a trade and its send time: exponential with a cap, except that a share of the
 * trades has a uniform, longer delay.
 *
 * @param allowedLateness that of the table that reads the feed; it determines heartbeats and watermark send times
 */
public record Disorder(
        Duration meanDelay,
        Duration maxDelay,
        double lateShare,
        Duration minLateDelay,
        Duration maxLateDelay,
        Duration allowedLateness) {
    public static final Disorder DEFAULT = new Disorder(
            Duration.ofMillis(10),
            Duration.ofMillis(150),
            0.0001,
            Duration.ofMillis(300),
            Duration.ofSeconds(5),
            Duration.ofMillis(200));

    public Disorder {
        Ranges.checkDuration("mean delay", meanDelay, Duration.ZERO);
        Ranges.checkRange("maximum delay", maxDelay, Duration.ZERO, Duration.ofMinutes(10));
        Ranges.checkShare("late share", lateShare);
        Ranges.checkRange("maximum late delay", maxLateDelay, Duration.ZERO, Duration.ofHours(1));
        Ranges.checkRange("minimum late delay", minLateDelay, Duration.ZERO, maxLateDelay);
        Ranges.checkDuration("allowed lateness", allowedLateness, Duration.ZERO);
    }
}

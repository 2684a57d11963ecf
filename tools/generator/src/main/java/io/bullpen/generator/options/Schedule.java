package io.bullpen.generator.options;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * When trades happen and are sent. Times are truncated to milliseconds.
 *
 * @param rate trades per second of event time
 * @param paced true to send each trade at its scheduled wall-clock time, false to preload as fast as the log accepts
 * @param start the first event time; if null, a paced feed starts now and a preloaded feed ends just before now
 */
public record Schedule(
        long rate,
        Duration duration,
        boolean paced,
        @Nullable Instant start,
        List<Burst> bursts,
        List<Pause> pauses) {
    public static final long DEFAULT_RATE = 2_000_000;

    public Schedule {
        Ranges.checkRange("rate", rate, 1L, Ranges.MAX_RATE);
        Ranges.checkDuration("duration", duration, Ranges.TICK);
        if (start != null) {
            Ranges.checkRange("start time", start, Instant.EPOCH, Instant.parse("2160-01-01T00:00:00Z"));
        }
        bursts = List.copyOf(bursts);
        pauses = List.copyOf(pauses);
    }

    public static Schedule ofPaced(long rate, Duration duration) {
        return new Schedule(rate, duration, true, null, List.of(), List.of());
    }

    public static Schedule ofPreloaded(long rate, Duration duration) {
        return new Schedule(rate, duration, false, null, List.of(), List.of());
    }

    /** Returns the rate at {@code elapsedMillis} after the start. Of overlapping bursts, the first applies. */
    public long getRateAt(long elapsedMillis) {
        for (Burst burst : bursts) {
            if (isWithin(elapsedMillis, burst.after(), burst.duration())) {
                return burst.rate();
            }
        }
        return rate;
    }

    public boolean isPaused(int partition, long elapsedMillis) {
        for (Pause pause : pauses) {
            if (isWithin(elapsedMillis, pause.after(), pause.duration())
                    && pause.partitions().contains(partition)) {
                return true;
            }
        }
        return false;
    }

    private static boolean isWithin(long elapsedMillis, Duration after, Duration duration) {
        return elapsedMillis >= after.toMillis() && elapsedMillis < after.toMillis() + duration.toMillis();
    }

    /** Replaces the rate for {@code duration}, from {@code after} the start of the feed. */
    public record Burst(Duration after, Duration duration, long rate) {
        public Burst {
            Ranges.checkDuration("burst start", after, Duration.ZERO);
            Ranges.checkDuration("burst duration", duration, Ranges.TICK);
            Ranges.checkRange("burst rate", rate, 0L, Ranges.MAX_RATE);
        }
    }

    /** Holds the records of {@code partitions} in memory, then sends them in order. Applies only to a paced feed. */
    public record Pause(Duration after, Duration duration, Set<Integer> partitions) {
        public Pause {
            Ranges.checkDuration("pause start", after, Duration.ZERO);
            Ranges.checkDuration("pause duration", duration, Ranges.TICK);
            partitions = Set.copyOf(partitions);
        }
    }
}

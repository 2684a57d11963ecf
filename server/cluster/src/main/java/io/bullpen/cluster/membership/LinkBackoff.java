package io.bullpen.cluster.membership;

import io.bullpen.cluster.control.SampledValue;
import io.bullpen.environment.ExponentialBackoff;
import io.bullpen.environment.Scheduler;

/**
 * Delays repeated takeovers for slow links. A copy's own commits and checkpoints can fill its links in bursts, and they move with
 * a takeover. So after each one, the links must be slow for longer.
 */
final class LinkBackoff {
    private static final ExponentialBackoff DELAY = new ExponentialBackoff(30_000, 4);
    private static final long RESET_MILLIS = 3_600_000;

    private final Scheduler clock;
    private final SampledValue slowness = new SampledValue();
    private int takeoverCount;
    private long lastTakeoverMillis;

    LinkBackoff(Scheduler clock) {
        this.clock = clock;
    }

    /** Takes a sample, and returns true if the links have been slow for long enough. */
    boolean pollSlowness(boolean slow) {
        long nowMillis = clock.getElapsedMillis();
        takeoverCount = nowMillis - lastTakeoverMillis > RESET_MILLIS ? 0 : takeoverCount;
        return slowness.measureAgeMillis(slow ? takeoverCount : -1, nowMillis) >= DELAY.computeMillis(takeoverCount - 1)
                && slow;
    }

    void onTakeover() {
        takeoverCount++;
        lastTakeoverMillis = clock.getElapsedMillis();
    }
}

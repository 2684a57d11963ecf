package io.bullpen.runtime.window;

import io.bullpen.plan.expression.Window;
import java.math.BigInteger;

/**
 * Divides event time into numbered panes. Window arithmetic uses these indexes, because a boundary in nanoseconds can
 * lie outside the range of a long.
 *
 * @param phaseNanos the start of pane 0, in [0, paneNanos)
 */
record PaneGrid(long paneNanos, long phaseNanos) {
    /** Returns the coarsest grid that has a boundary wherever a window starts or ends. */
    static PaneGrid of(Window window) {
        long paneNanos = BigInteger.valueOf(window.sizeNanos())
                .gcd(BigInteger.valueOf(window.slideNanos()))
                .longValueExact();
        return new PaneGrid(paneNanos, Math.floorMod(window.offsetNanos(), paneNanos));
    }

    long getPaneIndex(long timeNanos) {
        long index = Math.floorDiv(timeNanos, paneNanos);
        return timeNanos - index * paneNanos < phaseNanos ? index - 1 : index;
    }

    /** Returns false if the pane starts before the earliest time that a long can hold. */
    boolean isStartInRange(long paneIndex) {
        return paneIndex > getPaneIndex(Long.MIN_VALUE);
    }

    long getStartNanos(long paneIndex) {
        return paneIndex * paneNanos + phaseNanos;
    }
}

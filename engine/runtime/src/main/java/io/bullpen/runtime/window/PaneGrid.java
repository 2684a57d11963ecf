package io.bullpen.runtime.window;

import io.bullpen.plan.expression.Window;
import java.math.BigInteger;
import java.util.Arrays;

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

    /** Writes the pane index of each of the first {@code count} of {@code times}. Two adjacent panes need no division. */
    void computePaneIndexes(long[] times, int count, long[] indexes) {
        long earliest = Long.MAX_VALUE;
        long latest = Long.MIN_VALUE;
        for (int i = 0; i < count; i++) {
            earliest = Math.min(earliest, times[i]);
            latest = Math.max(latest, times[i]);
        }
        long lastIndex = getPaneIndex(latest);
        if (getPaneIndex(earliest) == lastIndex) {
            Arrays.fill(indexes, 0, count, lastIndex);
        } else if (getPaneIndex(earliest) == lastIndex - 1) {
            long boundaryNanos = getStartNanos(lastIndex);
            for (int i = 0; i < count; i++) {
                indexes[i] = lastIndex + ((times[i] - boundaryNanos) >> 63);
            }
        } else {
            for (int i = 0; i < count; i++) {
                indexes[i] = getPaneIndex(times[i]);
            }
        }
    }
}

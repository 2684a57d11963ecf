package io.bullpen.plan.expression;

import io.bullpen.data.Stored;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a key that an {@link OverCall} covers.
 *
 * @param preceding the distance from the current row to the start of the frame, inclusive, or {@link #UNBOUNDED}
 * @param excludesLaterPeers true if a RANGE frame ends at the current row, as a ROWS frame does
 * @param startRange if not null, it decides which rows the frame covers, and {@code preceding} is only an upper bound
 */
public record Frame(
        @Stored("unit") Unit unit,
        @Stored("preceding") long preceding,

        @Stored(value = "excludesLaterPeers", defaultJson = "false")
        boolean excludesLaterPeers,

        @Stored(value = "startRange", defaultJson = "null") @Nullable
        StartRange startRange) {
    public static final long UNBOUNDED = Long.MAX_VALUE;

    public Frame(Unit unit, long preceding) {
        this(unit, preceding, false);
    }

    public Frame(Unit unit, long preceding, boolean excludesLaterPeers) {
        this(unit, preceding, excludesLaterPeers, null);
    }

    /** Covers the results of {@code window} that start at most {@code precedingNanos} before the current one. */
    public record StartRange(
            @Stored("window") Window window,
            @Stored("precedingNanos") long precedingNanos) {}

    /** Returns this frame with distances between the starts of {@code window}, instead of between the event times of its results. */
    public Frame measureBetweenStarts(Window window) {
        if (unit != Unit.RANGE || preceding == 0 || preceding == UNBOUNDED || window.timeZone() == null) {
            return this;
        }
        WindowGrid grid = new WindowGrid(window);
        return grid.getPanes().isEvenlySpaced()
                ? this
                : new Frame(
                        unit,
                        preceding + grid.computeMaxLengthNanos(),
                        excludesLaterPeers,
                        new StartRange(window, preceding));
    }

    public Frame withoutLaterPeers() {
        return new Frame(unit, preceding, /* excludesLaterPeers= */ true, startRange);
    }

    /** Returns true if the frame includes the later rows with the current row's event time. */
    public boolean includesLaterPeers() {
        return unit == Unit.RANGE && !excludesLaterPeers;
    }

    /** The unit of {@code preceding}. */
    public enum Unit {
        @Stored("ROWS")
        ROWS,
        /** Nanoseconds of event time. */
        @Stored("RANGE")
        RANGE
    }
}

package io.bullpen.plan.expression;

import io.bullpen.data.Stored;

/**
 * The rows of a key that an {@link OverCall} covers.
 *
 * @param preceding the distance from the current row to the start of the frame, inclusive, or {@link #UNBOUNDED}
 * @param excludesLaterPeers true if a RANGE frame ends at the current row, as a ROWS frame does
 */
public record Frame(
        @Stored("unit") Unit unit,
        @Stored("preceding") long preceding,

        @Stored(value = "excludesLaterPeers", defaultJson = "false")
        boolean excludesLaterPeers) {
    public static final long UNBOUNDED = Long.MAX_VALUE;

    public Frame(Unit unit, long preceding) {
        this(unit, preceding, false);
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

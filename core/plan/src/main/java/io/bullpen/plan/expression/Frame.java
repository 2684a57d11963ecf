package io.bullpen.plan.expression;

import io.bullpen.data.Stored;

/**
 * The rows of a key that an {@link OverCall} covers.
 *
 * @param preceding the distance from the current row to the start of the frame, inclusive, or {@link #UNBOUNDED}
 */
public record Frame(
        @Stored("unit") Unit unit, @Stored("preceding") long preceding) {
    public static final long UNBOUNDED = Long.MAX_VALUE;

    /** The unit of {@code preceding}. */
    public enum Unit {
        @Stored("ROWS")
        ROWS,
        /** Nanoseconds of event time. The frame includes later rows with the current row's event time. */
        @Stored("RANGE")
        RANGE
    }
}

package io.bullpen.plan.expression;

import io.bullpen.data.Stored;

/**
 * A set of event-time windows, aligned to the Unix epoch plus {@code offsetNanos}.
 *
 * @param slideNanos the distance between consecutive window ends; for TUMBLE it equals {@code sizeNanos}
 */
public record Window(
        @Stored("kind") Kind kind,
        @Stored("sizeNanos") long sizeNanos,
        @Stored("slideNanos") long slideNanos,
        @Stored("offsetNanos") long offsetNanos) {
    /** The window table function. */
    public enum Kind {
        @Stored("TUMBLE")
        TUMBLE,
        @Stored("HOP")
        HOP,
        @Stored("CUMULATE")
        CUMULATE
    }
}

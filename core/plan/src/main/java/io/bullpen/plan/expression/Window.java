package io.bullpen.plan.expression;

/**
 * A set of event-time windows, aligned to the Unix epoch plus {@code offsetNanos}.
 *
 * @param slideNanos the distance between consecutive window ends; for TUMBLE it equals {@code sizeNanos}
 */
public record Window(Kind kind, long sizeNanos, long slideNanos, long offsetNanos) {
    /** The window table function. */
    public enum Kind {
        TUMBLE,
        HOP,
        CUMULATE
    }
}

package io.bullpen.plan.expression;

import io.bullpen.data.Stored;
import io.bullpen.data.ZoneDatabase;
import org.jspecify.annotations.Nullable;

/**
 * A set of event-time windows, aligned to 1970-01-01 00:00 plus {@code offsetNanos}. {@link WindowGrid} has their bounds.
 *
 * @param slideNanos the distance between consecutive window ends; for TUMBLE it equals {@code sizeNanos}
 * @param timeZone the ID of the zone whose wall clock the windows follow, or null for UTC
 */
public record Window(
        @Stored("kind") Kind kind,
        @Stored("sizeNanos") long sizeNanos,
        @Stored("slideNanos") long slideNanos,
        @Stored("offsetNanos") long offsetNanos,

        @Stored(value = "timeZone", defaultJson = "null") @Nullable
        String timeZone) {
    public Window(Kind kind, long sizeNanos, long slideNanos, long offsetNanos) {
        this(kind, sizeNanos, slideNanos, offsetNanos, null);
    }

    public Window withCurrentZoneRules() {
        return timeZone == null
                ? this
                : new Window(kind, sizeNanos, slideNanos, offsetNanos, ZoneDatabase.qualifyId(timeZone));
    }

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

package io.bullpen.plan.logical;

import io.bullpen.data.Stored;

/**
 * The right rows that a left row of a join can match: those whose event time minus its own lies between two inclusive bounds.
 *
 * @param lowerNanos {@link #UNBOUNDED} for an ASOF join without a tolerance, or an inner join without that bound
 * @param upperNanos {@link #UNBOUNDED_FOLLOWING} for an inner join without that bound
 * @param asOf true if only the last of those rows matches
 */
public record JoinRange(
        @Stored("lowerNanos") long lowerNanos,
        @Stored("upperNanos") long upperNanos,
        @Stored("asOf") boolean asOf) {
    public static final long UNBOUNDED = Long.MIN_VALUE;
    public static final long UNBOUNDED_FOLLOWING = Long.MAX_VALUE;

    /** Returns how long after a left row its last match can follow. */
    public long getDelayNanos() {
        return Math.max(upperNanos, 0);
    }

    /** Returns how long after its event time a row can affect a result, or {@code Long.MAX_VALUE}. */
    public long getRetentionNanos() {
        return lowerNanos == UNBOUNDED || upperNanos == UNBOUNDED_FOLLOWING
                ? Long.MAX_VALUE
                : getDelayNanos() - Math.min(lowerNanos, 0);
    }

    public JoinRange withLowerNanos(long newLowerNanos) {
        return new JoinRange(newLowerNanos, upperNanos, asOf);
    }
}

package io.bullpen.reference.audit;

import io.bullpen.catalog.ReplayMark;

/** The event times from {@code startNanos} to {@code endNanos}, exclusive. */
public record AuditPeriod(long startNanos, long endNanos) {
    public static final AuditPeriod UNBOUNDED = new AuditPeriod(Long.MIN_VALUE, Long.MAX_VALUE);

    boolean contains(long timeNanos) {
        return startNanos <= timeNanos && timeNanos < endNanos;
    }

    /** Returns true if the records before the points of {@code mark} belong to an earlier period. */
    boolean startsAfter(ReplayMark mark) {
        return startNanos != Long.MIN_VALUE && mark.timeNanos() <= startNanos;
    }

    /** A point can precede the time of its mark by a whole fetch, so only its watermark shows that no row of this period follows. */
    boolean endsBefore(ReplayMark mark, int partition) {
        return Math.min(mark.timeNanos(), CountedRange.getPoint(mark, partition).watermarkNanos()) >= endNanos;
    }
}

package io.bullpen.reference.audit;

/** The event times from {@code startNanos} to {@code endNanos}, exclusive. */
public record AuditPeriod(long startNanos, long endNanos) {
    public static final AuditPeriod UNBOUNDED = new AuditPeriod(Long.MIN_VALUE, Long.MAX_VALUE);

    boolean contains(long timeNanos) {
        return startNanos <= timeNanos && timeNanos < endNanos;
    }
}

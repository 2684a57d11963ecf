package io.bullpen.dataflow.protocol;

import java.util.List;

/**
 * A reader's request for an {@link io.bullpen.catalog.ArrivalBound} that covers its next record.
 *
 * @param clockNanos the reader's wall-clock time
 * @param sincePreviousBound includes the records of {@code sinceLastBound}
 * @param samples the end offsets during the wait, oldest first, or none if the wait has been short
 */
public record BoundRequest(
        long clockNanos, Outcomes sinceLastBound, Outcomes sincePreviousBound, List<EndOffsetSample> samples) {
    /** The records below {@code endOffset} existed {@code ageNanos} before the request. */
    public record EndOffsetSample(long endOffset, long ageNanos) {}

    /** The highest admitted and the lowest rejected time among the records that the reader has consumed from {@code startOffset} on. */
    public record Outcomes(long startOffset, long maxAdmittedNanos, long minRejectedNanos) {
        public static final Outcomes EMPTY = new Outcomes(Long.MAX_VALUE, Long.MIN_VALUE, Long.MAX_VALUE);

        /** Returns true if {@code limitNanos} gives every consumed record from {@code offset} on the outcome that it had. */
        public boolean agreesWith(long offset, long limitNanos) {
            return startOffset <= offset && maxAdmittedNanos <= limitNanos && limitNanos < minRejectedNanos;
        }

        public Outcomes combineWith(Outcomes next) {
            return new Outcomes(
                    Math.min(startOffset, next.startOffset),
                    Math.max(maxAdmittedNanos, next.maxAdmittedNanos),
                    Math.min(minRejectedNanos, next.minRejectedNanos));
        }
    }
}

package io.bullpen.dataflow.protocol;

/**
 * A reader's request for an {@link io.bullpen.catalog.ArrivalBound} that covers its next record.
 *
 * @param clockNanos the reader's wall-clock time when it reported the request
 * @param observedOffset the other two times describe the records from this offset to the next record
 * @param maxAdmittedNanos the highest event time that was not rejected
 * @param minRejectedNanos the lowest event time that a bound rejected
 */
public record BoundRequest(long clockNanos, long observedOffset, long maxAdmittedNanos, long minRejectedNanos) {}

package io.bullpen.catalog;

import io.bullpen.data.Stored;
import io.bullpen.environment.log.OffsetRange;

/**
 * The statement that {@code offsets} of {@code partition} existed at the wall-clock time {@code timeNanos}. A record
 * among them is rejected if its event time is more than {@code 'max-future-skew'} after that time. A bound that
 * merges others has any time that gives its records the same outcomes.
 */
public record ArrivalBound(
        @Stored("partition") int partition,
        @Stored("offsets") OffsetRange offsets,
        @Stored("timeNanos") long timeNanos) {}

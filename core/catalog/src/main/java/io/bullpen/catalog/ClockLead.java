package io.bullpen.catalog;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.data.Stored;
import io.bullpen.environment.log.OffsetRange;

/**
 * The statement that the records at {@code offsets} of {@code partition} may be dated up to {@code leadNanos} after their arrival.
 * Each of them raises the watermark by that much less, so it makes no punctual successor late.
 *
 * @param offsets ends at {@code Long.MAX_VALUE} while a producer stays ahead
 */
public record ClockLead(
        @Stored("partition") int partition,
        @Stored("offsets") OffsetRange offsets,
        @Stored("leadNanos") long leadNanos) {
    /** The lead of records whose arrival has no lower bound. They do not raise the watermark. */
    public static final long UNKNOWN_NANOS = Long.MAX_VALUE;

    /** A smaller lead is not recorded, because synchronized clocks can differ by that much. */
    public static final long TOLERANCE_NANOS = 50_000_000;

    public boolean isOpen() {
        return offsets.end() == Long.MAX_VALUE;
    }

    /** Returns the time that a record of {@code timeNanos} counts as. */
    public long subtractFrom(long timeNanos) {
        return leadNanos == UNKNOWN_NANOS ? Long.MIN_VALUE : addSaturated(timeNanos, -leadNanos);
    }

    public ClockLead withOffsets(long startOffset, long endOffset) {
        return new ClockLead(partition, new OffsetRange(startOffset, endOffset), leadNanos);
    }
}

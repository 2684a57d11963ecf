package io.bullpen.catalog;

import io.bullpen.environment.log.OffsetRange;
import java.util.Objects;

/**
 * Chooses the {@link ClockLead} for records that are ahead of their arrival. A single one gets a lead of its own. If another follows
 * within the hold time, the lead stays open, so a producer that stays ahead needs no further transaction.
 *
 * <p>An open lead delays results, but never changes which punctual records are accepted. So the hold time grows exponentially
 * with the number of recorded leads, which bounds the catalog whatever the producers do.
 */
public record LeadPolicy(StreamEntry stream, int partition) {
    private static final int MIN_HOLD_MILLIS = 1000;

    /** At the limit of leads, the hold time is 12 days. */
    private static final int MAX_HOLD_DOUBLING_COUNT = 20;

    private static final int MIN_COUNT = 64;
    private static final int MAX_COUNT = 1 << 13;
    private static final int MAX_COUNT_PER_STREAM = 1 << 17;

    /** Returns how long an open lead stays after the last record that needed it. */
    public long computeHoldMillis() {
        return (long) MIN_HOLD_MILLIS << countDoublings();
    }

    /**
     * Returns the lead for the {@code observed} records.
     *
     * @param existingEndOffset the end of the records that arrived together with them
     * @param quietMillis the time since the last lead of this partition
     */
    public ClockLead chooseLead(ClockLead observed, long existingEndOffset, long quietMillis) {
        long startOffset = observed.offsets().start();
        if (quietMillis >= computeHoldMillis()) {
            return observed;
        }
        if (observed.leadNanos() == ClockLead.UNKNOWN_NANOS) {
            return observed.withOffsets(startOffset, existingEndOffset);
        }
        // No record exceeds the skew, so this ends the increases of a clock that keeps gaining.
        long minLeadNanos = countDoublings() < MAX_HOLD_DOUBLING_COUNT
                ? 0
                : Objects.requireNonNull(stream.table().maxFutureSkewNanos());
        return new ClockLead(
                partition, new OffsetRange(startOffset, Long.MAX_VALUE), Math.max(observed.leadNanos(), minLeadNanos));
    }

    private int countDoublings() {
        int maxCount = Math.clamp(MAX_COUNT_PER_STREAM / stream.partitionCount(), MIN_COUNT, MAX_COUNT);
        int count = stream.getClockLeads(partition).leads().size();
        return Math.min(count, maxCount) * MAX_HOLD_DOUBLING_COUNT / maxCount;
    }
}

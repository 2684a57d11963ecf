package io.bullpen.dataflow.source;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The value of a late or rejected record, as JSON. {@code key} and {@code value} are those of the source record. */
public record SideRecord(
        int partition,
        long offset,
        String reason,
        String detail,
        @Nullable String watermark,
        byte @Nullable [] key,
        byte @Nullable [] value) {
    private static final String LATE_PREFIX = "event time ";
    private static final String LATE_SUFFIX = " is below the watermark";

    static String formatLateDetail(String time) {
        return LATE_PREFIX + time + LATE_SUFFIX;
    }

    /** Returns the lowest event time among the rows of a late record, in epoch nanoseconds. */
    public long parseLateTime() {
        return Instant.EPOCH
                .until(Instant.parse(detail.substring(LATE_PREFIX.length(), detail.length() - LATE_SUFFIX.length())))
                .toNanos();
    }
}

package io.bullpen.dataflow.source;

import org.jspecify.annotations.Nullable;

/** The value of a late or rejected record, as JSON. {@code key} and {@code value} are those of the source record. */
public record SideRecord(
        int partition,
        long offset,
        String reason,
        String detail,
        @Nullable String watermark,
        byte @Nullable [] key,
        byte @Nullable [] value) {}

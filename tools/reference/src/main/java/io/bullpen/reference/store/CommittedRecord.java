package io.bullpen.reference.store;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.RecordCursor;
import org.jspecify.annotations.Nullable;

/**
 * A record that a {@code read_committed} consumer sees.
 *
 * @param heartbeat the value of the header {@value #HEARTBEAT_HEADER}
 */
public record CommittedRecord(
        long offset,
        long timestampMillis,
        byte @Nullable [] key,
        byte @Nullable [] value,
        byte @Nullable [] heartbeat) {
    public static final String HEARTBEAT_HEADER = "bullpen.watermark";

    /** Copies the current record of {@code cursor}. */
    public static CommittedRecord copyOf(RecordCursor cursor) {
        return new CommittedRecord(
                cursor.getOffset(),
                cursor.getTimestampMillis(),
                copyBytes(cursor.getKey()),
                copyBytes(cursor.getValue()),
                copyBytes(cursor.findHeader(HEARTBEAT_HEADER)));
    }

    private static byte @Nullable [] copyBytes(@Nullable ByteSlice slice) {
        return slice == null ? null : slice.copyBytes();
    }
}

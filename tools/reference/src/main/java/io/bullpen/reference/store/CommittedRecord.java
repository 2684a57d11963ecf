package io.bullpen.reference.store;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.RecordCursor;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A record that a {@code read_committed} consumer sees. */
public record CommittedRecord(
        long offset,
        long timestampMillis,
        byte @Nullable [] key,
        byte @Nullable [] value,
        Map<String, byte[]> headers) {
    public static final String HEARTBEAT_HEADER = "bullpen.watermark";

    /** Copies the current record of {@code cursor}. */
    public static CommittedRecord copyOf(RecordCursor cursor) {
        Map<String, byte[]> headers = new HashMap<>();
        cursor.listHeaders().forEach((name, value) -> headers.put(name, value.copyBytes()));
        return new CommittedRecord(
                cursor.getOffset(),
                cursor.getTimestampMillis(),
                copyBytes(cursor.getKey()),
                copyBytes(cursor.getValue()),
                Map.copyOf(headers));
    }

    private static byte @Nullable [] copyBytes(@Nullable ByteSlice slice) {
        return slice == null ? null : slice.copyBytes();
    }
}

package io.bullpen.kafka.batch;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;

/**
 * Turns the bodies of {@link io.bullpen.data.EncodedRecords} into the records of one batch after another:
 *
 * <pre>
 * | length: varint | attributes: 0 | timestamp delta: 0 | offset delta: varint | body | header count: 0 |
 * </pre>
 */
final class RecordFramer {
    /** A batch has at most 2^20 records of less than 2^27 bytes, so the two varints take 3 and 4 bytes at most. */
    private static final int MAX_FRAMING_BYTES = 10;

    /** A record with a null key and a null value has 7 bytes, so a batch of this size has at most 2^20 records. */
    static final int MAX_BATCH_BYTES = 7 << 20;

    /** The attributes, the timestamp delta and the header count. */
    private static final int FIXED_FIELD_BYTES = 3;

    private int recordCount;
    private int byteCount;

    /** Returns a bound on the framed size of the record at {@code index}. */
    static int getMaxFramedBytes(byte[] source, int index) {
        return ByteReader.getInt(source, index) + MAX_FRAMING_BYTES;
    }

    int getRecordCount() {
        return recordCount;
    }

    int getByteCount() {
        return byteCount;
    }

    void beginBatch() {
        recordCount = 0;
        byteCount = 0;
    }

    /**
     * Appends to {@code target} the leading records in {@code [start, end)} of {@code source} that are certain to fit
     * in {@code maxBytes}, and returns the index after them.
     */
    int frameRecords(byte[] source, int start, int end, ByteWriter target, int maxBytes) {
        byte[] bytes = target.reserve(maxBytes + ByteWriter.COPY_PADDING_BYTES);
        int next = target.getLength();
        int bodyLimit = next + maxBytes - MAX_FRAMING_BYTES;
        int offsetDelta = recordCount;
        int index = start;
        while (index < end) {
            int bodyBytes = ByteReader.getInt(source, index);
            if (bodyBytes > bodyLimit - next) {
                break;
            }
            next = putPreamble(bytes, next, bodyBytes, offsetDelta++);
            next = ByteWriter.copyPadded(source, index + Integer.BYTES, bytes, next, bodyBytes);
            index += Integer.BYTES + bodyBytes;
            bytes[next++] = 0;
        }
        recordCount = offsetDelta;
        byteCount += next - target.getLength();
        target.setLength(next);
        return index;
    }

    /** Writes the fields before the body, and returns the index after them. */
    private static int putPreamble(byte[] target, int index, int bodyBytes, int offsetDelta) {
        int offsetDeltaBytes = offsetDelta < (1 << 6) ? 1 : offsetDelta < (1 << 13) ? 2 : 3;
        int next = ByteWriter.putVarint(target, index, (long) FIXED_FIELD_BYTES + offsetDeltaBytes + bodyBytes);
        int groups = ((offsetDelta << 1) & 0x7F) | ((offsetDelta << 2) & 0x7F00) | ((offsetDelta << 3) & 0x7F0000);
        int continuationBits = 0x8080 >>> (Byte.SIZE * (3 - offsetDeltaBytes));
        ByteWriter.putLong(target, next, (long) (groups | continuationBits) << Short.SIZE);
        return next + Short.BYTES + offsetDeltaBytes;
    }
}

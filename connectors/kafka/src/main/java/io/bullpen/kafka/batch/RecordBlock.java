package io.bullpen.kafka.batch;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;

/**
 * Consecutive {@link io.bullpen.data.EncodedRecords} of one batch. In the batch, each body is framed like this:
 *
 * <pre>
 * | length: varint | attributes: 0 | timestamp delta: 0 | offset delta: varint | body | header count: 0 |
 * </pre>
 *
 * The fields before the body are the record's <em>preamble</em>.
 */
final class RecordBlock {
    /** A batch has at most 2^20 records of less than 2^27 bytes, so the two varints take 3 and 4 bytes at most. */
    static final int MAX_FRAMING_BYTES = 10;

    /** The most bytes of framed records in a block of more than one record. */
    static final int MAX_BYTES = 64 << 10;

    /** The shortest body has a null key and a null value. */
    private static final int MIN_BODY_BYTES = 2;

    static final int MAX_RECORDS = MAX_BYTES / (MIN_BODY_BYTES + MAX_FRAMING_BYTES);

    /** The largest sum of {@link #getMaxFramedBytes} in a batch that keeps its offset deltas below 2^20. */
    static final int MAX_BATCH_BYTES = (MIN_BODY_BYTES + MAX_FRAMING_BYTES) << 20;

    /** The attributes, the timestamp delta and the header count. */
    private static final int FIXED_FIELD_BYTES = 3;

    byte[] array = {};

    /** The index in {@link #array} of each record, and then of the end of the last one. */
    final int[] starts = new int[MAX_RECORDS + 1];

    int recordCount;
    int firstOffsetDelta;
    int maxBodyBytes;

    /**
     * Selects the leading records of {@code source} in {@code [start, end)} that fit in {@code maxBytes} when framed,
     * but at least one.
     */
    void selectRecords(byte[] source, int start, int end, int offsetDelta, int maxBytes) {
        int[] recordStarts = starts;
        int remainingBytes = Math.min(maxBytes, MAX_BYTES);
        int maxLength = 0;
        int count = 0;
        int index = start;
        while (index < end) {
            int bodyBytes = ByteReader.getInt(source, index);
            remainingBytes -= bodyBytes + MAX_FRAMING_BYTES;
            if (remainingBytes < 0 && count > 0) {
                break;
            }
            maxLength = Math.max(maxLength, bodyBytes);
            recordStarts[count++] = index;
            index += Integer.BYTES + bodyBytes;
        }
        recordStarts[count] = index;
        array = source;
        recordCount = count;
        firstOffsetDelta = offsetDelta;
        maxBodyBytes = maxLength;
    }

    int getEnd() {
        return starts[recordCount];
    }

    int getMaxFramedBytes() {
        return getEnd() - starts[0] + recordCount * (MAX_FRAMING_BYTES - Integer.BYTES);
    }

    /** Appends the framed records to {@code target}. */
    void frameRecords(ByteWriter target) {
        byte[] bytes = target.reserve(getMaxFramedBytes());
        int index = target.getLength();
        for (int record = 0; record < recordCount; record++) {
            int bodyStart = starts[record] + Integer.BYTES;
            int bodyBytes = starts[record + 1] - bodyStart;
            index = putPreamble(bytes, index, bodyBytes, firstOffsetDelta + record);
            System.arraycopy(array, bodyStart, bytes, index, bodyBytes);
            index += bodyBytes;
            bytes[index++] = 0;
        }
        target.setLength(index);
    }

    /** Returns the index after the preamble. */
    static int putPreamble(byte[] target, int index, int bodyBytes, int offsetDelta) {
        int next = ByteWriter.putVarint(
                target, index, (long) FIXED_FIELD_BYTES + getOffsetDeltaBytes(offsetDelta) + bodyBytes);
        target[next] = 0;
        target[next + 1] = 0;
        return ByteWriter.putVarint(target, next + 2, offsetDelta);
    }

    static int getOffsetDeltaBytes(int offsetDelta) {
        return offsetDelta < (1 << 6) ? 1 : offsetDelta < (1 << 13) ? 2 : 3;
    }
}

package io.bullpen.formats;

import io.bullpen.data.ByteWriter;

/**
 * Writes the lengths of an {@link io.bullpen.data.EncodedRecords} record. Key and value each start after one byte for
 * their length, and are moved if it needs more.
 */
final class RecordFraming {
    /** The body length, the lengths of key and value, a closing brace, and the bytes that a wide copy may change. */
    static final int MAX_BYTES = 40;

    /** The varint -1. */
    static final int NULL_LENGTH = 1;

    private static final int MAX_ONE_BYTE_VARINT = 63;

    private RecordFraming() {}

    /** Writes the lengths of the value and the body, and returns the index after the record. */
    static int finishRecord(byte[] bytes, int bodyStart, int valueStart, int valueEnd) {
        int end = insertLength(bytes, valueStart - 1, valueEnd);
        ByteWriter.putInt(bytes, bodyStart - Integer.BYTES, end - bodyStart);
        return end;
    }

    /** Puts the length of the bytes in {@code (index, end)} before them, and returns their new end. */
    static int insertLength(byte[] bytes, int index, int end) {
        int length = end - index - 1;
        if (length > MAX_ONE_BYTE_VARINT) {
            int varintBytes = Math.ceilDiv(Integer.SIZE + 1 - Integer.numberOfLeadingZeros(length), 7);
            System.arraycopy(bytes, index + 1, bytes, index + varintBytes, length);
            return ByteWriter.putVarint(bytes, index, length) + length;
        }
        bytes[index] = (byte) (length << 1);
        return end;
    }
}

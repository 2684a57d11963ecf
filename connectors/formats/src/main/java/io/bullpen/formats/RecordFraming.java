package io.bullpen.formats;

import io.bullpen.data.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Writes the lengths of an {@link io.bullpen.data.EncodedRecords} record for a {@link RecordLoop}. Key and value each
 * start after one byte for their length, and are moved if it needs more. {@code start} is the index of the record.
 */
final class RecordFraming {
    /** The body length, the lengths of key and value, a header, a terminator, and the bytes that a writer may change. */
    static final int MAX_BYTES = Integer.BYTES + 2 * ByteWriter.MAX_VARINT_BYTES + 1 + 2 * Long.BYTES;

    private static final int MAX_ONE_BYTE_VARINT = 63;

    private RecordFraming() {}

    static ByteWriter selectTarget(ByteWriter[] targets, int @Nullable [] partitions, int row) {
        return targets[partitions == null ? 0 : partitions[row]];
    }

    /** Returns the index of the key's first field. */
    static int beginKey(int start) {
        return getBodyStart(start) + 1;
    }

    /** Returns the index of the value's first field. */
    static int finishKey(byte[] bytes, int start, int keyEnd) {
        return insertLength(bytes, getBodyStart(start), keyEnd) + 1;
    }

    /** Returns the index of the value's first field. */
    static int putNullKey(byte[] bytes, int start) {
        return ByteWriter.putVarint(bytes, getBodyStart(start), -1) + 1;
    }

    /** Writes the 4 to 8 low bytes of {@code header}, and changes no others. */
    static void putHeader(byte[] bytes, int valueStart, long header, int length) {
        ByteWriter.putInt(bytes, valueStart, (int) header);
        ByteWriter.putInt(
                bytes, valueStart + length - Integer.BYTES, (int) (header >>> (Byte.SIZE * (length - Integer.BYTES))));
    }

    /** Returns the index after the record. */
    static int finishRecord(byte[] bytes, int start, int valueStart, int valueEnd) {
        int end = insertLength(bytes, valueStart - 1, valueEnd);
        ByteWriter.putInt(bytes, start, end - getBodyStart(start));
        return end;
    }

    private static int getBodyStart(int start) {
        return start + Integer.BYTES;
    }

    /** Puts the length of the bytes in {@code (index, end)} before them, and returns their new end. */
    private static int insertLength(byte[] bytes, int index, int end) {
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

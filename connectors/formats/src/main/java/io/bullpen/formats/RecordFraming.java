package io.bullpen.formats;

import io.bullpen.data.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Writes the lengths of an {@link io.bullpen.data.EncodedRecords} record for a {@link RecordLoop}. Key and value each
 * start after the bytes that their length is expected to take, and are moved if it differs. {@code start} is the index of the record.
 */
final class RecordFraming {
    /** The body length, the lengths of key and value, a header, a terminator, and the bytes that a writer may change. */
    static final int MAX_BYTES = Integer.BYTES + 2 * ByteWriter.MAX_VARINT_BYTES + 1 + 2 * Long.BYTES;

    private static final int MAX_ONE_BYTE_VARINT = 63;
    private static final int MAX_TWO_BYTE_VARINT = 8191;

    private RecordFraming() {}

    static ByteWriter selectTarget(ByteWriter[] targets, int @Nullable [] partitions, int row) {
        return targets[partitions == null ? 0 : partitions[row]];
    }

    /** Returns the index of the key's first field. */
    static int beginKey(int start) {
        return getBodyStart(start) + 1;
    }

    /** Returns the index after the key. */
    static int finishKey(byte[] bytes, int start, int keyEnd) {
        return insertLength(bytes, beginKey(start), keyEnd, 1);
    }

    /** Returns the index after the key. */
    static int putNullKey(byte[] bytes, int start) {
        return ByteWriter.putVarint(bytes, getBodyStart(start), -1);
    }

    /** Writes the 4 to 8 low bytes of {@code header}, and changes no others. */
    static void putHeader(byte[] bytes, int valueStart, long header, int length) {
        ByteWriter.putInt(bytes, valueStart, (int) header);
        ByteWriter.putInt(
                bytes, valueStart + length - Integer.BYTES, (int) (header >>> (Byte.SIZE * (length - Integer.BYTES))));
    }

    /** Returns the index after the record. {@code lengthBytes} unused bytes precede {@code valueStart}. */
    static int finishRecord(byte[] bytes, int start, int valueStart, int valueEnd, int lengthBytes) {
        int end = insertLength(bytes, valueStart, valueEnd, lengthBytes);
        ByteWriter.putInt(bytes, start, end - getBodyStart(start));
        return end;
    }

    private static int getBodyStart(int start) {
        return start + Integer.BYTES;
    }

    /** Replaces the {@code lengthBytes} bytes before {@code [start, end)} with its length, and returns its new end. */
    private static int insertLength(byte[] bytes, int start, int end, int lengthBytes) {
        int length = end - start;
        if (lengthBytes == 1 && length <= MAX_ONE_BYTE_VARINT) {
            bytes[start - 1] = (byte) (length << 1);
            return end;
        }
        if (lengthBytes == 2 && length > MAX_ONE_BYTE_VARINT && length <= MAX_TWO_BYTE_VARINT) {
            bytes[start - 2] = (byte) ((length << 1) | 0x80);
            bytes[start - 1] = (byte) (length >>> 6);
            return end;
        }
        return moveAfterLength(bytes, start, length, start - lengthBytes);
    }

    private static int moveAfterLength(byte[] bytes, int start, int length, int lengthIndex) {
        int varintBytes = Math.ceilDiv(Integer.SIZE + 1 - Integer.numberOfLeadingZeros(length), 7);
        System.arraycopy(bytes, start, bytes, lengthIndex + varintBytes, length);
        return ByteWriter.putVarint(bytes, lengthIndex, length) + length;
    }
}

package io.bullpen.formats;

import io.bullpen.data.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Writes the lengths of an {@link io.bullpen.data.EncodedRecords} record for a {@link RecordLoop}. Key and value each
 * start after one byte for their length, and are moved if it needs more. The target's length changes at the very end.
 */
final class RecordFraming {
    /** The body length, the lengths of key and value, a closing brace, and the bytes that a writer may change. */
    static final int MAX_BYTES = Integer.BYTES + 2 * ByteWriter.MAX_VARINT_BYTES + 1 + Long.BYTES;

    private static final int MAX_ONE_BYTE_VARINT = 63;

    private RecordFraming() {}

    static ByteWriter selectTarget(ByteWriter[] targets, int @Nullable [] partitions, int row) {
        return targets[partitions == null ? 0 : partitions[row]];
    }

    /** Returns the index of the key's first field. */
    static int beginKey(ByteWriter target) {
        return getBodyStart(target) + 1;
    }

    /** Returns the index of the value's first field. */
    static int finishKey(ByteWriter target, byte[] bytes, int keyEnd) {
        return insertLength(bytes, getBodyStart(target), keyEnd) + 1;
    }

    /** Returns the index of the value's first field. */
    static int putNullKey(ByteWriter target, byte[] bytes) {
        return ByteWriter.putVarint(bytes, getBodyStart(target), -1) + 1;
    }

    static void finishRecord(ByteWriter target, byte[] bytes, int valueStart, int valueEnd) {
        int end = insertLength(bytes, valueStart - 1, valueEnd);
        ByteWriter.putInt(bytes, target.getLength(), end - getBodyStart(target));
        target.setLength(end);
    }

    static void finishJsonRecord(ByteWriter target, byte[] bytes, int valueStart, int membersEnd) {
        bytes[membersEnd] = '}';
        finishRecord(target, bytes, valueStart, membersEnd + 1);
    }

    private static int getBodyStart(ByteWriter target) {
        return target.getLength() + Integer.BYTES;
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

package io.bullpen.data;

import org.jspecify.annotations.Nullable;

/**
 * The layout of records on their way to the log. Sequences can be concatenated, and the body of a record is the key
 * and value section of a Kafka record, so the log writer copies it unchanged.
 *
 * <pre>
 * | body length: int32 | key length: varint, -1 if null | key | value length: varint, -1 if null | value |
 * </pre>
 */
public final class EncodedRecords {
    private EncodedRecords() {}

    public static void appendRecord(ByteWriter target, @Nullable ByteSlice key, @Nullable ByteSlice value) {
        target.writeInt(0);
        int bodyStart = target.getLength();
        target.writeNullableSlice(key);
        target.writeNullableSlice(value);
        ByteWriter.putInt(target.getArray(), bodyStart - Integer.BYTES, target.getLength() - bodyStart);
    }
}

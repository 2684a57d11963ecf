package io.bullpen.formats.protobuf;

import com.google.protobuf.WireFormat;
import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.data.StringDictionary;
import io.bullpen.formats.Digits;
import io.bullpen.formats.EpochUnit;
import io.bullpen.formats.FieldWriter;
import io.bullpen.formats.TimestampFormatter;

/** Writes a column as a field of the message that {@link ResultMessages} describes. */
public final class ProtobufFieldWriter extends FieldWriter {

    private final int tag;
    private final TimestampFormatter formatter;

    ProtobufFieldWriter(Column column, int index) {
        super(column.type(), "", true);
        formatter = new TimestampFormatter(type);
        tag = MessageIndex.getTag(
                index + 1,
                WireFormat.FieldType.valueOf(ResultMessages.getType(type).name())
                        .getWireType());
    }

    @Override
    protected int getMaxValueBytes() {
        return ByteWriter.MAX_VARINT_BYTES + Digits.MAX_DECIMAL_LENGTH;
    }

    @Override
    protected int getMaxExpansion() {
        return 1;
    }

    @Override
    public int putPrefix(byte[] target, int index) {
        target[index] = (byte) tag;
        return tag <= Byte.MAX_VALUE ? index + 1 : putUnsigned(target, index, tag);
    }

    @Override
    public int putBoolean(byte[] target, int index, int row) {
        target[index] = (byte) words[row];
        return index + 1;
    }

    @Override
    public int putInteger(byte[] target, int index, int row) {
        return ByteWriter.putPaddedVarint(target, index, words[row]);
    }

    @Override
    public int putDouble(byte[] target, int index, int row) {
        ByteWriter.putLong(target, index, words[row]);
        return index + Double.BYTES;
    }

    @Override
    public int putDecimal(byte[] target, int index, int row) {
        return words[row] == Long.MIN_VALUE
                ? putWideDecimal(target, index, row)
                : putLength(target, index, Digits.putDecimal(target, index + 1, words[row], type.scale()));
    }

    @Override
    protected int putWideDecimal(byte[] target, int index, int row) {
        return putLength(target, index, Digits.putWideDecimal(target, index + 1, column, row, type.scale()));
    }

    @Override
    public int putTimestamp(byte[] target, int index, int row) {
        if (!type.isTimestamp()) {
            return putLength(target, index, formatter.putTimestamp(target, index + 1, words[row]));
        }
        target[index + 1] = WellKnownTypes.SECONDS_TAG;
        int secondsEnd = putUnsigned(target, index + 2, Math.floorDiv(words[row], EpochUnit.NANOS_PER_SECOND));
        target[secondsEnd] = WellKnownTypes.NANOS_TAG;
        return putLength(
                target,
                index,
                putUnsigned(target, secondsEnd + 1, Math.floorMod(words[row], EpochUnit.NANOS_PER_SECOND)));
    }

    @Override
    protected int putEntry(byte[] target, int index, StringDictionary dictionary, int code) {
        return copyEntry(target, putUnsigned(target, index, dictionary.getLength(code)), dictionary, code);
    }

    @Override
    protected long packString(long firstWord, int length) {
        return packBytes((firstWord << Byte.SIZE) | length, length + 1);
    }

    private static int putUnsigned(byte[] target, int index, long value) {
        return ByteWriter.putPaddedVarint(target, index, ByteReader.decodeZigzag(value));
    }

    /** Puts the length of the fewer than 128 bytes in {@code (index, end)} before them, and returns {@code end}. */
    private static int putLength(byte[] target, int index, int end) {
        target[index] = (byte) (end - index - 1);
        return end;
    }
}

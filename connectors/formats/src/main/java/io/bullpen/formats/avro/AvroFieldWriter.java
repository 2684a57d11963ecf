package io.bullpen.formats.avro;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.formats.EpochUnit;
import io.bullpen.formats.FieldWriter;

/** Writes a column in Avro's binary encoding. */
public final class AvroFieldWriter extends FieldWriter {
    private static final String NULL_BRANCH = "\0";
    private static final byte VALUE_BRANCH = 2;

    private final long unitNanos;

    AvroFieldWriter(Column column) {
        super(column.type(), NULL_BRANCH, column.nullable());
        unitNanos = AvroSchemas.getUnitNanos(type);
    }

    @Override
    protected int getMaxValueBytes() {
        return type.kind() == TypeKind.DECIMAL ? 1 + 2 * Long.BYTES : ByteWriter.MAX_VARINT_BYTES;
    }

    @Override
    protected int getMaxExpansion() {
        return 1;
    }

    @Override
    public int putBoolean(byte[] target, int index, int row) {
        return putBytes(target, index, words[row], 1);
    }

    @Override
    public int putInteger(byte[] target, int index, int row) {
        return ByteWriter.putPaddedVarint(target, index, words[row]);
    }

    @Override
    public int putDouble(byte[] target, int index, int row) {
        return putBytes(target, index, words[row], Double.BYTES);
    }

    /** Writes the shortest big-endian two's-complement form, after its length. */
    @Override
    public int putDecimal(byte[] target, int index, int row) {
        long word = words[row];
        int length = countSignificantBytes(word);
        return length == Long.BYTES
                ? putLeadingWord(target, index, word, 0)
                : putBytes(target, index, (toBigEndian(word, length) << Byte.SIZE) | (length << 1), 1 + length);
    }

    @Override
    protected int putWideDecimal(byte[] target, int index, int row) {
        int lowStart = putLeadingWord(target, index, column.getHighWord(row), Long.BYTES);
        return putBytes(target, lowStart, Long.reverseBytes(words[row]), Long.BYTES);
    }

    @Override
    public int putTimestamp(byte[] target, int index, int row) {
        return ByteWriter.putPaddedVarint(target, index, toEpoch(words[row]));
    }

    @Override
    protected int putEntry(byte[] target, int index, StringDictionary dictionary, int code) {
        return copyEntry(target, ByteWriter.putVarint(target, index, dictionary.getLength(code)), dictionary, code);
    }

    @Override
    protected long packString(long firstWord, int length) {
        return packBytes((firstWord << Byte.SIZE) | (2L * length), length + 1);
    }

    @Override
    public int putPrefix(byte[] target, int index) {
        target[index] = VALUE_BRANCH;
        return index + 1;
    }

    /** Divides by constants, which compile to multiplications. */
    private long toEpoch(long nanos) {
        if (unitNanos == 1_000) {
            return Math.floorDiv(nanos, 1_000);
        }
        if (unitNanos == 1_000_000) {
            return Math.floorDiv(nanos, 1_000_000);
        }
        return unitNanos == 1 ? nanos : Math.floorDiv(nanos, EpochUnit.NANOS_PER_DAY);
    }

    private static int putBytes(byte[] target, int index, long word, int length) {
        ByteWriter.putLong(target, index, word);
        return index + length;
    }

    /** Writes a decimal's length, which includes {@code followingBytes}, and the significant bytes of {@code word}. */
    private static int putLeadingWord(byte[] target, int index, long word, int followingBytes) {
        int length = countSignificantBytes(word);
        target[index] = (byte) ((length + followingBytes) << 1);
        return putBytes(target, index + 1, toBigEndian(word, length), length);
    }

    private static int countSignificantBytes(long word) {
        return (Long.SIZE + Byte.SIZE - Long.numberOfLeadingZeros(word ^ (word >> 63))) >>> 3;
    }

    private static long toBigEndian(long word, int length) {
        return Long.reverseBytes(word << (Long.SIZE - Byte.SIZE * length));
    }
}

package io.bullpen.formats;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;

/** Writes a column in Avro's binary encoding. */
final class AvroFieldWriter extends FieldWriter {
    private static final String NULL_BRANCH = "\0";
    private static final byte VALUE_BRANCH = 2;

    private final int branchBytes;
    private final long unitNanos;

    AvroFieldWriter(Column column) {
        super(column.type(), NULL_BRANCH);
        branchBytes = column.nullable() ? 1 : 0;
        unitNanos = AvroSchemas.getUnitNanos(type);
    }

    @Override
    int getMaxValueBytes() {
        return type.kind() == TypeKind.DECIMAL ? 1 + 2 * Long.BYTES : ByteWriter.MAX_VARINT_BYTES;
    }

    @Override
    int getMaxExpansion() {
        return 1;
    }

    @Override
    int putBoolean(byte[] target, int index, int row) {
        return putBytes(target, putBranch(target, index), column.getWords()[row], 1);
    }

    @Override
    int putInteger(byte[] target, int index, int row) {
        return ByteWriter.putPaddedVarint(target, putBranch(target, index), column.getWords()[row]);
    }

    @Override
    int putDouble(byte[] target, int index, int row) {
        return putBytes(target, putBranch(target, index), column.getWords()[row], Double.BYTES);
    }

    @Override
    int putDecimal(byte[] target, int index, int row) {
        return putUnscaled(target, putBranch(target, index), column.getHighWord(row), column.getWords()[row]);
    }

    @Override
    int putTimestamp(byte[] target, int index, int row) {
        return ByteWriter.putPaddedVarint(target, putBranch(target, index), toEpoch(column.getWords()[row]));
    }

    @Override
    int putString(byte[] target, int index, int row) {
        return putEntry(target, putBranch(target, index), column.getDictionary(), (int) column.getWords()[row]);
    }

    private int putBranch(byte[] target, int index) {
        target[index] = VALUE_BRANCH;
        return index + branchBytes;
    }

    /** Divides by constants, which compile to multiplications. */
    private long toEpoch(long nanos) {
        return unitNanos == 1
                ? nanos
                : unitNanos == 1_000 ? Math.floorDiv(nanos, 1_000) : Math.floorDiv(nanos, 1_000_000);
    }

    private static int putBytes(byte[] target, int index, long word, int length) {
        ByteWriter.putLong(target, index, word);
        return index + length;
    }

    /** Writes the shortest big-endian two's-complement form, after its length. */
    private static int putUnscaled(byte[] target, int index, long high, long low) {
        boolean wide = high != low >> 63;
        long leading = wide ? high : low;
        int length = (Long.SIZE + Byte.SIZE - Long.numberOfLeadingZeros(leading ^ (leading >> 63))) >>> 3;
        int end = putBytes(target, index + 1, Long.reverseBytes(leading << (Long.SIZE - Byte.SIZE * length)), length);
        if (wide) {
            end = putBytes(target, end, Long.reverseBytes(low), Long.BYTES);
        }
        target[index] = (byte) ((end - index - 1) << 1);
        return end;
    }

    private static int putEntry(byte[] target, int index, StringDictionary dictionary, int code) {
        int offset = dictionary.getOffset(code);
        int length = dictionary.getLength(code);
        if (length < Long.BYTES) {
            long word = ByteReader.getLong(dictionary.getBytes(), offset);
            return putBytes(target, index, (word << Byte.SIZE) | (2L * length), length + 1);
        }
        int start = ByteWriter.putVarint(target, index, length);
        System.arraycopy(dictionary.getBytes(), offset, target, start, length);
        return start + length;
    }
}

package io.bullpen.formats;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;

/** Writes a column in Avro's binary encoding. */
final class AvroFieldWriter extends FieldWriter {
    private static final String NULL_BRANCH = "\0";
    private static final String VALUE_BRANCH = "\2";

    private final long unitNanos;

    AvroFieldWriter(Column column) {
        super(column.type(), column.nullable() ? VALUE_BRANCH : "", NULL_BRANCH);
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
    int putValue(byte[] target, int index, Vector column, int row) {
        long word = column.getWords()[row];
        return switch (type.kind()) {
            case BOOLEAN -> putBytes(target, index, word, 1);
            case DOUBLE -> putBytes(target, index, word, Double.BYTES);
            case INT, BIGINT, INTERVAL -> ByteWriter.putPaddedVarint(target, index, word);
            case TIMESTAMP -> ByteWriter.putPaddedVarint(target, index, toEpoch(word));
            case DECIMAL -> putDecimal(target, index, column.getHighWord(row), word);
            case VARCHAR -> putString(target, index, column.getDictionary(), (int) word);
        };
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
    private static int putDecimal(byte[] target, int index, long high, long low) {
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

    private static int putString(byte[] target, int index, StringDictionary dictionary, int code) {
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

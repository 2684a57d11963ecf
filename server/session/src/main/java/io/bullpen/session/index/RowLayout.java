package io.bullpen.session.index;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.data.Hashing;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.session.read.ResultChunk;
import it.unimi.dsi.fastutil.Hash;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of an index row, in memory and in snapshots. The key columns come first. A replacement of the query only appends
 * columns, and a field beyond the end of a row is NULL, so rows are never converted.
 *
 * <pre>
 * row:   | hash of the key: int32 | end of the key: int32 | field ... | zeros |
 * field: | 0 (NULL) |   or   | 1 | word: varint, or a string's length and bytes |   or   | 2 | high word, word: varints |
 * </pre>
 */
record RowLayout(List<Column> columns, int keyCount) {
    /** Compares rows by their keys. */
    static final Hash.Strategy<byte[]> KEY_STRATEGY = new Hash.Strategy<>() {
        @Override
        public int hashCode(byte @Nullable [] row) {
            return row == null ? 0 : getHash(row);
        }

        @Override
        public boolean equals(byte @Nullable [] left, byte @Nullable [] right) {
            return (left == null || right == null)
                    ? Arrays.equals(left, right)
                    : Arrays.equals(left, 0, getKeyEnd(left), right, 0, getKeyEnd(right));
        }
    };

    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final byte NULL = 0;
    private static final byte VALUE = 1;
    private static final byte WIDE_VALUE = 2;

    static RowLayout of(List<String> keyNames, List<Column> resultColumns) {
        List<String> names = listNames(resultColumns);
        return new RowLayout(
                        keyNames.stream()
                                .map(name -> resultColumns.get(names.indexOf(name)))
                                .toList(),
                        keyNames.size())
                .addColumns(resultColumns);
    }

    static int getHash(byte[] row) {
        return ByteReader.getInt(row, 0);
    }

    /** Returns this layout, followed by those {@code resultColumns} that it lacks. */
    RowLayout addColumns(List<Column> resultColumns) {
        List<String> names = listNames(columns);
        return new RowLayout(
                Stream.concat(columns.stream(), resultColumns.stream().filter(column -> !names.contains(column.name())))
                        .toList(),
                keyCount);
    }

    /** Returns, for each column of this layout, its index in {@code resultColumns}, or -1. */
    int[] mapColumns(List<Column> resultColumns) {
        return columns.stream()
                .map(Column::name)
                .mapToInt(listNames(resultColumns)::indexOf)
                .toArray();
    }

    /** Replaces the contents of {@code target} with {@code row} of {@code chunk}, whose columns {@code mapping} locates. */
    void encodeRow(ResultChunk chunk, int row, int[] mapping, ByteWriter target) {
        beginRow(target);
        for (int index = 0; index < mapping.length; index++) {
            if (mapping[index] < 0) {
                target.writeByte(NULL);
            } else {
                writeField(chunk.getColumn(mapping[index]), row, target);
            }
            if (index == keyCount - 1) {
                finishKey(target);
            }
        }
    }

    /** Returns a row that has only {@code key}: boxed values of types that {@link ValueConstraint#supportsType}. */
    static byte[] encodeKey(List<Object> key) {
        ByteWriter target = new ByteWriter();
        beginRow(target);
        for (Object value : key) {
            target.writeByte(VALUE);
            switch (value) {
                case String text -> target.writeString(text);
                case Boolean flag -> target.writeVarint(flag ? 1 : 0);
                default -> target.writeVarint((Long) value);
            }
        }
        finishKey(target);
        return target.getArray();
    }

    /** Returns {@code valueCount} boxed values, among which {@code mapping} places the fields of {@code row}. */
    List<@Nullable Object> decodeRow(byte[] row, int[] mapping, int valueCount) {
        @Nullable Object[] values = new Object[valueCount];
        ByteReader fields = new ByteReader(new ByteSlice(row, HEADER_BYTES, row.length - HEADER_BYTES));
        for (int index = 0; index < mapping.length && fields.getRemaining() > 0; index++) {
            Object value = readField(fields, columns.get(index).type());
            if (mapping[index] >= 0) {
                values[mapping[index]] = value;
            }
        }
        return Arrays.asList(values);
    }

    private static void beginRow(ByteWriter target) {
        target.setLength(0);
        target.writeLong(0);
    }

    private static void finishKey(ByteWriter target) {
        byte[] row = target.getArray();
        ByteWriter.putInt(row, 0, (int) Hashing.hashBytes(row, HEADER_BYTES, target.getLength() - HEADER_BYTES));
        ByteWriter.putInt(row, Integer.BYTES, target.getLength());
    }

    private static int getKeyEnd(byte[] row) {
        return ByteReader.getInt(row, Integer.BYTES);
    }

    private static void writeField(Vector column, int row, ByteWriter target) {
        long word = column.getWords()[row];
        if (column.getMark(row) != Vector.PRESENT) {
            target.writeByte(NULL);
        } else if (column.getType().kind() == TypeKind.VARCHAR) {
            StringDictionary strings = column.getDictionary();
            target.writeByte(VALUE);
            target.writeSlice(
                    new ByteSlice(strings.getBytes(), strings.getOffset((int) word), strings.getLength((int) word)));
        } else if (column.getHighWord(row) == word >> 63) {
            target.writeByte(VALUE);
            target.writeVarint(word);
        } else {
            target.writeByte(WIDE_VALUE);
            target.writeVarint(column.getHighWord(row));
            target.writeVarint(word);
        }
    }

    private static @Nullable Object readField(ByteReader fields, SqlType type) {
        byte tag = fields.readByte();
        if (tag == NULL) {
            return null;
        }
        if (tag == WIDE_VALUE) {
            byte[] bytes = ByteBuffer.allocate(2 * Long.BYTES)
                    .putLong(fields.readVarint())
                    .putLong(fields.readVarint())
                    .array();
            return new BigDecimal(new BigInteger(bytes), type.scale());
        }
        return switch (type.kind()) {
            case VARCHAR -> fields.readString();
            case BOOLEAN -> fields.readVarint() != 0;
            case DOUBLE -> Double.longBitsToDouble(fields.readVarint());
            case DECIMAL -> BigDecimal.valueOf(fields.readVarint(), type.scale());
            case INT, BIGINT, TIMESTAMP, INTERVAL -> fields.readVarint();
        };
    }

    private static List<String> listNames(List<Column> columns) {
        return columns.stream().map(Column::name).toList();
    }
}

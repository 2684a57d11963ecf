package io.bullpen.runtime.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Decimals;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The self-contained form of one row, for records that are read and written by key. A reader finds its columns by name.
 *
 * <pre>
 * row:    | for each field: mark: byte | word: int64 | high word: int64, if it is wide | strings |
 * string: the word has its offset in the row in the upper half, and its length in the lower
 * format: | field count: varint | for each field: wide: byte | name count: varint | names |
 * </pre>
 */
public final class RowFormat {
    private static final int MAX_DICTIONARY_BYTES = 1 << 20;

    private final List<Field> fields;

    /** The offset of each field, followed by that of the strings. */
    private final int[] offsets;

    /** A column that is known under any of {@code names}, and has room for 128 bits if it is {@code wide}. */
    public record Field(List<String> names, boolean wide) {
        public static Field of(List<String> names, SqlType type) {
            return new Field(names, type.kind() == TypeKind.DECIMAL && type.precision() > Decimals.MAX_WORD_DIGITS);
        }
    }

    public RowFormat(List<Field> fields) {
        this.fields = fields;
        offsets = new int[fields.size() + 1];
        for (int i = 0; i < fields.size(); i++) {
            offsets[i + 1] = offsets[i] + 1 + (fields.get(i).wide() ? 2 : 1) * Long.BYTES;
        }
    }

    public static RowFormat ofColumns(List<ColumnReference> columns) {
        return new RowFormat(columns.stream()
                .map(column -> Field.of(List.of(column.name()), column.type()))
                .toList());
    }

    public static RowFormat readFrom(ByteReader source) {
        List<Field> fields = new ArrayList<>();
        for (int remaining = source.readVarintAsInt(); remaining > 0; remaining--) {
            boolean wide = source.readByte() != 0;
            fields.add(new Field(
                    Stream.generate(source::readString)
                            .limit(source.readVarintAsInt())
                            .toList(),
                    wide));
        }
        return new RowFormat(fields);
    }

    public void writeTo(ByteWriter target) {
        target.writeVarint(fields.size());
        for (Field field : fields) {
            target.writeByte(field.wide() ? 1 : 0);
            target.writeVarint(field.names().size());
            field.names().forEach(target::writeString);
        }
    }

    public List<Field> getFields() {
        return fields;
    }

    /** Returns the index of the field that shares a name with {@code field}, or -1. */
    public int findField(Field field) {
        return IntStream.range(0, fields.size())
                .filter(index -> !Collections.disjoint(fields.get(index).names(), field.names()))
                .findFirst()
                .orElse(-1);
    }

    /** Appends one row of {@code columns}, which has a vector per field. */
    public void writeRow(Vector[] columns, int row, ByteWriter target) {
        int start = target.getLength();
        target.reserve(offsets[columns.length]);
        target.setLength(start + offsets[columns.length]);
        for (int i = 0; i < columns.length; i++) {
            Vector column = columns[i];
            byte mark = column.getMark(row);
            long word = mark == Vector.PRESENT ? column.getWords()[row] : 0;
            if (mark == Vector.PRESENT && column.getType().kind() == TypeKind.VARCHAR) {
                StringDictionary dictionary = column.getDictionary();
                int code = (int) word;
                word = (long) (target.getLength() - start) << Integer.SIZE | dictionary.getLength(code);
                target.writeBytes(dictionary.getBytes(), dictionary.getOffset(code), dictionary.getLength(code));
            }
            int index = start + offsets[i];
            target.getArray()[index] = mark;
            ByteWriter.putLong(target.getArray(), index + 1, word);
            if (isWide(i)) {
                ByteWriter.putLong(
                        target.getArray(),
                        index + 1 + Long.BYTES,
                        mark == Vector.PRESENT ? column.getHighWord(row) : 0);
            }
        }
    }

    /** Replaces the rows of {@code target} by one field of the rows that begin at {@code starts}. The field -1 is always NULL. */
    public void readField(int fieldIndex, byte[] bytes, int[] starts, int rowCount, Vector target) {
        if (fieldIndex < 0) {
            target.fillRows(rowCount, 0);
            Arrays.fill(target.useMarks(), 0, rowCount, Vector.NULL);
            return;
        }
        target.reset(rowCount);
        boolean strings = target.getType().kind() == TypeKind.VARCHAR;
        if (strings && target.getDictionary().exceeds(MAX_DICTIONARY_BYTES)) {
            target.setDictionary(new StringDictionary());
        }
        long[] words = target.getWords();
        for (int row = 0; row < rowCount; row++) {
            int index = starts[row] + offsets[fieldIndex];
            long word = ByteReader.getLong(bytes, index + 1);
            words[row] = word;
            if (bytes[index] != Vector.PRESENT) {
                target.setMark(row, bytes[index]);
            } else if (strings) {
                words[row] =
                        target.getDictionary().intern(bytes, starts[row] + (int) (word >>> Integer.SIZE), (int) word);
            } else if (isWide(fieldIndex)) {
                target.setWide(row, ByteReader.getLong(bytes, index + 1 + Long.BYTES), word);
            }
        }
    }

    /** Replaces the rows of {@code columns}, which are those of {@code format}, by the rows of this format that begin at {@code starts}. */
    public void readRows(byte[] bytes, int[] starts, int rowCount, RowFormat format, Vector[] columns) {
        for (int i = 0; i < columns.length; i++) {
            readField(format.equals(this) ? i : findField(format.fields.get(i)), bytes, starts, rowCount, columns[i]);
        }
    }

    private boolean isWide(int fieldIndex) {
        return offsets[fieldIndex + 1] - offsets[fieldIndex] > 1 + Long.BYTES;
    }
}

package io.bullpen.formats;

import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;

/** Appends one column to every row of a {@link RowBuffer}. */
abstract sealed class FieldWriter permits AvroFieldWriter, TextFieldWriter {
    final SqlType type;
    private final ByteConstant valuePrefix;
    private final ByteConstant nullField;

    /** Creates a writer that writes {@code valuePrefix} before a value, and {@code nullField} alone for NULL. */
    FieldWriter(SqlType type, String valuePrefix, String nullField) {
        this.type = type;
        this.valuePrefix = new ByteConstant(valuePrefix);
        this.nullField = new ByteConstant(nullField);
    }

    /** Returns the largest size of a value, apart from the contents of a string. */
    abstract int getMaxValueBytes();

    /** Returns the largest number of bytes that one byte of a string becomes. */
    abstract int getMaxExpansion();

    /** Writes a value that is not NULL, and returns the index after it. */
    abstract int putValue(byte[] target, int index, Vector column, int row);

    final int getFixedBytes() {
        return Math.max(valuePrefix.getLength() + getMaxValueBytes(), nullField.getLength());
    }

    final void addStringLengths(Vector column, RowBuffer buffer) {
        if (type.kind() != TypeKind.VARCHAR) {
            return;
        }
        StringDictionary dictionary = column.getDictionary();
        long[] codes = column.getWords();
        int expansion = getMaxExpansion();
        for (int i = 0; i < buffer.rowCount; i++) {
            int row = buffer.rows[i];
            if (column.getMark(row) == Vector.PRESENT) {
                buffer.maxLengths[i] += expansion * dictionary.getLength((int) codes[row]);
            }
        }
    }

    final void appendColumn(Vector column, RowBuffer buffer) {
        byte[] target = buffer.getBytes();
        int[] rows = buffer.rows;
        int[] ends = buffer.ends;
        int rowCount = buffer.rowCount;
        for (int i = 0; i < rowCount; i++) {
            ends[i] = column.getMark(rows[i]) == Vector.PRESENT
                    ? putValue(target, valuePrefix.copyTo(target, ends[i]), column, rows[i])
                    : nullField.copyTo(target, ends[i]);
        }
    }
}

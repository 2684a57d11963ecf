package io.bullpen.formats;

import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;

/**
 * Writes the values of one column. {@link FieldSequence} calls the {@code put} method of the column's type, which
 * returns the index after the field and may change the 8 bytes from there.
 */
abstract sealed class FieldWriter permits AvroFieldWriter, TextFieldWriter {
    private static final int MAX_SHORT_STRING_BYTES = 32;

    final SqlType type;
    Vector column;
    private final ByteConstant nullField;

    FieldWriter(SqlType type, String nullField) {
        this.type = type;
        this.nullField = new ByteConstant(nullField);
        column = new Vector(type);
    }

    /** Returns the most bytes by which a field, apart from the contents of a string, exceeds a NULL field. */
    abstract int getMaxValueBytes();

    /** Returns the largest number of bytes that one byte of a string becomes. */
    abstract int getMaxExpansion();

    abstract int putBoolean(byte[] target, int index, int row);

    abstract int putInteger(byte[] target, int index, int row);

    abstract int putDouble(byte[] target, int index, int row);

    abstract int putDecimal(byte[] target, int index, int row);

    abstract int putTimestamp(byte[] target, int index, int row);

    abstract int putString(byte[] target, int index, int row);

    final boolean isNull(int row) {
        return column.getMark(row) != Vector.PRESENT;
    }

    final int putNull(byte[] target, int index, int row) {
        return nullField.copyTo(target, index);
    }

    /** Starts a batch, and returns a bound on the size of the field in any of its selected rows. */
    final int bindColumn(Vector batch, int[] rows, int count) {
        column = batch;
        int maxLength = type.kind() == TypeKind.VARCHAR ? boundStringLength(rows, count) : 0;
        return nullField.getLength() + getMaxValueBytes() + getMaxExpansion() * maxLength;
    }

    /** Looks at the rows only if one long entry of the dictionary would otherwise inflate every buffer. */
    private int boundStringLength(int[] rows, int count) {
        StringDictionary dictionary = column.getDictionary();
        if (dictionary.getMaxLength() <= MAX_SHORT_STRING_BYTES) {
            return dictionary.getMaxLength();
        }
        int maxLength = 0;
        for (int i = 0; i < count; i++) {
            if (!isNull(rows[i])) {
                maxLength = Math.max(maxLength, dictionary.getLength((int) column.getWords()[rows[i]]));
            }
        }
        return maxLength;
    }
}

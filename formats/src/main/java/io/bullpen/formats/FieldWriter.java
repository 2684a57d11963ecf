package io.bullpen.formats;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;

/**
 * Writes the values of one column, in chunks of selected rows. A {@link FieldLoop} calls the {@code put} method of the
 * column's type, which returns the index after the field and may change the 8 bytes from there.
 *
 * <p>The strings of a chunk are first <em>packed</em> in a loop of their own, in which the cache misses of the dictionary
 * overlap. A packed string has its encoding in the low 7 bytes of a word, and the encoding's length in the high byte.
 */
abstract sealed class FieldWriter permits AvroFieldWriter, TextFieldWriter {
    static final long NOT_PACKED = -1;

    private static final int LENGTH_SHIFT = Long.SIZE - Byte.SIZE;

    /** Up to this length, the longest string of a dictionary is a close enough bound for those of a batch. */
    private static final int MAX_ASSUMED_LENGTH = 64;

    final SqlType type;
    Vector column;
    long[] words = {};

    private final FieldLoop loop;
    private final ByteConstant nullField;
    private final long[] packedStrings;
    private int[] rows = {};
    private int first;
    private boolean plain;

    FieldWriter(SqlType type, String nullField) {
        this.type = type;
        this.nullField = new ByteConstant(nullField);
        column = new Vector(type);
        loop = FieldLoop.of(getClass(), type.kind());
        packedStrings = new long[type.kind() == TypeKind.VARCHAR ? StagedRecords.MAX_COUNT : 0];
    }

    /** Returns the most bytes by which a field, apart from the contents of a string, exceeds a NULL field. */
    abstract int getMaxValueBytes();

    /** Returns the largest number of bytes that one byte of a string becomes. */
    abstract int getMaxExpansion();

    /** Writes what precedes any value that is not NULL. */
    abstract int putPrefix(byte[] target, int index);

    abstract int putBoolean(byte[] target, int index, int row);

    abstract int putInteger(byte[] target, int index, int row);

    abstract int putDouble(byte[] target, int index, int row);

    abstract int putDecimal(byte[] target, int index, int row);

    abstract int putWideDecimal(byte[] target, int index, int row);

    abstract int putTimestamp(byte[] target, int index, int row);

    /** Writes any string, without the prefix. */
    abstract int putEntry(byte[] target, int index, StringDictionary dictionary, int code);

    /** Packs the string of {@code length} bytes that starts with {@code firstWord}, or returns {@link #NOT_PACKED}. */
    abstract long packString(long firstWord, int length);

    /** Writes the string of the staged record at {@code recordIndex}. */
    final int putString(byte[] target, int index, int recordIndex) {
        int start = putPrefix(target, index);
        long packed = packedStrings[recordIndex];
        if (packed == NOT_PACKED) {
            return putEntry(target, start, column.getDictionary(), (int) words[rows[first + recordIndex]]);
        }
        ByteWriter.putLong(target, start, packed);
        return start + (int) (packed >>> LENGTH_SHIFT);
    }

    /** Returns true if the row's word alone describes its value. */
    final boolean isWord(int row) {
        return plain || (column.getMark(row) == Vector.PRESENT && column.getHighWord(row) == words[row] >> 63);
    }

    final int putNullOrWide(byte[] target, int index, int row) {
        return column.getMark(row) == Vector.PRESENT
                ? putWideDecimal(target, index, row)
                : nullField.copyTo(target, index);
    }

    /** Starts the first {@code count} of {@code selectedRows}, and returns a bound on the size of their fields. */
    final int beginBatch(Vector batch, int[] selectedRows, int count) {
        column = batch;
        words = batch.getWords();
        plain = batch.isPlain();
        rows = selectedRows;
        int maxLength = packedStrings.length > 0 ? findMaxLength(count) : 0;
        return nullField.getLength() + getMaxValueBytes() + getMaxExpansion() * maxLength;
    }

    /** Appends the field of the selected row at {@code firstIndex + i} to each record i of {@code staged}. */
    final void appendFields(int firstIndex, StagedRecords staged) {
        first = firstIndex;
        if (packedStrings.length > 0) {
            packStrings(staged.count);
        }
        loop.appendFields(this, rows, first, staged.count, staged.bytes, staged.ends);
    }

    /** Packs the encoding in the low {@code length} bytes of {@code bytes}, if there is room for it. */
    static long packBytes(long bytes, int length) {
        return (bytes & (-1L >>> Byte.SIZE)) | ((long) length << LENGTH_SHIFT) | ((Long.BYTES - 1 - length) >> 31);
    }

    private int findMaxLength(int count) {
        StringDictionary dictionary = column.getDictionary();
        if (dictionary.getMaxLength() <= MAX_ASSUMED_LENGTH) {
            return dictionary.getMaxLength();
        }
        int maxLength = 0;
        for (int i = 0; i < count; i++) {
            if (isWord(rows[i])) {
                maxLength = Math.max(maxLength, dictionary.getLength((int) words[rows[i]]));
            }
        }
        return maxLength;
    }

    /** Rows are often in key order, so a repeated string is packed once. */
    private void packStrings(int count) {
        StringDictionary dictionary = column.getDictionary();
        long code = -1;
        long packed = NOT_PACKED;
        for (int i = 0; i < count; i++) {
            int row = rows[first + i];
            if (words[row] != code && isWord(row)) {
                code = words[row];
                long firstWord = ByteReader.getLong(dictionary.getBytes(), dictionary.getOffset((int) code));
                packed = packString(firstWord, dictionary.getLength((int) code));
            }
            packedStrings[i] = packed;
        }
    }
}

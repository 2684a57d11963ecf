package io.bullpen.formats;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;

/**
 * Writes the values of one column, in chunks of selected rows. A {@link RecordLoop} calls the {@code put} method of the
 * column's type, which returns the index after the field and may change the 8 bytes from there, or 32 after a string.
 *
 * <p>The strings of a chunk are first <em>packed</em> in a loop of their own, in which the cache misses of the dictionary
 * overlap. A packed string has its encoding in the low 7 bytes of a word, and the encoding's length in the high byte. A longer one is
 * <em>staged</em>: it is encoded once per run of equal rows, and its word is the complement of its offset and its length.
 */
public abstract class FieldWriter {
    /** Measured faster than 256; see journal/record-path-speed.md. */
    static final int CHUNK_ROWS = 64;

    protected static final long NOT_PACKED = -1;

    private static final int LENGTH_SHIFT = Long.SIZE - Byte.SIZE;
    private static final int MAX_STAGED_LENGTH = 64;
    /** The strings of a smaller dictionary are in the cache. */
    private static final int MIN_PREFETCHED_SIZE = 1 << 10;

    protected final SqlType type;
    final boolean hasPrefix;
    protected Vector column;
    protected long[] words = {};

    private final ByteConstant nullField;
    private final long[] packedStrings;
    private final ByteWriter stagedStrings = new ByteWriter(0);
    private int[] rows = {};
    private boolean plain;
    /** Keeps the JIT compiler from removing the loads of {@link #prefetchStrings}. */
    int prefetchedBits;

    protected FieldWriter(SqlType type, String nullField, boolean hasPrefix) {
        this.hasPrefix = hasPrefix;
        this.type = type;
        this.nullField = new ByteConstant(nullField);
        column = new Vector(type);
        packedStrings = new long[type.kind() == TypeKind.VARCHAR ? CHUNK_ROWS : 0];
    }

    /** Returns the most bytes by which a field, apart from the contents of a string, exceeds a NULL field. */
    protected abstract int getMaxValueBytes();

    /** Returns the largest number of bytes that one byte of a string becomes. */
    protected abstract int getMaxExpansion();

    /** Writes what precedes any value that is not NULL. Requires {@link #hasPrefix}. */
    public abstract int putPrefix(byte[] target, int index);

    public abstract int putBoolean(byte[] target, int index, int row);

    public abstract int putInteger(byte[] target, int index, int row);

    public abstract int putDouble(byte[] target, int index, int row);

    public abstract int putDecimal(byte[] target, int index, int row);

    protected abstract int putWideDecimal(byte[] target, int index, int row);

    public abstract int putTimestamp(byte[] target, int index, int row);

    /** Writes any string. */
    protected abstract int putEntry(byte[] target, int index, StringDictionary dictionary, int code);

    /** Packs the string of {@code length} bytes that starts with {@code firstWord}, or returns {@link #NOT_PACKED}. */
    protected abstract long packString(long firstWord, int length);

    /** Writes the string of the row {@code rows[selectionIndex]}. */
    public final int putString(byte[] target, int index, int selectionIndex) {
        long packed = packedStrings[selectionIndex & (CHUNK_ROWS - 1)];
        if (packed < 0) {
            return putLongString(target, index, selectionIndex, ~packed);
        }
        ByteWriter.putLong(target, index, packed);
        return index + (int) (packed >>> LENGTH_SHIFT);
    }

    /** Returns true if the row's word alone describes its value. */
    public final boolean isWord(int row) {
        return plain || (column.getMark(row) == Vector.PRESENT && column.getHighWord(row) == words[row] >> 63);
    }

    public final int putNullOrWide(byte[] target, int index, int row) {
        return column.getMark(row) == Vector.PRESENT
                ? putWideDecimal(target, hasPrefix ? putPrefix(target, index) : index, row)
                : nullField.copyTo(target, index);
    }

    /** Starts the chunk {@code [first, end)} of {@code selectedRows}, and returns a bound on the size of its fields. */
    final int beginChunk(Vector batch, int[] selectedRows, int first, int end) {
        column = batch;
        words = batch.getWords();
        plain = batch.isPlain();
        rows = selectedRows;
        int maxBytes = nullField.getLength() + getMaxValueBytes();
        return packedStrings.length == 0
                ? maxBytes
                : maxBytes + getMaxExpansion() * packStrings(words, rows, first, end) + ByteWriter.COPY_PADDING_BYTES;
    }

    /** Copies the bytes of a string, and returns the index after them. */
    protected static int copyEntry(byte[] target, int index, StringDictionary dictionary, int code) {
        return ByteWriter.copyPadded(
                dictionary.getBytes(), dictionary.getOffset(code), target, index, dictionary.getLength(code));
    }

    /** Packs the encoding in the low {@code length} bytes of {@code bytes}, if there is room for it. */
    protected static long packBytes(long bytes, int length) {
        return (bytes & (-1L >>> Byte.SIZE)) | ((long) length << LENGTH_SHIFT) | ((Long.BYTES - 1 - length) >> 31);
    }

    /** Returns the length of the longest string. Rows are often in key order, so a repeated string is packed once. */
    private int packStrings(long[] codes, int[] selectedRows, int first, int end) {
        StringDictionary dictionary = column.getDictionary();
        if (dictionary.size() >= MIN_PREFETCHED_SIZE && dictionary.getMaxLength() >= Long.BYTES && plain) {
            prefetchStrings(dictionary, codes, selectedRows, first, end);
        }
        stagedStrings.setLength(0);
        int maxLength = 0;
        long code = -1;
        long packed = NOT_PACKED;
        for (int i = first; i < end; i++) {
            int row = selectedRows[i];
            if (codes[row] != code && isWord(row)) {
                code = codes[row];
                int length = dictionary.getLength((int) code);
                packed = length < Long.BYTES
                        ? packString(
                                ByteReader.getLong(dictionary.getBytes(), dictionary.getOffset((int) code)), length)
                        : NOT_PACKED;
                if (packed == NOT_PACKED && length <= MAX_STAGED_LENGTH) {
                    packed = stageString(dictionary, (int) code, length);
                }
                maxLength = Math.max(maxLength, length);
            }
            packedStrings[i - first] = packed;
        }
        return maxLength;
    }

    /** The loop has no branch, so its cache misses overlap. */
    private void prefetchStrings(StringDictionary dictionary, long[] codes, int[] selectedRows, int first, int end) {
        int[] offsets = dictionary.getOffsets();
        byte[] bytes = dictionary.getBytes();
        int bits = 0;
        for (int i = first; i < end; i++) {
            int code = (int) codes[selectedRows[i]];
            bits += bytes[offsets[code]] + bytes[offsets[code + 1]];
        }
        prefetchedBits = bits;
    }

    private long stageString(StringDictionary dictionary, int code, int length) {
        int start = stagedStrings.getLength();
        byte[] bytes =
                stagedStrings.reserve(getMaxValueBytes() + getMaxExpansion() * length + ByteWriter.COPY_PADDING_BYTES);
        int end = putEntry(bytes, start, dictionary, code);
        stagedStrings.setLength(end);
        return ~(((long) start << Integer.SIZE) | (end - start));
    }

    /** {@code staged} has the offset and the length of the encoding, or is 0 if that was not staged. */
    private int putLongString(byte[] target, int index, int selectionIndex, long staged) {
        return staged == 0
                ? putEntry(target, index, column.getDictionary(), (int) words[rows[selectionIndex]])
                : ByteWriter.copyPadded(
                        stagedStrings.getArray(), (int) (staged >>> Integer.SIZE), target, index, (int) staged);
    }
}

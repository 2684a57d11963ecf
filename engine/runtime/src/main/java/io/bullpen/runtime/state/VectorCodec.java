package io.bullpen.runtime.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;

/**
 * The self-contained encoding of a vector in a snapshot. The caller records the type and the row count.
 *
 * <pre>
 * | flags: byte | a mark per row: byte, if MARKED | a value per present row | their high words: varint, if WIDE |
 * string:          | length: varint | bytes |
 * DOUBLE, or WIDE: | word: int64 |
 * other:           | all words, as by DifferenceCodec |
 * </pre>
 */
public final class VectorCodec {
    private static final int MARKED = 1;
    private static final int WIDE = 2;
    private static final int SHORT_STRING_BYTES = 3 * Long.BYTES;

    private VectorCodec() {}

    /** Writes the first {@code rowCount} of {@code rows} of {@code source}. */
    public static void writeRows(ByteWriter target, Vector source, int[] rows, int rowCount) {
        Vector selected = new Vector(source.getType());
        selected.gather(source, rows, rowCount);
        writeRows(target, selected, rowCount);
    }

    /** Writes the first {@code rowCount} rows of {@code source}. */
    public static void writeRows(ByteWriter target, Vector source, int rowCount) {
        target.writeByte((source.hasMarks() ? MARKED : 0) | (source.isWide() ? WIDE : 0));
        long[] presentWords = source.hasMarks() ? new long[rowCount] : source.getWords();
        int presentCount = source.hasMarks() ? writeMarks(target, source, presentWords) : rowCount;
        TypeKind kind = source.getType().kind();
        if (kind == TypeKind.VARCHAR) {
            writeStrings(target, source.getDictionary(), presentWords, presentCount);
        } else if (kind == TypeKind.DOUBLE || source.isWide()) {
            writeWords(target, presentWords, presentCount);
        } else {
            DifferenceCodec.writeWords(target, presentWords, presentCount);
        }
        if (source.isWide()) {
            writeHighWords(target, source, rowCount);
        }
    }

    /** Replaces the rows of {@code target}, and adds strings to its dictionary. */
    public static void readRows(ByteReader source, Vector target, int rowCount) {
        int flags = source.readByte();
        target.reset(rowCount);
        int presentCount = (flags & MARKED) != 0 ? readMarks(source, target, rowCount) : rowCount;
        readWords(source, target, flags, presentCount);
        long[] words = target.getWords();
        // Moves the words of the present rows from the start of the array to their rows.
        for (int row = rowCount - 1; row >= presentCount; row--) {
            if (target.getMark(row) == Vector.PRESENT) {
                words[row] = words[--presentCount];
            }
        }
        for (int row = 0; (flags & WIDE) != 0 && row < rowCount; row++) {
            if (target.getMark(row) == Vector.PRESENT) {
                target.setWide(row, source.readVarint(), words[row]);
            }
        }
    }

    /** Returns the number of present rows. */
    private static int readMarks(ByteReader source, Vector target, int rowCount) {
        ByteSlice bytes = source.readBytes(rowCount);
        byte[] marks = target.useMarks();
        System.arraycopy(bytes.array(), bytes.offset(), marks, 0, rowCount);
        int presentCount = 0;
        for (int row = 0; row < rowCount; row++) {
            presentCount += (marks[row] - 1) >>> 31;
        }
        return presentCount;
    }

    private static void readWords(ByteReader source, Vector target, int flags, int count) {
        TypeKind kind = target.getType().kind();
        long[] words = target.getWords();
        if (kind == TypeKind.VARCHAR) {
            for (int i = 0; i < count; i++) {
                ByteSlice bytes = source.readSlice();
                words[i] = target.getDictionary().intern(bytes.array(), bytes.offset(), bytes.length());
            }
        } else if (kind == TypeKind.DOUBLE || (flags & WIDE) != 0) {
            ByteSlice bytes = source.readBytes(Math.multiplyExact(count, Long.BYTES));
            for (int i = 0; i < count; i++) {
                words[i] = ByteReader.getLong(bytes.array(), bytes.offset() + i * Long.BYTES);
            }
        } else {
            DifferenceCodec.readWords(source, words, count);
        }
    }

    /** Writes a mark per element of {@code presentWords}, copies the words of present rows there, and returns their number. */
    private static int writeMarks(ByteWriter target, Vector source, long[] presentWords) {
        byte[] marks = source.useMarks();
        target.writeBytes(marks, 0, presentWords.length);
        int presentCount = 0;
        for (int row = 0; row < presentWords.length; row++) {
            presentWords[presentCount] = source.getWords()[row];
            presentCount += (marks[row] - 1) >>> 31;
        }
        return presentCount;
    }

    private static void writeHighWords(ByteWriter target, Vector source, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            if (source.getMark(row) == Vector.PRESENT) {
                target.writeVarint(source.getHighWord(row));
            }
        }
    }

    /** Loads all offsets before it copies a string, so that neither loop has a cache miss that waits for another. */
    private static void writeStrings(ByteWriter target, StringDictionary dictionary, long[] codes, int rowCount) {
        int[] offsets = new int[rowCount];
        int[] lengths = new int[rowCount];
        for (int i = 0; i < rowCount; i++) {
            offsets[i] = dictionary.getOffset((int) codes[i]);
            lengths[i] = dictionary.getLength((int) codes[i]);
        }
        byte[] source = dictionary.getBytes();
        for (int i = 0; i < rowCount; i++) {
            if (lengths[i] <= SHORT_STRING_BYTES && offsets[i] <= source.length - SHORT_STRING_BYTES) {
                writeShortString(target, source, offsets[i], lengths[i]);
            } else {
                target.writeVarint(lengths[i]);
                target.writeBytes(source, offsets[i], lengths[i]);
            }
        }
    }

    /** Copies a fixed number of words, so that no branch depends on {@code length}, whose varint is one byte. */
    private static void writeShortString(ByteWriter target, byte[] source, int offset, int length) {
        byte[] bytes = target.reserve(1 + SHORT_STRING_BYTES);
        int start = target.getLength() + 1;
        bytes[start - 1] = (byte) ByteWriter.encodeZigzag(length);
        for (int index = 0; index < SHORT_STRING_BYTES; index += Long.BYTES) {
            ByteWriter.putLong(bytes, start + index, ByteReader.getLong(source, offset + index));
        }
        target.setLength(start + length);
    }

    private static void writeWords(ByteWriter target, long[] words, int rowCount) {
        for (int i = 0; i < rowCount; i++) {
            target.writeLong(words[i]);
        }
    }
}

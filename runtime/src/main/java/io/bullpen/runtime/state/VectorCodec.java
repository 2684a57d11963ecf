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
 * other:           | word minus the previous word: varint |
 * </pre>
 */
public final class VectorCodec {
    private static final int MARKED = 1;
    private static final int WIDE = 2;

    private VectorCodec() {}

    /** Writes the first {@code rowCount} of {@code rows} of {@code source}. */
    public static void writeRows(ByteWriter target, Vector source, int[] rows, int rowCount) {
        target.writeByte((source.hasMarks() ? MARKED : 0) | (source.isWide() ? WIDE : 0));
        int[] presentRows = source.hasMarks() ? new int[rowCount] : rows;
        int presentCount = source.hasMarks() ? writeMarks(target, source.useMarks(), rows, presentRows) : rowCount;
        TypeKind kind = source.getType().kind();
        if (kind == TypeKind.VARCHAR) {
            writeStrings(target, source, presentRows, presentCount);
        } else if (kind == TypeKind.DOUBLE || source.isWide()) {
            writeWords(target, source.getWords(), presentRows, presentCount);
        } else {
            writeDifferences(target, source.getWords(), presentRows, presentCount);
        }
        for (int i = 0; source.isWide() && i < presentCount; i++) {
            target.writeVarint(source.getHighWord(presentRows[i]));
        }
    }

    /** Replaces the rows of {@code target}, and adds strings to its dictionary. */
    public static void readRows(ByteReader source, Vector target, int rowCount) {
        int flags = source.readByte();
        target.reset(rowCount);
        TypeKind kind = target.getType().kind();
        if (flags == 0 && kind != TypeKind.VARCHAR && kind != TypeKind.DOUBLE) {
            readDifferences(source, target.getWords(), rowCount);
            return;
        }
        for (int row = 0; (flags & MARKED) != 0 && row < rowCount; row++) {
            target.setMark(row, source.readByte());
        }
        long word = 0;
        for (int row = 0; row < rowCount; row++) {
            if (target.getMark(row) == Vector.PRESENT) {
                word = readWord(source, target, flags, word);
                target.getWords()[row] = word;
            }
        }
        for (int row = 0; (flags & WIDE) != 0 && row < rowCount; row++) {
            if (target.getMark(row) == Vector.PRESENT) {
                target.setWide(row, source.readVarint(), target.getWords()[row]);
            }
        }
    }

    private static void readDifferences(ByteReader source, long[] words, int rowCount) {
        long word = 0;
        for (int row = 0; row < rowCount; row++) {
            word += source.readVarint();
            words[row] = word;
        }
    }

    private static long readWord(ByteReader source, Vector target, int flags, long previousWord) {
        TypeKind kind = target.getType().kind();
        if (kind == TypeKind.VARCHAR) {
            ByteSlice bytes = source.readSlice();
            return target.getDictionary().intern(bytes.array(), bytes.offset(), bytes.length());
        }
        return kind == TypeKind.DOUBLE || (flags & WIDE) != 0 ? source.readLong() : previousWord + source.readVarint();
    }

    /** Writes a mark per element of {@code presentRows}, copies the present rows there, and returns their number. */
    private static int writeMarks(ByteWriter target, byte[] marks, int[] rows, int[] presentRows) {
        byte[] bytes = target.reserve(presentRows.length);
        int start = target.getLength();
        int presentCount = 0;
        for (int i = 0; i < presentRows.length; i++) {
            bytes[start + i] = marks[rows[i]];
            presentRows[presentCount] = rows[i];
            presentCount += (bytes[start + i] - 1) >>> 31;
        }
        target.setLength(start + presentRows.length);
        return presentCount;
    }

    private static void writeStrings(ByteWriter target, Vector source, int[] rows, int rowCount) {
        StringDictionary dictionary = source.getDictionary();
        for (int i = 0; i < rowCount; i++) {
            int code = (int) source.getWords()[rows[i]];
            int length = dictionary.getLength(code);
            int start = target.getLength();
            if (length < Long.BYTES) {
                // The varint of such a length is one byte, so one word holds it and the string.
                target.writeLong((ByteReader.getLong(dictionary.getBytes(), dictionary.getOffset(code)) << Byte.SIZE)
                        | (2L * length));
                target.setLength(start + 1 + length);
            } else {
                target.writeVarint(length);
                target.writeBytes(dictionary.getBytes(), dictionary.getOffset(code), length);
            }
        }
    }

    private static void writeWords(ByteWriter target, long[] words, int[] rows, int rowCount) {
        for (int i = 0; i < rowCount; i++) {
            target.writeLong(words[rows[i]]);
        }
    }

    private static void writeDifferences(ByteWriter target, long[] words, int[] rows, int rowCount) {
        byte[] bytes = target.reserve(Math.multiplyExact(rowCount, ByteWriter.MAX_VARINT_BYTES));
        int index = target.getLength();
        long previous = 0;
        for (int i = 0; i < rowCount; i++) {
            long word = words[rows[i]];
            index = ByteWriter.putPaddedVarint(bytes, index, word - previous);
            previous = word;
        }
        target.setLength(index);
    }
}

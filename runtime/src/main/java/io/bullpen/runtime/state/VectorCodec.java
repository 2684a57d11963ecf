package io.bullpen.runtime.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import org.jspecify.annotations.Nullable;

/**
 * The self-contained encoding of a vector in a snapshot. The caller records the type and the row count.
 *
 * <pre>
 * | flags: byte | for each row: mark: byte, if MARKED | value, if the row is present |
 * string value: | length: varint | bytes |
 * other value:  | word minus the previous word: varint | high word: varint, if WIDE |
 * </pre>
 */
public final class VectorCodec {
    private static final int MARKED = 1;
    private static final int WIDE = 2;

    private VectorCodec() {}

    /** Writes the first {@code rowCount} of {@code rows} of {@code source}. */
    public static void writeRows(ByteWriter target, Vector source, int[] rows, int rowCount) {
        target.writeByte((source.hasMarks() ? MARKED : 0) | (source.isWide() ? WIDE : 0));
        StringDictionary dictionary = findDictionary(source);
        long[] words = source.getWords();
        if (dictionary == null && source.isPlain()) {
            writeWords(target, words, rows, rowCount);
            return;
        }
        long previous = 0;
        for (int i = 0; i < rowCount; i++) {
            int row = rows[i];
            if (source.hasMarks()) {
                target.writeByte(source.getMark(row));
            }
            if (source.getMark(row) != Vector.PRESENT) {
                continue;
            }
            if (dictionary != null) {
                int code = (int) words[row];
                target.writeVarint(dictionary.getLength(code));
                target.writeBytes(dictionary.getBytes(), dictionary.getOffset(code), dictionary.getLength(code));
            } else {
                target.writeVarint(words[row] - previous);
                previous = words[row];
                if (source.isWide()) {
                    target.writeVarint(source.getHighWord(row));
                }
            }
        }
    }

    /** Replaces the rows of {@code target}, and adds strings to its dictionary. */
    public static void readRows(ByteReader source, Vector target, int rowCount) {
        int flags = source.readByte();
        target.reset(rowCount);
        StringDictionary dictionary = findDictionary(target);
        long word = 0;
        for (int row = 0; row < rowCount; row++) {
            byte mark = (flags & MARKED) != 0 ? source.readByte() : Vector.PRESENT;
            if (mark != Vector.PRESENT) {
                target.setMark(row, mark);
            } else if (dictionary != null) {
                ByteSlice bytes = source.readSlice();
                target.getWords()[row] = dictionary.intern(bytes.array(), bytes.offset(), bytes.length());
            } else {
                word += source.readVarint();
                target.setWide(row, (flags & WIDE) != 0 ? source.readVarint() : word >> 63, word);
            }
        }
    }

    private static void writeWords(ByteWriter target, long[] words, int[] rows, int rowCount) {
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

    private static @Nullable StringDictionary findDictionary(Vector vector) {
        return vector.getType().kind() == TypeKind.VARCHAR ? vector.getDictionary() : null;
    }
}

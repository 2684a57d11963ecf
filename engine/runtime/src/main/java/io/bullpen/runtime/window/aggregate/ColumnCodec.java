package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.runtime.state.VectorCodec;
import java.util.Arrays;

/**
 * The stored form of a partial column. Words take whole bytes above their minimum, so a value costs one store and one load.
 *
 * <pre>
 * column: | flags: byte | a mark per row: byte, if MARKED | words | high bits as words, if WIDE |
 * words:  | minimum: varint | width: byte | each word minus the minimum, in that many bytes |
 * </pre>
 *
 * A column that is NULL throughout has only its flags, and one of strings continues as by {@link VectorCodec}.
 */
public final class ColumnCodec {
    private static final int MARKED = 1;
    private static final int WIDE = 2;
    private static final int ALL_NULL = 4;

    private ColumnCodec() {}

    /** Writes at least one row. It overwrites the words of marked rows. */
    static void writeRows(ByteWriter target, Vector source, int rowCount) {
        if (source.getMark(0) == Vector.NULL
                && Arrays.equals(source.useMarks(), 0, rowCount - 1, source.useMarks(), 1, rowCount)) {
            target.writeByte(ALL_NULL);
            return;
        }
        target.writeByte((source.hasMarks() ? MARKED : 0) | (source.isWide() ? WIDE : 0));
        if (source.getType().kind() == TypeKind.VARCHAR) {
            VectorCodec.writeRows(target, source, rowCount);
            return;
        }
        if (source.hasMarks()) {
            target.writeBytes(source.useMarks(), 0, rowCount);
            replaceMarkedWords(source.getWords(), source.useMarks(), rowCount);
        }
        writeWords(target, source.getWords(), rowCount);
        if (source.isWide()) {
            writeWords(target, source.getHighBits(), rowCount);
        }
    }

    /** Replaces the rows of {@code target}. The array of {@code source} must have 8 further bytes. */
    static void readRows(ByteReader source, Vector target, int rowCount) {
        int flags = source.readByte();
        if (flags == ALL_NULL) {
            target.fillRows(rowCount, 0);
            Arrays.fill(target.useMarks(), 0, rowCount, Vector.NULL);
            return;
        }
        if (target.getType().kind() == TypeKind.VARCHAR) {
            VectorCodec.readRows(source, target, rowCount);
            return;
        }
        target.reset(rowCount);
        if ((flags & MARKED) != 0) {
            ByteSlice marks = source.readBytes(rowCount);
            System.arraycopy(marks.array(), marks.offset(), target.useMarks(), 0, rowCount);
        }
        readWords(source, target.getWords(), rowCount);
        if ((flags & WIDE) != 0) {
            // This value makes the vector wide.
            target.setWide(0, ~(target.getWords()[0] >> 63), target.getWords()[0]);
            readWords(source, target.getHighBits(), rowCount);
        }
    }

    public static void writeWords(ByteWriter target, long[] words, int count) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int i = 0; i < count; i++) {
            minimum = Math.min(minimum, words[i]);
            maximum = Math.max(maximum, words[i]);
        }
        int width = Long.BYTES - Long.numberOfLeadingZeros(maximum - minimum) / Byte.SIZE;
        target.writeVarint(minimum);
        target.writeByte(width);
        byte[] bytes = target.reserve(count * width + Long.BYTES);
        for (int i = 0, index = target.getLength(); i < count; i++, index += width) {
            ByteWriter.putLong(bytes, index, words[i] - minimum);
        }
        target.setLength(target.getLength() + count * width);
    }

    /** The array of {@code source} must have 8 further bytes. */
    public static void readWords(ByteReader source, long[] words, int count) {
        long minimum = source.readVarint();
        int width = source.readByte();
        ByteSlice packed = source.readBytes(count * width);
        byte[] bytes = packed.array();
        long mask = width == Long.BYTES ? -1 : (1L << (width * Byte.SIZE)) - 1;
        for (int i = 0, index = packed.offset(); i < count; i++, index += width) {
            words[i] = minimum + (ByteReader.getLong(bytes, index) & mask);
        }
    }

    /** Repeats a present word, so that the marked rows do not widen the range. */
    private static void replaceMarkedWords(long[] words, byte[] marks, int rowCount) {
        int first = 0;
        while (first < rowCount - 1 && marks[first] != Vector.PRESENT) {
            first++;
        }
        long present = words[first];
        for (int row = 0; row < rowCount; row++) {
            words[row] ^= (words[row] ^ present) & (-marks[row] >> 31);
        }
    }
}

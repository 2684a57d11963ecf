package io.bullpen.exchange;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The {@link BitField}s of a packed row. Each is as narrow as the range of its values allows, so a typical row of ten columns has
 * three or four words, and reordering rows takes that many passes instead of ten.
 *
 * <pre>
 * column: | flags: byte | field of the words | field of the high words, if WIDE | field of the marks, if MARKED |
 * field:  | base: varint | bit count: byte | word index * 64 + shift: varint, unless the bit count is 0 |
 * </pre>
 */
final class RowLayout {
    private static final int MARKED = 1;
    private static final int WIDE = 2;

    /** A field is placed in the first of this many last words that has room. The limit keeps the search linear in the columns. */
    private static final int OPEN_WORD_COUNT = 4;

    private final @Nullable Column[] columns;
    private final IntArrayList bitCountsByWord = new IntArrayList();

    /** The fields of a column. It has {@code highWords} if a value exceeds 64 bits, and {@code marks} if a row is marked. */
    record Column(
            BitField words,
            @Nullable BitField highWords,
            @Nullable BitField marks) {}

    /** Creates a layout that has none of the {@code columnCount} columns yet. */
    RowLayout(int columnCount) {
        columns = new Column[columnCount];
    }

    /** Reads what {@link #writeColumns} wrote for {@code columnIndexes}. */
    static RowLayout readColumns(ByteReader source, int columnCount, int[] columnIndexes) {
        RowLayout layout = new RowLayout(columnCount);
        for (int index : columnIndexes) {
            int flags = source.readByte();
            layout.setColumn(
                    index,
                    new Column(
                            readField(source),
                            (flags & WIDE) == 0 ? null : readField(source),
                            (flags & MARKED) == 0 ? null : readField(source)));
        }
        return layout;
    }

    void writeColumns(ByteWriter target, int[] columnIndexes) {
        for (int index : columnIndexes) {
            Column column = getColumn(index);
            target.writeByte((column.marks == null ? 0 : MARKED) | (column.highWords == null ? 0 : WIDE));
            writeField(target, column.words);
            writeField(target, column.highWords);
            writeField(target, column.marks);
        }
    }

    int getWordCount() {
        return bitCountsByWord.size();
    }

    /** Returns the number of low bytes of a word that hold all of its fields. */
    int getByteCount(int wordIndex) {
        return Math.ceilDiv(bitCountsByWord.getInt(wordIndex), Byte.SIZE);
    }

    /** Returns the sum of {@link #getByteCount} over all words. */
    int computeRowBytes() {
        int byteCount = 0;
        for (int word = 0; word < getWordCount(); word++) {
            byteCount += getByteCount(word);
        }
        return byteCount;
    }

    Column getColumn(int index) {
        return Objects.requireNonNull(columns[index]);
    }

    /** Returns a layout with only {@code columnIndexes}, whose fields keep their positions. */
    RowLayout selectColumns(int[] columnIndexes) {
        RowLayout selected = new RowLayout(columns.length);
        for (int index : columnIndexes) {
            selected.setColumn(index, getColumn(index));
        }
        return selected;
    }

    /** Adds a column that holds any value within {@code bounds}. */
    void addColumn(int index, ColumnBounds bounds) {
        columns[index] = new Column(
                addField(bounds.minWord, bounds.maxWord),
                bounds.wide ? addField(bounds.minHighWord, bounds.maxHighWord) : null,
                bounds.markBits == Vector.PRESENT ? null : addField(0, bounds.markBits));
    }

    private BitField addField(long minValue, long maxValue) {
        int bitCount = BitField.countBits(maxValue - minValue);
        int word = Math.max(0, getWordCount() - OPEN_WORD_COUNT);
        while (word < getWordCount() && bitCountsByWord.getInt(word) + bitCount > Long.SIZE) {
            word++;
        }
        var field = new BitField(minValue, bitCount, word, word < getWordCount() ? bitCountsByWord.getInt(word) : 0);
        reserveBits(field);
        return field;
    }

    private void setColumn(int index, Column column) {
        columns[index] = column;
        reserveBits(column.words);
        reserveBits(column.highWords);
        reserveBits(column.marks);
    }

    private void reserveBits(@Nullable BitField field) {
        if (field != null && field.bitCount() > 0) {
            int word = field.wordIndex();
            bitCountsByWord.size(Math.max(getWordCount(), word + 1));
            bitCountsByWord.set(word, Math.max(bitCountsByWord.getInt(word), field.shift() + field.bitCount()));
        }
    }

    private static BitField readField(ByteReader source) {
        long base = source.readVarint();
        int bitCount = source.readByte();
        int firstBit = bitCount == 0 ? 0 : source.readVarintAsInt();
        return new BitField(base, bitCount, firstBit / Long.SIZE, firstBit % Long.SIZE);
    }

    private static void writeField(ByteWriter target, @Nullable BitField field) {
        if (field != null) {
            target.writeVarint(field.base());
            target.writeByte(field.bitCount());
            if (field.bitCount() > 0) {
                target.writeVarint((long) field.wordIndex() * Long.SIZE + field.shift());
            }
        }
    }
}

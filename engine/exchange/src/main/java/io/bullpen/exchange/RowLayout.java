package io.bullpen.exchange;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The {@link BitField}s of a packed row. Each is as narrow as the range of its values allows, so a typical row of ten columns has
 * three or four words, and reordering rows takes that many passes instead of ten. It does not change once rows use it.
 */
final class RowLayout {
    /** A field is placed in the first of this many last words that has room. The limit keeps the search linear in the columns. */
    private static final int OPEN_WORD_COUNT = 4;

    private final @Nullable PackedColumn[] columns;
    private final IntArrayList bitCountsByWord = new IntArrayList();

    /** Creates a layout that has none of the {@code columnCount} columns yet. */
    RowLayout(int columnCount) {
        columns = new PackedColumn[columnCount];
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

    PackedColumn getColumn(int index) {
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
        columns[index] = new PackedColumn(
                addField(bounds.values.min, bounds.values.max),
                addField(bounds.highBits.min, bounds.highBits.max),
                addField(0, bounds.markBits));
    }

    /** Adds a column whose fields have their positions already. */
    void setColumn(int index, PackedColumn column) {
        columns[index] = column;
        reserveBits(column.values());
        reserveBits(column.highBits());
        reserveBits(column.marks());
    }

    private BitField addField(long minValue, long maxValue) {
        int bitCount = BitField.countBits(maxValue - minValue);
        if (bitCount == 0) {
            return minValue == 0 ? BitField.ZERO : new BitField(minValue, 0, 0, 0);
        }
        int word = Math.max(0, getWordCount() - OPEN_WORD_COUNT);
        while (word < getWordCount() && bitCountsByWord.getInt(word) + bitCount > Long.SIZE) {
            word++;
        }
        var field = new BitField(minValue, bitCount, word, word < getWordCount() ? bitCountsByWord.getInt(word) : 0);
        reserveBits(field);
        return field;
    }

    private void reserveBits(BitField field) {
        if (field.bitCount() > 0) {
            int word = field.wordIndex();
            bitCountsByWord.size(Math.max(getWordCount(), word + 1));
            bitCountsByWord.set(word, Math.max(bitCountsByWord.getInt(word), field.shift() + field.bitCount()));
        }
    }
}

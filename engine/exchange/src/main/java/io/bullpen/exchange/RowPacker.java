package io.bullpen.exchange;

import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** Converts columns to packed rows. */
final class RowPacker {
    private final WordArrays wordArrays;
    private long[] highWords = {};

    RowPacker(WordArrays wordArrays) {
        this.wordArrays = wordArrays;
    }

    /** Replaces the contents of its arrays by {@code rowCount} rows of the {@code columns} at {@code columnIndexes}, which are in the order in which {@code layout} got them. */
    void packRows(Vector[] columns, int[] columnIndexes, int rowCount, RowLayout layout) {
        for (int index : columnIndexes) {
            packColumn(columns[index], rowCount, layout.getColumn(index));
        }
    }

    private void packColumn(Vector column, int rowCount, RowLayout.Column fields) {
        packValues(fields.words(), column.getWords(), rowCount);
        if (fields.highWords() != null) {
            highWords = LongArrays.grow(highWords, rowCount, 0);
            for (int row = 0; row < rowCount; row++) {
                highWords[row] = column.getHighWord(row);
            }
            packValues(fields.highWords(), highWords, rowCount);
        }
        BitField marks = fields.marks();
        if (marks != null) {
            marks.packMarks(column.useMarks(), rowCount, wordArrays.getArray(marks.wordIndex(), rowCount));
        }
    }

    private void packValues(BitField field, long[] values, int rowCount) {
        if (field.bitCount() > 0) {
            field.packValues(values, rowCount, wordArrays.getArray(field.wordIndex(), rowCount));
        }
    }
}

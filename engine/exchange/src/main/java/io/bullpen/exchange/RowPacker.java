package io.bullpen.exchange;

import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Converts columns to {@link PackedRows}. It fills each word of all rows in a vectorized loop, and then interleaves the words. */
final class RowPacker {
    private final WordArrays wordArrays;
    private long[] highWords = {};

    RowPacker(WordArrays wordArrays) {
        this.wordArrays = wordArrays;
    }

    /** Writes {@code rowCount} rows of the {@code columns} at {@code columnIndexes} to {@code target}, from {@code firstRow} on. */
    void packRows(Vector[] columns, int[] columnIndexes, int rowCount, PackedRows target, int firstRow) {
        RowLayout layout = target.layout();
        int stride = layout.getWordCount();
        for (int word = 0; word < stride; word++) {
            Arrays.fill(wordArrays.getArray(word, rowCount), 0, rowCount, 0);
        }
        for (int index : columnIndexes) {
            packColumn(columns[index], rowCount, layout.getColumn(index));
        }
        for (int word = 0; word < stride; word += WordGroup.MAX_SIZE) {
            new WordGroup(word, stride, wordArrays, rowCount).interleaveRows(rowCount, target, firstRow);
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
        if (marks != null && column.hasMarks()) {
            marks.packMarks(column.useMarks(), 0, rowCount, wordArrays.getArray(marks.wordIndex(), rowCount));
        }
    }

    private void packValues(BitField field, long[] values, int rowCount) {
        if (field.bitCount() > 0) {
            field.packValues(values, 0, rowCount, wordArrays.getArray(field.wordIndex(), rowCount));
        }
    }
}

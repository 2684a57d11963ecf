package io.bullpen.exchange;

import io.bullpen.data.ByteReader;
import io.bullpen.data.Vector;

/** The ranges of the words, the high words and the marks of some rows of a column. */
final class ColumnBounds {
    long minWord = Long.MAX_VALUE;
    long maxWord = Long.MIN_VALUE;
    boolean wide;

    /** Both start with the high words of the values that are not wide. */
    long minHighWord = -1;

    long maxHighWord;

    /** Is at least the largest mark. */
    long markBits;

    /** Returns the bounds of the first {@code rowCount} rows of {@code column}, which include the words of marked rows. */
    static ColumnBounds measureRows(Vector column, int rowCount) {
        ColumnBounds bounds = new ColumnBounds();
        bounds.includeWords(column.getWords(), rowCount);
        bounds.wide = column.isWide();
        for (int row = 0; bounds.wide && row < rowCount; row++) {
            bounds.minHighWord = Math.min(bounds.minHighWord, column.getHighWord(row));
            bounds.maxHighWord = Math.max(bounds.maxHighWord, column.getHighWord(row));
        }
        bounds.markBits = column.hasMarks() ? uniteMarks(column.useMarks(), rowCount) : Vector.PRESENT;
        return bounds;
    }

    /** Extends the bounds to all values that {@code column} can hold. */
    void includeColumn(RowLayout.Column column) {
        minWord = Math.min(minWord, column.words().base());
        maxWord = Math.max(maxWord, column.words().getMaxValue());
        if (column.highWords() != null) {
            wide = true;
            minHighWord = Math.min(minHighWord, column.highWords().base());
            maxHighWord = Math.max(maxHighWord, column.highWords().getMaxValue());
        }
        if (column.marks() != null) {
            markBits |= column.marks().getMaxValue();
        }
    }

    private void includeWords(long[] words, int rowCount) {
        long min = minWord;
        long max = maxWord;
        for (int row = 0; row < rowCount; row++) {
            min = Math.min(min, words[row]);
            max = Math.max(max, words[row]);
        }
        minWord = min;
        maxWord = max;
    }

    private static long uniteMarks(byte[] marks, int rowCount) {
        long bits = 0;
        int row = 0;
        for (; row <= rowCount - Long.BYTES; row += Long.BYTES) {
            bits |= ByteReader.getLong(marks, row);
        }
        for (; row < rowCount; row++) {
            bits |= marks[row];
        }
        bits |= bits >>> 32;
        bits |= bits >>> 16;
        return (bits | (bits >>> 8)) & 0xFF;
    }
}

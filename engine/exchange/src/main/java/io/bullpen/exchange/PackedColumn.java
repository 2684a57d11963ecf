package io.bullpen.exchange;

import io.bullpen.data.Vector;

/**
 * The fields of one column in a {@link RowLayout}.
 *
 * @param highBits the {@link Vector#getHighBits} of values beyond 64 bits
 */
record PackedColumn(BitField values, BitField highBits, BitField marks) {
    static final int FIELD_COUNT = 3;

    /** Packs the first {@code rowCount} rows of {@code column}. The columns must be packed in the order in which the layout got them. */
    void packRows(Vector column, int rowCount, long[][] words) {
        BitField.WHOLE_WORD.copyValues(column.getWords(), 0, values, values.findArray(words), 0, rowCount);
        BitField.WHOLE_WORD.copyValues(column.getHighBits(), 0, highBits, highBits.findArray(words), 0, rowCount);
        if (!marks.isZero()) {
            marks.packMarks(column.useMarks(), rowCount, marks.findArray(words));
        }
    }

    /** {@code target} must have room for the rows. It gets marks and high words only if one of them needs them. */
    void unpackRows(long[][] words, int start, Vector target, int targetStart, int count) {
        long[] targetWords = target.getWords();
        values.copyValues(values.findArray(words), start, BitField.WHOLE_WORD, targetWords, targetStart, count);
        if (!highBits.isZero()) {
            long[] highWords = highBits.findArray(words);
            for (int i = 0; i < count; i++) {
                long low = targetWords[targetStart + i];
                target.setWide(targetStart + i, highBits.unpackValue(highWords, start + i) ^ (low >> 63), low);
            }
        }
        if (marks.hasSetBits(marks.findArray(words), start, start + count)) {
            marks.unpackMarks(marks.findArray(words), start, target.useMarks(), targetStart, count);
        }
    }

    BitField getField(int index) {
        return index == 0 ? values : index == 1 ? highBits : marks;
    }
}

package io.bullpen.exchange;

import io.bullpen.data.ByteReader;
import io.bullpen.data.Vector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The ranges of the values, the high bits and the marks of some rows of a column. */
final class ColumnBounds {
    private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;

    final Range values = new Range();
    final Range highBits = new Range();

    /** Is at least the largest mark. */
    long markBits;

    /** An interval of signed words, which is empty at first. */
    static final class Range {
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;

        void includeField(BitField field) {
            min = Math.min(min, field.base());
            max = Math.max(max, field.getMaxValue());
        }

        void includeWords(long[] words, int start, int end) {
            LongVector minima = LongVector.broadcast(SPECIES, min);
            LongVector maxima = LongVector.broadcast(SPECIES, max);
            int row = start;
            for (; row <= end - SPECIES.length(); row += SPECIES.length()) {
                LongVector next = LongVector.fromArray(SPECIES, words, row);
                minima = minima.min(next);
                maxima = maxima.max(next);
            }
            min = minima.reduceLanes(VectorOperators.MIN);
            max = maxima.reduceLanes(VectorOperators.MAX);
            for (; row < end; row++) {
                min = Math.min(min, words[row]);
                max = Math.max(max, words[row]);
            }
        }
    }

    /** Returns the bounds of the first {@code rowCount} rows of {@code column}, which include the words of marked rows. */
    static ColumnBounds measureRows(Vector column, int rowCount) {
        ColumnBounds bounds = new ColumnBounds();
        bounds.values.includeWords(column.getWords(), 0, rowCount);
        if (column.isWide()) {
            bounds.highBits.includeWords(column.getHighBits(), 0, rowCount);
        } else {
            bounds.highBits.includeField(BitField.ZERO);
        }
        bounds.markBits = column.hasMarks() ? uniteMarks(column.useMarks(), rowCount) : Vector.PRESENT;
        return bounds;
    }

    /** Extends the bounds to all values that {@code column} can hold. */
    void includeColumn(PackedColumn column) {
        values.includeField(column.values());
        highBits.includeField(column.highBits());
        markBits |= column.marks().getMaxValue();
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

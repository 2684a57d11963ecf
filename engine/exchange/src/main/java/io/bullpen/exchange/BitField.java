package io.bullpen.exchange;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * A range of bits in one word of a packed row. It holds the unsigned difference of a value from {@code base}.
 *
 * @param bitCount 0 if every value equals {@code base}, so that the field occupies no word
 */
record BitField(long base, int bitCount, int wordIndex, int shift) {
    /** The field of high bits and marks that no row has. */
    static final BitField ZERO = new BitField(0, 0, 0, 0);

    /** Describes an array of values that are not packed. */
    static final BitField WHOLE_WORD = new BitField(0, Long.SIZE, 0, 0);

    private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;

    /** Returns the number of bits of the unsigned {@code value}. */
    static int countBits(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }

    boolean isZero() {
        return bitCount == 0 && base == 0;
    }

    /** Returns the largest value that the field can hold. */
    long getMaxValue() {
        return Long.compareUnsigned(getMask(), Long.MAX_VALUE - base) < 0 ? base + getMask() : Long.MAX_VALUE;
    }

    /** Returns the array of {@code words} that holds this field. It is empty if the field has no bits. */
    long[] findArray(long[][] words) {
        return bitCount == 0 ? LongArrays.EMPTY_ARRAY : words[wordIndex];
    }

    long unpackValue(long[] words, int row) {
        return bitCount == 0 ? base : base + ((words[row] >>> shift) & getMask());
    }

    /**
     * Copies this field of {@code count} rows to the field {@code target}. That clears the bits above {@code target}, so the fields of
     * a word must be written from the lowest on.
     */
    void copyValues(long[] words, int start, BitField target, long[] targetWords, int targetStart, int count) {
        if (target.bitCount == 0) {
            return;
        }
        if (bitCount == 0 && target.shift == 0) {
            Arrays.fill(targetWords, targetStart, targetStart + count, base - target.base);
        } else if (bitCount == 0) {
            insertValues(targetWords, targetStart, target, targetWords, targetStart, count);
        } else if (target.shift == 0) {
            extractValues(words, start, base - target.base, targetWords, targetStart, count);
        } else {
            insertValues(words, start, target, targetWords, targetStart, count);
        }
    }

    /** Packs marks into this field, whose {@code base} is 0. */
    void packMarks(byte[] marks, int rowCount, long[] words) {
        long lowerFields = (1L << shift) - 1;
        for (int row = 0; row < rowCount; row++) {
            words[row] = (words[row] & lowerFields) | ((long) marks[row] << shift);
        }
    }

    void unpackMarks(long[] words, int start, byte[] marks, int targetStart, int count) {
        long mask = getMask();
        for (int i = 0; i < count; i++) {
            marks[targetStart + i] = (byte) ((words[start + i] >>> shift) & mask);
        }
    }

    /** Returns true if the field of one of the words in {@code [start, end)} differs from {@code base}. */
    boolean hasSetBits(long[] words, int start, int end) {
        long mask = getMask() << shift;
        for (int row = start; mask != 0 && row < end; row++) {
            if ((words[row] & mask) != 0) {
                return true;
            }
        }
        return false;
    }

    private void extractValues(long[] words, int start, long offset, long[] targetWords, int targetStart, int count) {
        long mask = getMask();
        int i = 0;
        for (; i < SPECIES.loopBound(count); i += SPECIES.length()) {
            LongVector.fromArray(SPECIES, words, start + i)
                    .lanewise(VectorOperators.LSHR, shift)
                    .and(mask)
                    .add(offset)
                    .intoArray(targetWords, targetStart + i);
        }
        for (; i < count; i++) {
            targetWords[targetStart + i] = ((words[start + i] >>> shift) & mask) + offset;
        }
    }

    private void insertValues(
            long[] words, int start, BitField target, long[] targetWords, int targetStart, int count) {
        long mask = getMask();
        long offset = base - target.base;
        int targetShift = target.shift;
        long lowerFields = (1L << targetShift) - 1;
        int i = 0;
        for (; i < SPECIES.loopBound(count); i += SPECIES.length()) {
            LongVector.fromArray(SPECIES, words, start + i)
                    .lanewise(VectorOperators.LSHR, shift)
                    .and(mask)
                    .add(offset)
                    .lanewise(VectorOperators.LSHL, targetShift)
                    .or(LongVector.fromArray(SPECIES, targetWords, targetStart + i)
                            .and(lowerFields))
                    .intoArray(targetWords, targetStart + i);
        }
        for (; i < count; i++) {
            long value = ((words[start + i] >>> shift) & mask) + offset;
            targetWords[targetStart + i] = (targetWords[targetStart + i] & lowerFields) | (value << targetShift);
        }
    }

    private long getMask() {
        return bitCount == 0 ? 0 : -1L >>> -bitCount;
    }
}

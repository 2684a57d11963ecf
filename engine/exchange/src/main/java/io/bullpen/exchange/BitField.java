package io.bullpen.exchange;

import java.util.Arrays;

/**
 * A range of bits in one word of a packed row. It holds the unsigned difference of a value from {@code base}. The loops use one
 * index for all arrays, because the JIT compiler vectorizes no others.
 *
 * @param bitCount 0 if every value equals {@code base}, so that the field occupies no word
 */
record BitField(long base, int bitCount, int wordIndex, int shift) {
    /** Returns the number of bits of the unsigned {@code value}. */
    static int countBits(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }

    /** Returns the largest value that the field can hold. */
    long getMaxValue() {
        return Long.compareUnsigned(getMask(), Long.MAX_VALUE - base) < 0 ? base + getMask() : Long.MAX_VALUE;
    }

    /** Clears the bits above the field, so the fields of a word must be packed from the lowest on. */
    void packValues(long[] values, int rowCount, long[] words) {
        long lowerFields = (1L << shift) - 1;
        for (int row = 0; row < rowCount; row++) {
            words[row] = (words[row] & lowerFields) | ((values[row] - base) << shift);
        }
    }

    /** Is {@link #packValues} for marks, whose {@code base} is 0. */
    void packMarks(byte[] marks, int rowCount, long[] words) {
        long lowerFields = (1L << shift) - 1;
        for (int row = 0; row < rowCount; row++) {
            words[row] = (words[row] & lowerFields) | ((long) marks[row] << shift);
        }
    }

    void unpackValues(long[] words, int start, int end, long[] values) {
        if (bitCount == 0) {
            Arrays.fill(values, start, end, base);
            return;
        }
        long mask = getMask();
        for (int row = start; row < end; row++) {
            values[row] = base + ((words[row] >>> shift) & mask);
        }
    }

    void unpackMarks(long[] words, int start, int end, byte[] marks) {
        long mask = getMask();
        for (int row = start; row < end; row++) {
            marks[row] = (byte) ((words[row] >>> shift) & mask);
        }
    }

    long unpackValue(long word) {
        return base + ((word >>> shift) & getMask());
    }

    /** Returns true if the field of one of the words in {@code [start, end)} differs from {@code base}. */
    boolean hasSetBits(long[] words, int start, int end) {
        long mask = getMask() << shift;
        for (int row = start; row < end; row++) {
            if ((words[row] & mask) != 0) {
                return true;
            }
        }
        return false;
    }

    private long getMask() {
        return bitCount == 0 ? 0 : -1L >>> -bitCount;
    }
}

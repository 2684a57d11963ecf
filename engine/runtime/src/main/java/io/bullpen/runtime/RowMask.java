package io.bullpen.runtime;

import io.bullpen.data.Vector;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A subset of a batch. Row r is bit r % 64 of word r / 64, and the last word has no bit beyond the batch. */
public final class RowMask {
    private static final int MAX_SCALAR_BIT_COUNT = 6;
    private static final long[] NO_ROWS = new long[countWords(Vector.BATCH_CAPACITY)];
    private static final int[] ALL_ROWS =
            IntStream.range(0, Vector.BATCH_CAPACITY).toArray();

    private final long[] words = new long[countWords(Vector.BATCH_CAPACITY)];
    private int wordCount;

    public static int countWords(int rowCount) {
        return Math.ceilDiv(rowCount, Long.SIZE);
    }

    /** Returns a read-only array in which element i is i. */
    public static int[] listAllRows() {
        return ALL_ROWS;
    }

    public long[] getWords() {
        return words;
    }

    public int getWordCount() {
        return wordCount;
    }

    public void selectAll(int rowCount) {
        wordCount = countWords(rowCount);
        Arrays.fill(words, 0, wordCount, -1);
        words[wordCount - 1] >>>= -rowCount;
    }

    /** Selects the rows in which the BOOLEAN column {@code conditions} is TRUE. */
    public void selectTrue(Vector conditions, int rowCount) {
        selectPresent(conditions, rowCount);
        long[] values = MaskKernels.padWords(conditions.getWords(), rowCount);
        for (int index = 0; index < wordCount; index++) {
            words[index] &= MaskKernels.selectEqual(values, index * Long.SIZE, 1, 1);
        }
    }

    /** Selects the rows in which {@code column} is neither NULL nor an error. */
    public void selectPresent(Vector column, int rowCount) {
        selectAll(rowCount);
        MaskKernels.keepMark(column, Vector.PRESENT, this);
    }

    public void clear() {
        Arrays.fill(words, 0, wordCount, 0);
    }

    public void copyFrom(long[] source, int rowCount) {
        wordCount = countWords(rowCount);
        System.arraycopy(source, 0, words, 0, wordCount);
    }

    public void intersectWith(long[] other) {
        for (int index = 0; index < wordCount; index++) {
            words[index] &= other[index];
        }
    }

    public void uniteWith(long[] other) {
        for (int index = 0; index < wordCount; index++) {
            words[index] |= other[index];
        }
    }

    public void removeRows(long[] other) {
        for (int index = 0; index < wordCount; index++) {
            words[index] &= ~other[index];
        }
    }

    public boolean isEmpty() {
        return Arrays.equals(words, 0, wordCount, NO_ROWS, 0, wordCount);
    }

    public boolean containsRow(int row) {
        return ((words[row / Long.SIZE] >>> row) & 1) != 0;
    }

    public void removeRow(int row) {
        words[row / Long.SIZE] &= ~(1L << row);
    }

    public int countRows() {
        return MaskKernels.countBits(words, wordCount);
    }

    /** Writes the ascending row indexes to {@code rows}, which has room for any batch, and returns their count. */
    public int listRows(int[] rows) {
        int count = 0;
        for (int index = 0; index < wordCount; index++) {
            long bits = words[index];
            if (Long.bitCount(bits) > MAX_SCALAR_BIT_COUNT) {
                count = MaskKernels.listBits(bits, index * Long.SIZE, rows, count);
            } else if (bits != 0) {
                listFewRows(bits, index * Long.SIZE, rows, count);
                count += Long.bitCount(bits);
            }
        }
        return count;
    }

    /** Listing absent bits is cheaper than a branch. */
    private static void listFewRows(long bits, int firstRow, int[] rows, int start) {
        long remainingBits = bits;
        for (int i = 0; i < MAX_SCALAR_BIT_COUNT; i++) {
            rows[start + i] = firstRow + Long.numberOfTrailingZeros(remainingBits);
            remainingBits &= remainingBits - 1;
        }
    }
}

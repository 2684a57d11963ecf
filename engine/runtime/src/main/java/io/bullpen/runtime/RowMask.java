package io.bullpen.runtime;

import io.bullpen.data.ByteReader;
import io.bullpen.data.Vector;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A subset of a batch. Row r is bit r % 64 of word r / 64, and the last word has no bit beyond the batch. */
public final class RowMask {
    private static final long[] FALSE_VALUES = new long[Long.SIZE];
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
        wordCount = countWords(rowCount);
        long[] values = conditions.getWords();
        byte[] marks = conditions.hasMarks() ? conditions.useMarks() : null;
        int row = 0;
        for (; row + Long.SIZE <= rowCount; row += Long.SIZE) {
            // Most words of an alert are empty, which one vectorized comparison shows.
            boolean empty = Arrays.equals(values, row, row + Long.SIZE, FALSE_VALUES, 0, Long.SIZE);
            words[row / Long.SIZE] =
                    empty ? 0 : packLowBits(values, row) & (marks == null ? -1 : ~packMarks(marks, row));
        }
        if (row < rowCount) {
            long bits = 0;
            for (; row < rowCount; row++) {
                bits |= conditions.getMark(row) == Vector.PRESENT ? values[row] << row : 0;
            }
            words[wordCount - 1] = bits;
        }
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

    public boolean containsRow(int row) {
        return ((words[row / Long.SIZE] >>> row) & 1) != 0;
    }

    public void removeRow(int row) {
        words[row / Long.SIZE] &= ~(1L << row);
    }

    public int countRows() {
        int count = 0;
        for (int index = 0; index < wordCount; index++) {
            count += Long.bitCount(words[index]);
        }
        return count;
    }

    /** Writes the ascending row indexes to {@code rows}, which has room for any batch. Later elements are unspecified. */
    public void listRows(int[] rows) {
        int count = 0;
        for (int index = 0; index < wordCount; index++) {
            if (words[index] == -1) {
                System.arraycopy(ALL_ROWS, index * Long.SIZE, rows, count, Long.SIZE);
                count += Long.SIZE;
                continue;
            }
            long bits = words[index];
            for (int next = count; bits != 0; next += 8) {
                bits = listFourRows(listFourRows(bits, index, rows, next), index, rows, next + 4);
            }
            count += Long.bitCount(words[index]);
        }
    }

    /** Lists the four lowest of {@code bits}, and returns the others. Listing absent bits is cheaper than a branch. */
    private static long listFourRows(long bits, int wordIndex, int[] rows, int first) {
        long remainingBits = bits;
        for (int i = 0; i < 4; i++) {
            rows[first + i] = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(remainingBits);
            remainingBits &= remainingBits - 1;
        }
        return remainingBits;
    }

    private static long packLowBits(long[] values, int start) {
        long bits = 0;
        for (int row = start + Long.SIZE - 4; row >= start; row -= 4) {
            bits = (bits << 4)
                    | (values[row] & 1)
                    | ((values[row + 1] & 1) << 1)
                    | ((values[row + 2] & 1) << 2)
                    | ((values[row + 3] & 1) << 3);
        }
        return bits;
    }

    /** Returns a bit for each of 64 rows that is marked. */
    private static long packMarks(byte[] marks, int start) {
        long bits = 0;
        for (int offset = 0; offset < Long.SIZE; offset += Long.BYTES) {
            // No mark is negative, so the sum sets the top bit of each byte that is not 0. The product collects them.
            long topBits =
                    (ByteReader.getLong(marks, start + offset) + 0x7F7F_7F7F_7F7F_7F7FL) & 0x8080_8080_8080_8080L;
            bits |= ((topBits * 0x0002_0408_1020_4081L) >>> 56) << offset;
        }
        return bits;
    }
}

package io.bullpen.runtime;

import io.bullpen.data.ByteReader;
import io.bullpen.data.Vector;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A subset of a batch. Row r is bit r % 64 of word r / 64, and the last word has no bit beyond the batch. */
public final class RowMask {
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

    /** Returns the words for a batch of {@code rowCount} rows, all of which the caller must write. */
public long[] reset(int rowCount) {
wordCount = countWords(rowCount);
return words;
}

public void selectAll(int rowCount) {
Arrays.fill(reset(rowCount), 0, wordCount, -1);
        words[wordCount - 1] >>>= -rowCount;
    }

    /** Selects the rows in which the BOOLEAN column {@code conditions} is TRUE. */
public void selectTrue(Vector conditions, int rowCount) {
reset(rowCount);
long[] values = conditions.getWords();
long bits = 0;
for (int row = rowCount - 1; row >= 0; row--) {
bits = (bits << 1) + (values[row] & 1);
words[row >>> 6] = bits;
}
removeMarkedRows(conditions, rowCount);
}

/** Removes the rows in which {@code column} is NULL or an error. */
public void removeMarkedRows(Vector column, int rowCount) {
if (!column.hasMarks()) {
return;
}
byte[] marks = column.useMarks();
int fullWordCount = rowCount / Long.SIZE;
for (int index = 0; index < fullWordCount; index++) {
words[index] &= words[index] == 0 ? 0 : ~packMarks(marks, index * Long.SIZE);
}
for (int row = fullWordCount * Long.SIZE; row < rowCount; row++) {
if (marks[row] != Vector.PRESENT) {
removeRow(row);
}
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

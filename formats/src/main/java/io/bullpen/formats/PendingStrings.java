package io.bullpen.formats;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Hashing;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;

/**
 * Stores the strings of one source column. A lookup in a large dictionary is a chain of cache misses, so those strings
 * are collected and looked up together. Until {@link #finishRows}, the words of their rows are unspecified.
 */
final class PendingStrings {
    static final int MIN_LARGE_DICTIONARY_SIZE = 512;

    private static final int CAPACITY = 256;

    private final ByteWriter bytes = new ByteWriter();
    private final int[] offsets = new int[CAPACITY + 1];
    private final long[] hashes = new long[CAPACITY];
    private final int[] rows = new int[CAPACITY];
    private final int[] scratch = new int[2 * CAPACITY];
    private Vector target = new Vector(SqlType.VARCHAR);
    private int count;

    /** Validates the UTF-8 text in {@code [start, end)}, and makes it the value of {@code row}. */
    void storeString(byte[] source, int start, int end, Vector column, int row) throws InvalidRecordException {
        long hash = validateAndHash(source, start, end);
        StringDictionary dictionary = column.getDictionary();
        if (dictionary.size() < MIN_LARGE_DICTIONARY_SIZE) {
            column.getWords()[row] = dictionary.intern(source, start, end - start, hash);
            return;
        }
        if (count == CAPACITY || !column.equals(target)) {
            finishRows();
            target = column;
        }
        appendBytes(source, start, end - start);
        hashes[count] = hash;
        rows[count++] = row;
        offsets[count] = bytes.getLength();
    }

    /** Writes the codes in the order of the calls, so a row that was decoded again keeps its last value. */
    void finishRows() {
        if (count == 0) {
            return;
        }
        StringDictionary dictionary = target.getDictionary();
        dictionary.prefetchEntries(hashes, count, scratch);
        for (int i = 0; i < count; i++) {
            target.getWords()[rows[i]] =
                    dictionary.intern(bytes.getArray(), offsets[i], offsets[i + 1] - offsets[i], hashes[i]);
        }
        bytes.setLength(0);
        count = 0;
    }

    private void appendBytes(byte[] source, int start, int length) {
        if (length < Long.BYTES) {
            bytes.writeLong(ByteReader.getPartialLong(source, start, length));
            bytes.setLength(offsets[count] + length);
        } else {
            bytes.writeBytes(source, start, length);
        }
    }

    private static long validateAndHash(byte[] source, int start, int end) throws InvalidRecordException {
        int length = end - start;
        if (length < Long.BYTES) {
            long word = ByteReader.getPartialLong(source, start, length);
            if ((word & Utf8.HIGH_BITS) == 0) {
                return Hashing.finishHash(0, word, length);
            }
        }
        Utf8.checkBytes(source, start, end);
        return Hashing.hashBytes(source, start, length);
    }
}

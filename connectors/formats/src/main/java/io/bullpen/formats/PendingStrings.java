package io.bullpen.formats;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Hashing;
import io.bullpen.data.RecordValues;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import java.util.Arrays;

/**
 * Collects one column's strings from the current {@link RecordValues}, and looks them up together, in short loops whose
 * cache misses overlap.
 */
final class PendingStrings {
    /** Marks a key that holds an offset in {@link #bytes} and a length. It is never cached. */
    private static final long LONG_STRING_FLAG = Long.MIN_VALUE;

    private static final int MIN_PREFETCHED_DICTIONARY_SIZE = 512;

    private final ShortStringCache cache = new ShortStringCache();
    private final ByteWriter bytes = new ByteWriter();

    /** The head and the key of each value's string, as {@link ShortStringCache} defines them. */
    private long[] heads = {};

    private long[] keys = {};

    private int[] misses = {};
    private long[] missHashes = {};
    private int[] scratch = {};
    private final byte[] shortString = new byte[2 * Long.BYTES];

    /** Makes room for {@code count} values, and keeps the present ones. */
    void ensureCapacity(int count) {
        if (count > keys.length) {
            int capacity = Math.max(count, 2 * keys.length);
            heads = Arrays.copyOf(heads, capacity);
            keys = Arrays.copyOf(keys, capacity);
            misses = new int[capacity];
            missHashes = new long[capacity];
            scratch = new int[2 * capacity];
            cache.setBatchCapacity(capacity);
        }
    }

    long[] getHeads() {
        return heads;
    }

    long[] getKeys() {
        return keys;
    }

    void clearString(int index) {
        heads[index] = 0;
        keys[index] = ShortStringCache.ABSENT;
    }

    /** Validates the UTF-8 text in {@code [start, end)}, and makes it the string of the value at {@code index}. */
    void setString(int index, byte[] source, int start, int end) throws InvalidRecordException {
        int length = end - start;
        if (length > ShortStringCache.MAX_LENGTH) {
            setLongString(index, source, start, length);
            return;
        }
        long head = length < Long.BYTES ? 0 : ByteReader.getLong(source, start);
        int tailLength = length & (Long.BYTES - 1);
        long tailBytes = ByteReader.getPartialLong(source, end - tailLength, tailLength);
        if (((head | tailBytes) & Utf8.HIGH_BITS) != 0) {
            Utf8.checkBytes(source, start, end);
        }
        heads[index] = head;
        keys[index] = ShortStringCache.toKey(tailBytes, length);
    }

    /** Writes the codes of the first {@code count} values from {@code firstRow} on, and forgets their strings. */
    void writeCodes(Vector column, int firstRow, int count) {
        StringDictionary dictionary = column.getDictionary();
        long[] codes = column.getWords();
        if (dictionary.isIndexed()) {
            lookUpStrings(count, dictionary, codes, firstRow);
        } else {
            appendStrings(count, dictionary, codes, firstRow);
        }
        Arrays.fill(keys, 0, count, ShortStringCache.ABSENT);
        Arrays.fill(heads, 0, count, 0);
        bytes.setLength(0);
    }

    private void appendStrings(int count, StringDictionary dictionary, long[] codes, int firstRow) {
        for (int i = 0; i < count; i++) {
            long key = keys[i];
            if (key > 0) {
                int length = getLength(key);
                long isShort = ((long) length - Long.BYTES) >> 63;
                codes[firstRow + i] = dictionary.appendWords(heads[i] | (key & isShort), key, length);
            } else {
                codes[firstRow + i] = key == ShortStringCache.ABSENT
                        ? 0
                        : dictionary.intern(bytes.getArray(), getOffset(key), getLength(key));
            }
        }
    }

    private void lookUpStrings(int count, StringDictionary dictionary, long[] codes, int firstRow) {
        cache.useDictionary(dictionary);
        int missCount = cache.findCodes(heads, keys, count, codes, firstRow, misses);
        hashMisses(missCount);
        if (dictionary.size() >= MIN_PREFETCHED_DICTIONARY_SIZE) {
            dictionary.prefetchEntries(missHashes, missCount, scratch);
        }
        internMisses(missCount, dictionary, codes, firstRow);
    }

    private void setLongString(int index, byte[] source, int start, int length) throws InvalidRecordException {
        Utf8.checkBytes(source, start, start + length);
        keys[index] = LONG_STRING_FLAG | ((long) length << Integer.SIZE) | bytes.getLength();
        bytes.writeBytes(source, start, length);
    }

    private void hashMisses(int missCount) {
        for (int i = 0; i < missCount; i++) {
            long key = keys[misses[i]];
            if (key != ShortStringCache.ABSENT) {
                missHashes[i] = Hashing.hashBytes(loadBytes(misses[i]), getOffset(key), getLength(key));
            }
        }
    }

    private void internMisses(int missCount, StringDictionary dictionary, long[] codes, int firstRow) {
        for (int i = 0; i < missCount; i++) {
            long key = keys[misses[i]];
            int code = key == ShortStringCache.ABSENT
                    ? 0
                    : dictionary.intern(loadBytes(misses[i]), getOffset(key), getLength(key), missHashes[i]);
            codes[firstRow + misses[i]] = code;
            if (key >= 0) {
                cache.putCode(heads[misses[i]], key, code);
            }
        }
    }

    /** Returns an array that holds the string of the value at {@code index}, until the next call. */
    private byte[] loadBytes(int index) {
        if (keys[index] < 0) {
            return bytes.getArray();
        }
        ByteWriter.putLong(shortString, 0, heads[index]);
        ByteWriter.putLong(shortString, getLength(keys[index]) & Long.BYTES, keys[index]);
        return shortString;
    }

    private static int getOffset(long key) {
        return key > 0 ? 0 : (int) key;
    }

    private static int getLength(long key) {
        return key > 0 ? ShortStringCache.getLength(key) : (int) ((key & ~LONG_STRING_FLAG) >>> Integer.SIZE);
    }
}

package io.bullpen.formats;

import io.bullpen.data.ByteReader;
import io.bullpen.data.StringDictionary;
import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped cache of the codes of one dictionary's strings below 16 bytes. A hit reads one or two words,
 * whereas the dictionary reads three cache lines, one after another.
 *
 * <p>A string's <em>head</em> is its first word if it has a whole one, and otherwise 0. Its <em>key</em> holds the
 * remaining bytes, and the length plus one in the high byte.
 */
final class ShortStringCache {
    /** The key of no string. */
    static final long ABSENT = 0;

    static final int MAX_LENGTH = 2 * Long.BYTES - 1;

    private static final int LENGTH_SHIFT = Long.SIZE - Byte.SIZE;
    private static final int MIN_SLOT_COUNT = 1 << 10;

    /** Each string column of each reader has a cache, which no account counts. So a heap below 2 GiB gets smaller ones. */
    private static final int MAX_SLOT_COUNT =
            Integer.highestOneBit(Math.clamp(Runtime.getRuntime().maxMemory() / 14_000, MIN_SLOT_COUNT, 1 << 17));

    private static final long KEY_FACTOR = 0x9FB21C651E98DF25L;
    private static final long HEAD_FACTOR = 0xC2B2AE3D27D4EB4FL;

    private @Nullable StringDictionary dictionary;

    /**
     * The high bits of a string's hash select its slot, which holds the other bits and then the code plus one. For a
     * given head, the hash is a bijection of the key.
     */
    private long[] slots = {};

    /** The head of each slot's string. It is empty while all strings of the dictionary are shorter than a word. */
    private long[] slotHeads = {};

    private int slotBits;
    private long[] headDifferences = {};
    private long[] tags = {};
    private int[] slotIndexes = {};

    /** Returns the positive key of a string of {@code length} bytes. */
    static long toKey(long tailBytes, int length) {
        return tailBytes | ((length + 1L) << LENGTH_SHIFT);
    }

    /** Returns the head of the string at {@code start}, which at least 16 bytes must follow. */
    static long readHead(byte[] source, int start, int length) {
        return ByteReader.getLong(source, start) & ((Long.BYTES - 1 - length) >> 31);
    }

    /** Is {@link #readHead} for the key. */
    static long readKey(byte[] source, int start, int length) {
        long tail = ByteReader.getLong(source, start + (length & Long.BYTES));
        return toKey(tail & ((1L << (Byte.SIZE * length)) - 1), length);
    }

    static int getLength(long key) {
        return (int) (key >>> LENGTH_SHIFT) - 1;
    }

    /** Makes room for {@link #findCodes} to look up {@code count} strings. */
    void setBatchCapacity(int count) {
        headDifferences = new long[count];
        tags = new long[count];
        slotIndexes = new int[count];
    }

    /** Empties the cache if it serves another dictionary, or is too small for this one. */
    void useDictionary(StringDictionary current) {
        int slotCount = Math.clamp(4L * Integer.highestOneBit(current.size()), MIN_SLOT_COUNT, MAX_SLOT_COUNT);
        int headCount = current.getMaxLength() < Long.BYTES ? 0 : slotCount;
        if (!current.equals(dictionary) || slotCount != slots.length || headCount != slotHeads.length) {
            dictionary = current;
            slots = new long[slotCount];
            slotHeads = new long[headCount];
            slotBits = Integer.numberOfTrailingZeros(slotCount);
        }
    }

    /** Writes the code of string i to {@code codes[firstRow + i]}, or i to {@code misses}. Returns the number of misses. */
    int findCodes(long[] heads, long[] keys, int count, long[] codes, int firstRow, int[] misses) {
        for (int i = 0; i < count; i++) {
            long hash = computeHash(heads[i], keys[i]);
            slotIndexes[i] = findSlot(hash);
            tags[i] = hash << slotBits;
        }
        loadDifferences(slots, tags, count, tags);
        if (slotHeads.length > 0) {
            loadDifferences(slotHeads, heads, count, headDifferences);
        }
        return listMisses(slotHeads.length > 0 ? headDifferences : heads, count, codes, firstRow, misses);
    }

    /** Ignores a string that does not fit in a slot. Frequent strings appear early, so their codes are low. */
    void putCode(long head, long key, int code) {
        if (code < slots.length - 1 && (head == 0 || slotHeads.length > 0)) {
            long hash = computeHash(head, key);
            slots[findSlot(hash)] = (hash << slotBits) | (code + 1);
            if (slotHeads.length > 0) {
                slotHeads[findSlot(hash)] = head;
            }
        }
    }

    /** Does nothing but load, so that many cache misses overlap. */
    private void loadDifferences(long[] table, long[] expected, int count, long[] differences) {
        for (int i = 0; i < count; i++) {
            differences[i] = table[slotIndexes[i]] ^ expected[i];
        }
    }

    private int listMisses(long[] unequalHeadBits, int count, long[] codes, int firstRow, int[] misses) {
        int missCount = 0;
        for (int i = 0; i < count; i++) {
            long code = tags[i] - 1;
            codes[firstRow + i] = code;
            if ((((code | tags[i]) >>> slotBits) | unequalHeadBits[i]) != 0) {
                misses[missCount++] = i;
            }
        }
        return missCount;
    }

    private int findSlot(long hash) {
        return (int) (hash >>> (Long.SIZE - slotBits));
    }

    private static long computeHash(long head, long key) {
        return head * HEAD_FACTOR + key * KEY_FACTOR;
    }
}

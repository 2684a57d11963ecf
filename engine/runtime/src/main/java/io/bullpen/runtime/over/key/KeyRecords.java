package io.bullpen.runtime.over.key;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * One record of 64-bit fields per key ID. Everything of a fixed size that an operator stores for a key is in its record,
 * so a run costs one cache miss instead of one per array.
 */
public final class KeyRecords {
    private static final int WORDS_PER_CACHE_LINE = 8;

    private final IntArrayList freeFields = new IntArrayList();
    private long[] words = {};
    private int fieldCount;
    private int keyCount;

    /** Keeps the JIT compiler from removing the loads of {@link #prefetchRecords}. */
    long prefetchedBits;

    /** Returns the index of a new field, which is 0 in every record. */
    public int allocateField() {
        if (!freeFields.isEmpty()) {
            return freeFields.popInt();
        }
        long[] extended = new long[Math.multiplyExact(keyCount, fieldCount + 1)];
        for (int keyId = 0; keyId < keyCount; keyId++) {
            System.arraycopy(words, keyId * fieldCount, extended, keyId * (fieldCount + 1), fieldCount);
        }
        words = extended;
        return fieldCount++;
    }

    public void releaseField(int field) {
        for (int keyId = 0; keyId < keyCount; keyId++) {
            setField(keyId, field, 0);
        }
        freeFields.add(field);
    }

    public int size() {
        return keyCount;
    }

    /** Adds records of zeros until there are at least {@code count}. */
    public void reserveKeys(int count) {
        keyCount = Math.max(keyCount, count);
        words = LongArrays.grow(words, Math.multiplyExact(keyCount, fieldCount));
    }

    /** Loads each record in loops that are as short as possible, so that many cache misses overlap. */
    public void prefetchRecords(int[] keyIds, int count) {
        long[] array = words;
        int stride = fieldCount;
        long bits = 0;
        for (int field = 0; field < stride; field += 2 * WORDS_PER_CACHE_LINE) {
            int lastField = Math.min(field + WORDS_PER_CACHE_LINE, stride - 1);
            for (int i = 0; i < count; i++) {
                bits |= array[keyIds[i] * stride + field] | array[keyIds[i] * stride + lastField];
            }
        }
        prefetchedBits = bits;
    }

    /** Copies {@code field} of each of the first {@code count} of {@code keyIds} to that index of {@code target}. */
    public void gatherField(int[] keyIds, int count, int field, long[] target) {
        long[] array = words;
        int stride = fieldCount;
        for (int i = 0; i < count; i++) {
            target[i] = array[keyIds[i] * stride + field];
        }
    }

    /** Is the inverse of {@link #gatherField}. */
    public void scatterField(long[] source, int[] keyIds, int count, int field) {
        long[] array = words;
        int stride = fieldCount;
        for (int i = 0; i < count; i++) {
            array[keyIds[i] * stride + field] = source[i];
        }
    }

    /** Adds each of the first {@code count} of {@code addends} to {@code field} of the key at that index of {@code keyIds}. */
    public void addToField(int[] addends, int[] keyIds, int count, int field) {
        long[] array = words;
        int stride = fieldCount;
        for (int i = 0; i < count; i++) {
            array[keyIds[i] * stride + field] += addends[i];
        }
    }

    public long getField(int keyId, int field) {
        return words[keyId * fieldCount + field];
    }

    public void setField(int keyId, int field, long value) {
        words[keyId * fieldCount + field] = value;
    }

    public long getRetainedBytes() {
        return (long) words.length * Long.BYTES;
    }
}

package io.bullpen.data;

import java.util.Arrays;

/** Hashes of SQL values. They place checkpointed state and result keys, so they are part of the stored formats. */
public final class Hashing {
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private Hashing() {}

    /** Returns a bijective scramble of {@code word}. */
    public static long mixWord(long word) {
        long mixed = (word ^ (word >>> 32)) * GOLDEN_RATIO;
        mixed = (mixed ^ (mixed >>> 29)) * GOLDEN_RATIO;
        return mixed ^ (mixed >>> 32);
    }

    public static long hashBytes(byte[] bytes, int offset, int length) {
        long hash = 0;
        int tailLength = length & (Long.BYTES - 1);
        int tailStart = offset + length - tailLength;
        for (int index = offset; index < tailStart; index += Long.BYTES) {
            hash = mixWord(hash ^ ByteReader.getLong(bytes, index));
        }
        return finishHash(hash, ByteReader.getPartialLong(bytes, tailStart, tailLength), length);
    }

    /** Completes {@link #hashBytes} with the bytes after the last whole word. Without a whole word, {@code hash} is 0. */
    public static long finishHash(long hash, long tailBytes, int length) {
        return mixWord(hash ^ ((long) length << 56) ^ tailBytes);
    }

    /** Writes the hash of each row's {@code keys} to {@code hashes}. */
    public static void hashRows(Vector[] keys, int rowCount, long[] hashes) {
        Arrays.fill(hashes, 0, rowCount, 0);
        for (Vector key : keys) {
            long[] words = key.getWords();
            StringDictionary dictionary = key.getType().kind() == TypeKind.VARCHAR ? key.getDictionary() : null;
            for (int row = 0; row < rowCount; row++) {
                long word = GOLDEN_RATIO;
                if (key.getMark(row) == Vector.PRESENT) {
                    word = dictionary == null ? words[row] : dictionary.getHash((int) words[row]);
                }
                hashes[row] = mixWord(hashes[row] + word);
            }
        }
    }
}

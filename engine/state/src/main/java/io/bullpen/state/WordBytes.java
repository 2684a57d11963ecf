package io.bullpen.state;

/**
 * Arithmetic on the eight bytes of a word, and transpositions among eight arrays of words. The loops use one index for all arrays,
 * so the JIT compiler vectorizes them. Unlike the Vector API, they are not slow before that, which a restore in a new process needs.
 */
final class WordBytes {
    static final long HIGH_BITS = 0x8080808080808080L;
    static final long LOW_BITS = 0x0101010101010101L;

    /** The bits that stay in the first word of an exchange, by the logarithm of its shift. */
    private static final long[] MASKS = {
        0x5555555555555555L,
        0x3333333333333333L,
        0x0f0f0f0f0f0f0f0fL,
        0x00ff00ff00ff00ffL,
        0x0000ffff0000ffffL,
        0x00000000ffffffffL
    };

    private WordBytes() {}

    static long addBytes(long left, long right) {
        return ((left & ~HIGH_BITS) + (right & ~HIGH_BITS)) ^ ((left ^ right) & HIGH_BITS);
    }

    static long subtractBytes(long left, long right) {
        return ((left | HIGH_BITS) - (right & ~HIGH_BITS)) ^ ((left ^ ~right) & HIGH_BITS);
    }

    /** Maps the bytes 0, -1, 1, -2 to 0, 1, 2, 3. */
    static long encodeZigzag(long word) {
        long signs = (word >>> 7) & LOW_BITS;
        return ((word << 1) & ~LOW_BITS) ^ ((signs << Byte.SIZE) - signs);
    }

    static long decodeZigzag(long word) {
        long signs = word & LOW_BITS;
        return ((word >>> 1) & ~HIGH_BITS) ^ ((signs << Byte.SIZE) - signs);
    }

    /** At each index below {@code count}, exchanges byte j of {@code words[i]} with byte i of {@code words[j]}. */
    static void transposeBytes(long[][] words, int count) {
        transposeFields(words, count, 3);
    }

    /** Is {@link #transposeBytes} for the bits of each byte. */
    static void transposeBits(long[][] words, int count) {
        transposeFields(words, count, 0);
    }

    private static void transposeFields(long[][] words, int count, int fieldShift) {
        for (int level = 0; level < 3; level++) {
            for (int first = 0; first < words.length; first++) {
                if ((first >> level & 1) == 0) {
                    int shiftLevel = fieldShift + level;
                    exchangeBits(words[first], words[first + (1 << level)], count, 1 << shiftLevel, MASKS[shiftLevel]);
                }
            }
        }
    }

    private static void exchangeBits(long[] first, long[] second, int count, int shift, long mask) {
        for (int i = 0; i < count; i++) {
            long left = first[i];
            long right = second[i];
            long differences = ((left >>> shift) ^ right) & mask;
            first[i] = left ^ (differences << shift);
            second[i] = right ^ differences;
        }
    }
}

package io.bullpen.formats.json;

import io.bullpen.data.ByteReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that last led from one JSON value to the next, such as {@code , "price": }, and the name in them.
 * Producers repeat their layout, so one comparison usually replaces tokenizing and looking up a name.
 */
final class MemberPrediction {
    private static final int MAX_LENGTH = 96;
    private static final int INLINE_LENGTH = 2 * Long.BYTES;

    private final byte[] bytes = new byte[MAX_LENGTH];
    private int length;
    private int nameCode;
    private long nameHash;
    private @Nullable JsonMember scalarMember;
    private long firstWord;
    private long secondWord;
    private long firstMask;
    private long secondMask;

    int getLength() {
        return length;
    }

    /** Returns the code of the name in lower case, which is negative unless a member is selected by it. */
    int getNameCode() {
        return nameCode;
    }

    /** Returns the hash of the name as written. */
    long getNameHash() {
        return nameHash;
    }

    /** Returns the only member that the name selects, if it matches exactly and takes a string or a number. */
    @Nullable
    JsonMember getScalarMember() {
        return scalarMember;
    }

    boolean matchesInput(byte[] source, int index, int end) {
        if (length == 0 || length > end - index) {
            return false;
        }
        if (length > INLINE_LENGTH || source.length - index < INLINE_LENGTH) {
            return Arrays.equals(source, index, index + length, bytes, 0, length);
        }
        long first = ByteReader.getLong(source, index) ^ firstWord;
        long second = ByteReader.getLong(source, index + Long.BYTES) ^ secondWord;
        return ((first & firstMask) | (second & secondMask)) == 0;
    }

    void recordMember(
            byte[] source,
            int start,
            int end,
            int newNameCode,
            long newNameHash,
            @Nullable JsonMember newScalarMember) {
        scalarMember = newScalarMember;
        nameCode = newNameCode;
        nameHash = newNameHash;
        length = end - start <= MAX_LENGTH ? end - start : 0;
        System.arraycopy(source, start, bytes, 0, length);
        firstWord = ByteReader.getLong(bytes, 0);
        secondWord = ByteReader.getLong(bytes, Long.BYTES);
        firstMask = createMask(length);
        secondMask = createMask(Math.max(0, length - Long.BYTES));
    }

    private static long createMask(int byteCount) {
        return byteCount >= Long.BYTES ? -1 : (1L << (Byte.SIZE * byteCount)) - 1;
    }
}

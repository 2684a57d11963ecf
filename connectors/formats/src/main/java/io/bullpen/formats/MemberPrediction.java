package io.bullpen.formats;

import io.bullpen.data.ByteReader;
import java.util.Arrays;

/**
 * The bytes that last led from one JSON value to the next, such as {@code , "price": }, and the column they named.
 * Producers repeat their layout, so one comparison usually replaces tokenizing and looking up a name.
 */
final class MemberPrediction {
    private static final int MAX_LENGTH = 96;
    private static final int INLINE_LENGTH = 2 * Long.BYTES;

    private final byte[] bytes = new byte[MAX_LENGTH];
    private int length;
    private int columnIndex;
    private long firstMask;
    private long secondMask;

    int getLength() {
        return length;
    }

    int getColumnIndex() {
        return columnIndex;
    }

    boolean matchesInput(byte[] source, int index, int end) {
        if (length == 0 || length > end - index) {
            return false;
        }
        if (length > INLINE_LENGTH || source.length - index < INLINE_LENGTH) {
            return Arrays.equals(source, index, index + length, bytes, 0, length);
        }
        long first = ByteReader.getLong(source, index) ^ ByteReader.getLong(bytes, 0);
        long second = ByteReader.getLong(source, index + Long.BYTES) ^ ByteReader.getLong(bytes, Long.BYTES);
        return ((first & firstMask) | (second & secondMask)) == 0;
    }

    void recordMember(byte[] source, int start, int end, int namedColumnIndex) {
        columnIndex = namedColumnIndex;
        length = end - start <= MAX_LENGTH ? end - start : 0;
        System.arraycopy(source, start, bytes, 0, length);
        firstMask = createMask(length);
        secondMask = createMask(Math.max(0, length - Long.BYTES));
    }

    private static long createMask(int byteCount) {
        return byteCount >= Long.BYTES ? -1 : (1L << (Byte.SIZE * byteCount)) - 1;
    }
}

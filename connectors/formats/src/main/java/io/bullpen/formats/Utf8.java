package io.bullpen.formats;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import java.nio.charset.StandardCharsets;

/** Validates UTF-8, and searches it eight bytes at a time. */
public final class Utf8 {
    static final long LOW_BITS = 0x0101010101010101L;
    public static final long HIGH_BITS = 0x8080808080808080L;

    private static final int MAX_EXCERPT_BYTES = 64;

    private Utf8() {}

    /** Returns the start of the text in {@code [start, end)} in double quotes, for a message. */
    public static String quoteExcerpt(byte[] source, int start, int end) {
        return '"'
                + new ByteSlice(source, start, Math.min(end - start, MAX_EXCERPT_BYTES))
                        .decodeUtf8()
                        .replaceAll("\\p{Cntrl}", "?")
                + '"';
    }

    /** Returns {@code name} with its ASCII letters in lower case. */
    public static String foldCase(String name) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        foldCase(bytes, 0, bytes.length, bytes);
        return new String(bytes, StandardCharsets.UTF_8);
    }

    /** Copies {@code length} bytes to the start of {@code target}, with ASCII letters in lower case. */
    public static void foldCase(byte[] source, int start, int length, byte[] target) {
        for (int i = 0; i < length; i++) {
            byte character = source[start + i];
            target[i] = character >= 'A' && character <= 'Z' ? (byte) (character | 0x20) : character;
        }
    }

    /** Returns a mask whose lowest set bit is in the first byte of {@code word} below the ASCII {@code limit}. */
    public static long findBelow(long word, int limit) {
        return (word - LOW_BITS * limit) & ~word & HIGH_BITS;
    }

    /** Returns a mask whose lowest set bit is in the first byte of {@code word} that equals {@code character}. */
    public static long findEqual(long word, int character) {
        return findBelow(word ^ (LOW_BITS * character), 1);
    }

    public static void checkBytes(byte[] source, int start, int end) throws InvalidRecordException {
        int index = start;
        while (end - index >= Long.BYTES && (ByteReader.getLong(source, index) & HIGH_BITS) == 0) {
            index += Long.BYTES;
        }
        if (end - index >= Long.BYTES || (ByteReader.getPartialLong(source, index, end - index) & HIGH_BITS) != 0) {
            while (index < end) {
                index = source[index] >= 0 ? index + 1 : skipSequence(source, index, end);
            }
        }
    }

    /** Returns the index after the multi-byte sequence at {@code start}. Rejects overlong forms and surrogates. */
    public static int skipSequence(byte[] source, int start, int end) throws InvalidRecordException {
        int length = Integer.numberOfLeadingZeros(~source[start] << 24);
        boolean valid = length >= 2 && length <= 4 && length <= end - start;
        int codePoint = source[start] & (0x7F >> length);
        for (int i = 1; valid && i < length; i++) {
            valid = (source[start + i] & 0xC0) == 0x80;
            codePoint = (codePoint << 6) | (source[start + i] & 0x3F);
        }
        if (!valid || getLength(codePoint) != length || !isScalarValue(codePoint)) {
            throw new InvalidRecordException("invalid UTF-8 sequence that starts with 0x%02X".formatted(source[start]));
        }
        return start + length;
    }

    /** Appends a code point. An unpaired surrogate yields a sequence that {@link #checkBytes} rejects. */
    public static void appendCodePoint(ByteWriter target, int codePoint) {
        int length = getLength(codePoint);
        int shift = 6 * (length - 1);
        target.writeByte(length == 1 ? codePoint : (0xFF00 >> length) | (codePoint >> shift));
        for (shift -= 6; shift >= 0; shift -= 6) {
            target.writeByte(0x80 | ((codePoint >> shift) & 0x3F));
        }
    }

    private static int getLength(int codePoint) {
        return codePoint < 0x80 ? 1 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
    }

    private static boolean isScalarValue(int codePoint) {
        return codePoint < Character.MIN_SURROGATE
                || (codePoint > Character.MAX_SURROGATE && codePoint <= Character.MAX_CODE_POINT);
    }
}

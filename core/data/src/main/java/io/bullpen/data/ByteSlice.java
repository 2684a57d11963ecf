package io.bullpen.data;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A view of part of a byte array. */
public record ByteSlice(byte[] array, int offset, int length) {
    public static final ByteSlice EMPTY = of(new byte[0]);

    public static ByteSlice of(byte[] array) {
        return new ByteSlice(array, 0, array.length);
    }

    public static ByteSlice ofUtf8(String text) {
        return of(text.getBytes(StandardCharsets.UTF_8));
    }

    public byte[] copyBytes() {
        return Arrays.copyOfRange(array, offset, offset + length);
    }

    public String decodeUtf8() {
        return new String(array, offset, length, StandardCharsets.UTF_8);
    }
}

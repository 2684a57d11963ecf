package io.bullpen.formats;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A byte string that is copied a word at a time. */
final class ByteConstant {
    private final long firstWord;
    private final long secondWord;
    private final long thirdWord;
    private final byte[] padded;
    private final int length;

    ByteConstant(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        length = bytes.length;
        padded = Arrays.copyOf(bytes, length + 3 * Long.BYTES);
        firstWord = ByteReader.getLong(padded, 0);
        secondWord = ByteReader.getLong(padded, Long.BYTES);
        thirdWord = ByteReader.getLong(padded, 2 * Long.BYTES);
    }

    int getLength() {
        return length;
    }

    /** Returns the index after the copy, and may change the 8 bytes from there. */
    int copyTo(byte[] target, int index) {
        ByteWriter.putLong(target, index, firstWord);
        if (length > 3 * Long.BYTES) {
            System.arraycopy(padded, 0, target, index, length);
        } else if (length > Long.BYTES) {
            ByteWriter.putLong(target, index + Long.BYTES, secondWord);
            if (length > 2 * Long.BYTES) {
                ByteWriter.putLong(target, index + 2 * Long.BYTES, thirdWord);
            }
        }
        return index + length;
    }
}

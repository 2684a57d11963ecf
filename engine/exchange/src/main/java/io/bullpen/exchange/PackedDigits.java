package io.bullpen.exchange;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;

/**
 * Halves text whose bytes all have the high half of a digit. Identifiers are often a common prefix and a number.
 *
 * <pre>
 * | PLAIN: byte | text |    or    | DIGITS: byte | the low half of each byte |
 * </pre>
 */
final class PackedDigits {
    private static final byte PLAIN = 0;
    private static final byte DIGITS = 1;
    private static final long ZEROS = 0x3030303030303030L;
    private static final long LOW_HALVES = 0x0F0F0F0F0F0F0F0FL;

    private PackedDigits() {}

    /** Encodes in place the {@code length} bytes that follow {@code start}, and returns the index after them. It changes a word after the text. */
    static int packText(byte[] bytes, int start, int length) {
        int textStart = start + 1;
        ByteWriter.putLong(bytes, textStart + length, ZEROS);
        for (int offset = 0; offset < length; offset += Long.BYTES) {
            if ((ByteReader.getLong(bytes, textStart + offset) & ~LOW_HALVES) != ZEROS) {
                bytes[start] = PLAIN;
                return textStart + length;
            }
        }
        for (int offset = 0; offset < length; offset += Long.BYTES) {
            long bits = ByteReader.getLong(bytes, textStart + offset) & LOW_HALVES;
            bits = (bits | (bits >>> 4)) & 0x00FF00FF00FF00FFL;
            bits = (bits | (bits >>> 8)) & 0x0000FFFF0000FFFFL;
            ByteWriter.putInt(bytes, textStart + offset / 2, (int) (bits | (bits >>> 16)));
        }
        bytes[start] = DIGITS;
        return textStart + Math.ceilDiv(length, 2);
    }

    /** Returns {@code length} bytes, in the array of {@code source} or of {@code buffer}. A word must follow in the first, and does in both. */
    static ByteSlice readText(ByteReader source, int length, ByteWriter buffer) {
        if (source.readByte() == PLAIN) {
            return source.readBytes(length);
        }
        ByteSlice packed = source.readBytes(Math.ceilDiv(length, 2));
        byte[] text = buffer.reserve(length + Long.BYTES);
        for (int offset = 0; offset < length; offset += Long.BYTES) {
            long bits = Integer.toUnsignedLong(ByteReader.getInt(packed.array(), packed.offset() + offset / 2));
            bits = (bits | (bits << 16)) & 0x0000FFFF0000FFFFL;
            bits = (bits | (bits << 8)) & 0x00FF00FF00FF00FFL;
            ByteWriter.putLong(text, offset, ((bits | (bits << 4)) & LOW_HALVES) | ZEROS);
        }
        return new ByteSlice(text, 0, length);
    }
}

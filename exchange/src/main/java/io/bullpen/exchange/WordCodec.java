package io.bullpen.exchange;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;

/**
 * Encodes words as signed differences from the first, in the fewest whole bytes that hold all of them.
 *
 * <pre>
 * | base: varint | width: byte | differences: width bytes each, little-endian |
 * </pre>
 *
 * <p>Both directions access 8 bytes at a time whatever the width, so a message ends with padding.
 */
final class WordCodec {
    static final int PADDING_BYTES = Long.BYTES;

    private WordCodec() {}

    static void writeWords(ByteWriter target, long[] words, int count) {
        long base = words[0];
        long magnitudes = 0;
        for (int i = 0; i < count; i++) {
            long difference = words[i] - base;
            magnitudes |= difference ^ (difference >> 63);
        }
        int width = (Long.SIZE - Long.numberOfLeadingZeros(magnitudes)) / Byte.SIZE + 1;
        target.writeVarint(base);
        target.writeByte(width);
        byte[] bytes = target.reserve(count * width + Long.BYTES);
        int start = target.getLength();
        for (int i = 0; i < count; i++) {
            ByteWriter.putLong(bytes, start + i * width, words[i] - base);
        }
        target.setLength(start + count * width);
    }

    static void writePadding(ByteWriter target) {
        target.writeLong(0);
    }

    static void readWords(ByteReader source, long[] words, int firstIndex, int count) {
        long base = source.readVarint();
        int width = source.readByte();
        int unusedBits = Long.SIZE - width * Byte.SIZE;
        ByteSlice differences = source.readBytes(count * width);
        byte[] bytes = differences.array();
        int start = differences.offset();
        for (int i = 0; i < count; i++) {
            words[firstIndex + i] = base + ((ByteReader.getLong(bytes, start + i * width) << unusedBits) >> unusedBits);
        }
    }
}

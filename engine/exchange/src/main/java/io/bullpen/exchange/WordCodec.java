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
 * <p>Both directions access 8 bytes at a time whatever the width, so decoding relies on the padding after a frame.
 */
final class WordCodec {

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

    /** Returns a view of the next {@code count} words of {@code source}. */
    static EncodedWords readWords(ByteReader source, int count) {
        long base = source.readVarint();
        int width = source.readByte();
        ByteSlice differences = source.readBytes(count * width);
        return new EncodedWords(base, width, differences.array(), differences.offset(), count);
    }

    /** Words that are still in their message. */
    static final class EncodedWords {
        final long base;
        final int count;
        private final int width;
        private final byte[] bytes;
        private final int start;

        private EncodedWords(long base, int width, byte[] bytes, int start, int count) {
            this.base = base;
            this.width = width;
            this.bytes = bytes;
            this.start = start;
            this.count = count;
        }

        long getWord(int index) {
            int unusedBits = Long.SIZE - width * Byte.SIZE;
            return base + ((ByteReader.getLong(bytes, start + index * width) << unusedBits) >> unusedBits);
        }

        void decodeWords(long[] target, int firstIndex) {
            for (int i = 0; i < count; i++) {
                target[firstIndex + i] = getWord(i);
            }
        }

        /** Writes each word minus {@code origin} to {@code target}, and returns false if one of those does not fit. */
        boolean tryDecodeOffsets(long origin, int[] target, int firstIndex) {
            if (width > Integer.BYTES) {
                return false;
            }
            long lostBits = 0;
            for (int i = 0; i < count; i++) {
                long offset = getWord(i) - origin;
                target[firstIndex + i] = (int) offset;
                lostBits |= offset ^ (int) offset;
            }
            return lostBits == 0;
        }
    }
}

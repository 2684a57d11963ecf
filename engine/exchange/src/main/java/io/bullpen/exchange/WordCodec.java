package io.bullpen.exchange;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import it.unimi.dsi.fastutil.bytes.ByteArrays;

/**
 * Encodes words as signed differences from a base, in the fewest whole bytes that hold all of them.
 *
 * <pre>
 * | base: varint | width: byte | differences: width bytes each, little-endian |
 * </pre>
 *
 * <p>Both directions access 8 bytes at a time whatever the width, so decoding relies on the padding after a frame.
 */
final class WordCodec {

    private WordCodec() {}

    /** Writes {@code [start, end)} of {@code codes}, which are all in {@code [0, codeCount]}. */
    static void writeCodes(ByteWriter target, int[] codes, int start, int end, int codeCount) {
        int width = computeWidth(codeCount);
        target.writeVarint(0);
        target.writeByte(width);
        byte[] bytes = target.reserve((end - start) * width + Long.BYTES);
        int offset = target.getLength();
        for (int i = start; i < end; i++, offset += width) {
            ByteWriter.putLong(bytes, offset, codes[i]);
        }
        target.setLength(offset);
    }

    /** Returns a view of the next {@code count} words of {@code source}. */
    static EncodedWords readWords(ByteReader source, int count) {
        long base = source.readVarint();
        int width = source.readByte();
        ByteSlice differences = source.readBytes(count * width);
        return new EncodedWords(base, width, differences.array(), differences.offset(), count);
    }

    private static int computeWidth(long magnitudes) {
        return (Long.SIZE - Long.numberOfLeadingZeros(magnitudes)) / Byte.SIZE + 1;
    }

    /** Encoded words, of which any range can be written. */
    static final class PackedWords {
        private long base;
        private int width;
        private byte[] bytes = {};

        /** Replaces the contents by the first {@code count} of {@code order}, which are indexes below {@code wordCount}. */
        void packWords(long[] words, int wordCount, int[] order, int count) {
            base = words[0];
            width = computeWidth(uniteMagnitudes(words, wordCount, base));
            bytes = ByteArrays.grow(bytes, count * width + Long.BYTES, 0);
            packDifferences(words, order, count, base, width, bytes);
        }

        void writeRange(int start, int end, ByteWriter target) {
            target.writeVarint(base);
            target.writeByte(width);
            target.writeBytes(bytes, start * width, (end - start) * width);
        }

        private static long uniteMagnitudes(long[] words, int count, long base) {
            long magnitudes = 0;
            for (int i = 0; i < count; i++) {
                long difference = words[i] - base;
                // The highest bit that differs from its neighbor gives the width. AVX2 has no arithmetic shift of
                // words.
                magnitudes |= difference ^ (difference << 1);
            }
            return magnitudes >>> 1;
        }

        private static void packDifferences(long[] words, int[] order, int count, long base, int width, byte[] target) {
            for (int i = 0, offset = 0; i < count; i++, offset += width) {
                ByteWriter.putLong(target, offset, words[order[i]] - base);
            }
        }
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

package io.bullpen.runtime.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;

/**
 * Bit-packs the differences between consecutive words, in blocks that have one width each.
 *
 * <pre>
 * block: | width: byte | a zigzag-encoded difference per word: width bits | outliers: varint |
 * </pre>
 *
 * <p>The largest code of a width is an escape, which stands for the next outlier.
 */
final class DifferenceCodec {
    private static final int BLOCK_WORDS = 128;
    private static final int SAMPLE_STRIDE = 7;

    /** A code and the up to 7 bits that precede it in its first byte fit 7 bytes. */
    private static final int MAX_WIDTH = 49;

    private DifferenceCodec() {}

    /** Writes {@code words[rows[i]]} for each i below {@code count}. */
    static void writeWords(ByteWriter target, long[] words, int[] rows, int count) {
        for (int start = 0; start < count; start += BLOCK_WORDS) {
            int end = Math.min(start + BLOCK_WORDS, count);
            writeBlock(target, words, rows, start, end, chooseWidth(words, rows, start, end));
        }
    }

    static void readWords(ByteReader source, long[] words, int count) {
        for (int start = 0; start < count; start += BLOCK_WORDS) {
            readBlock(source, words, start, Math.min(start + BLOCK_WORDS, count));
        }
    }

    /** Returns the width that holds all but the largest of the sampled differences. */
    private static int chooseWidth(long[] words, int[] rows, int start, int end) {
        int largest = 0;
        int secondLargest = 0;
        for (int i = start + 1; i < end; i += SAMPLE_STRIDE) {
            int width = Long.SIZE
                    - Long.numberOfLeadingZeros(ByteWriter.encodeZigzag(words[rows[i]] - words[rows[i - 1]]) + 1);
            secondLargest = Math.max(secondLargest, Math.min(largest, width));
            largest = Math.max(largest, width);
        }
        return Math.min(secondLargest, MAX_WIDTH);
    }

    private static void writeBlock(ByteWriter target, long[] words, int[] rows, int start, int end, int width) {
        target.writeByte(width);
        int codeByteCount = countCodeBytes(end - start, width);
        byte[] bytes = target.reserve(codeByteCount + Long.BYTES + (end - start) * ByteWriter.MAX_VARINT_BYTES);
        int index = target.getLength();
        int codesEnd = index + codeByteCount;
        // Storing a code overwrites 8 bytes, so the outliers start after a gap, which is closed at the end.
        int outliersStart = codesEnd + Long.BYTES;
        int outliersEnd = outliersStart;
        long escape = (1L << width) - 1;
        long previous = start == 0 ? 0 : words[rows[start - 1]];
        long pendingBits = 0;
        int pendingCount = 0;
        for (int i = start; i < end; i++) {
            long difference = words[rows[i]] - previous;
            previous += difference;
            long code = ByteWriter.encodeZigzag(difference);
            if (Long.compareUnsigned(code, escape) >= 0) {
                code = escape;
                outliersEnd = ByteWriter.putPaddedVarint(bytes, outliersEnd, difference);
            }
            pendingBits |= code << pendingCount;
            ByteWriter.putLong(bytes, index, pendingBits);
            pendingCount += width;
            index += pendingCount >>> 3;
            pendingBits >>>= pendingCount & ~7;
            pendingCount &= 7;
        }
        System.arraycopy(bytes, outliersStart, bytes, codesEnd, outliersEnd - outliersStart);
        target.setLength(outliersEnd - Long.BYTES);
    }

    private static void readBlock(ByteReader source, long[] words, int start, int end) {
        int width = source.readByte();
        ByteSlice codes = source.readBytes(countCodeBytes(end - start, width));
        long escape = (1L << width) - 1;
        long word = start == 0 ? 0 : words[start - 1];
        for (int i = start, bit = 0; i < end; i++, bit += width) {
            long bits = ByteReader.getPartialLong(
                    codes.array(), codes.offset() + (bit >>> 3), ((bit & 7) + width + 7) >>> 3);
            long code = (bits >>> (bit & 7)) & escape;
            word += code == escape ? source.readVarint() : ByteReader.decodeZigzag(code);
            words[i] = word;
        }
    }

    private static int countCodeBytes(int wordCount, int width) {
        return Math.ceilDiv(wordCount * width, Byte.SIZE);
    }
}

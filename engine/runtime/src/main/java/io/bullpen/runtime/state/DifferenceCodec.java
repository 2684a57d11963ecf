package io.bullpen.runtime.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import java.util.Arrays;

/**
 * Bit-packs the differences between consecutive words, in blocks that have one even width each. A <em>code</em> is a
 * difference plus half the range of that width. Four codes fill whole bytes, so no state passes from one <em>quad</em> to
 * the next.
 *
 * <pre>
 * words:   | blocks | up to 3 remaining differences: varint |
 * block:   | width: byte | a plane per 16 bits of the width | outliers | 0: byte |
 * plane:   | those bits of each code |
 * outlier: | index in the block plus 1: byte | the bits of its code above the width: varint |
 * </pre>
 */
final class DifferenceCodec {
    private static final int BLOCK_WORDS = 128;
    private static final int QUAD_WORDS = 4;
    private static final int PLANE_WIDTH = Long.SIZE / QUAD_WORDS;
    private static final int MAX_WIDTH = Long.SIZE - 2;
    private static final int SAMPLE_STRIDE = 7;
    private static final int END_OF_OUTLIERS = 0;

    private DifferenceCodec() {}

    static void writeWords(ByteWriter target, long[] words, int count) {
        int packedCount = count - count % QUAD_WORDS;
        for (int start = 0; start < packedCount; start += BLOCK_WORDS) {
            writeBlock(target, words, start, Math.min(start + BLOCK_WORDS, packedCount));
        }
        for (int i = packedCount; i < count; i++) {
            target.writeVarint(words[i] - getPrevious(words, i));
        }
    }

    static void readWords(ByteReader source, long[] words, int count) {
        int packedCount = count - count % QUAD_WORDS;
        Arrays.fill(words, 0, packedCount, 0);
        for (int start = 0; start < packedCount; start += BLOCK_WORDS) {
            readBlock(source, words, start, Math.min(start + BLOCK_WORDS, packedCount));
        }
        for (int i = packedCount; i < count; i++) {
            words[i] = getPrevious(words, i) + source.readVarint();
        }
    }

    private static void writeBlock(ByteWriter target, long[] words, int start, int end) {
        int width = chooseWidth(words, start, end);
        target.writeByte(width);
        int outlierQuads = 0;
        for (int shift = 0; shift < width; shift += PLANE_WIDTH) {
            outlierQuads = writePlane(target, words, start, end, width, shift);
        }
        for (; outlierQuads != 0; outlierQuads &= outlierQuads - 1) {
            int quadEnd = end - QUAD_WORDS * Integer.numberOfTrailingZeros(outlierQuads);
            for (int i = quadEnd - QUAD_WORDS; i < quadEnd; i++) {
                long excess = (words[i] - getPrevious(words, i) + getBias(width)) >> width;
                if (excess != 0) {
                    target.writeByte(i - start + 1);
                    target.writeVarint(excess);
                }
            }
        }
        target.writeByte(END_OF_OUTLIERS);
    }

    /** Returns the width that holds all but the largest of the sampled differences. */
    private static int chooseWidth(long[] words, int start, int end) {
        int largest = 0;
        int secondLargest = 0;
        for (int i = start + 1; i < end; i += SAMPLE_STRIDE) {
            int width = Long.SIZE - Long.numberOfLeadingZeros(ByteWriter.encodeZigzag(words[i] - words[i - 1]));
            secondLargest = Math.max(secondLargest, Math.min(largest, width));
            largest = Math.max(largest, width);
        }
        return Math.clamp((secondLargest + 1) & ~1, 2, MAX_WIDTH);
    }

    /** Returns a bit per quad, the lowest for the last quad, that is set if a code has bits above this plane. */
    private static int writePlane(ByteWriter target, long[] words, int start, int end, int width, int shift) {
        int planeWidth = Math.min(width - shift, PLANE_WIDTH);
        long mask = (1L << planeWidth) - 1;
        long bias = getBias(width);
        byte[] bytes = target.reserve((end - start) * planeWidth / Byte.SIZE + Long.BYTES);
        int index = target.getLength();
        long previous = getPrevious(words, start);
        int outlierQuads = 0;
        for (int i = start; i < end; i += QUAD_WORDS) {
            long quad = 0;
            long allBits = 0;
            for (int member = 0; member < QUAD_WORDS; member++) {
                long code = (words[i + member] - previous + bias) >>> shift;
                previous = words[i + member];
                quad = (quad << planeWidth) | (code & mask);
                allBits |= code;
            }
            ByteWriter.putLong(bytes, index, quad);
            index += planeWidth >>> 1;
            outlierQuads = (outlierQuads << 1) | (int) (-(allBits >>> planeWidth) >>> 63);
        }
        target.setLength(index);
        return outlierQuads;
    }

    private static void readBlock(ByteReader source, long[] words, int start, int end) {
        int width = source.readByte();
        for (int shift = 0; shift < width; shift += PLANE_WIDTH) {
            readPlane(source, words, start, end, Math.min(width - shift, PLANE_WIDTH), shift);
        }
        for (byte position = source.readByte(); position != END_OF_OUTLIERS; position = source.readByte()) {
            words[start + Byte.toUnsignedInt(position) - 1] |= source.readVarint() << width;
        }
        long word = getPrevious(words, start);
        for (int i = start; i < end; i++) {
            word += words[i] - getBias(width);
            words[i] = word;
        }
    }

    private static void readPlane(ByteReader source, long[] codes, int start, int end, int planeWidth, int shift) {
        ByteSlice plane = source.readBytes((end - start) * planeWidth / Byte.SIZE);
        byte[] bytes = plane.array();
        int index = plane.offset();
        if (index + plane.length() + Long.BYTES > bytes.length) {
            // A quad is loaded as a whole word, so the last ones need padding.
            bytes = Arrays.copyOfRange(bytes, index, index + plane.length() + Long.BYTES);
            index = 0;
        }
        long mask = (1L << planeWidth) - 1;
        for (int i = start; i < end; i += QUAD_WORDS) {
            long quad = ByteReader.getLong(bytes, index);
            index += planeWidth >>> 1;
            for (int member = QUAD_WORDS - 1; member >= 0; member--) {
                codes[i + member] |= (quad & mask) << shift;
                quad >>>= planeWidth;
            }
        }
    }

    private static long getBias(int width) {
        return 1L << (width - 1);
    }

    private static long getPrevious(long[] words, int index) {
        return index == 0 ? 0 : words[index - 1];
    }
}

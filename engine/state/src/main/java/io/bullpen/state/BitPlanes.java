package io.bullpen.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;

/**
 * Codes <em>lines</em> of 64 signed bytes, most of which are small. Plane k of a line has bit k of each zigzag-coded byte. The low
 * planes are stored whole, and the high ones only for the <em>outliers</em>, which are the bytes that have a bit in them.
 *
 * <pre>
 * headers: | for each line: count of all planes: 4 bits | of the low ones: 4 bits | if they differ: a bit per byte of the mask that is not 0 |
 * planes:  | for each line: low planes | those bytes of the mask of the outliers | each high plane: a bit per outlier | padding to a byte |
 * </pre>
 */
final class BitPlanes {
    static final int LINE_BYTES = 64;
    static final int LINE_WORDS = LINE_BYTES / Long.BYTES;

    /** These lines stay in the first cache. */
    static final int MAX_LINE_COUNT = 256;

    /** Exceeds the size of a line with its mask. A writer or reader may touch this many bytes beyond the last line. */
    static final int PADDING_BYTES = LINE_BYTES + 2 * Long.BYTES;

    private static final int COUNT_BITS = 4;
    private static final int COUNT_MASK = (1 << COUNT_BITS) - 1;

    /** Word i of line n is {@code words[i][n]}. */
    final long[][] words = new long[LINE_WORDS][MAX_LINE_COUNT];

    private final long[] masks = new long[Byte.SIZE + 1];

    /** Appends the first {@code lineCount} lines of {@link #words}, none of which has only zeros, and overwrites them. */
    void writeLines(int lineCount, ByteWriter headers, ByteWriter planes) {
        for (long[] lineWords : words) {
            for (int line = 0; line < lineCount; line++) {
                lineWords[line] = WordBytes.encodeZigzag(lineWords[line]);
            }
        }
        WordBytes.transposeBits(words, lineCount);
        byte[] bytes = planes.reserve((lineCount + 1) * PADDING_BYTES);
        int end = planes.getLength();
        for (int line = 0; line < lineCount; line++) {
            end = writeLine(line, headers, bytes, end);
        }
        planes.setLength(end);
    }

    /** Reads {@code lineCount} lines into {@link #words}. */
    void readLines(int lineCount, ByteReader headers, ByteReader planes) {
        ByteSlice remaining = planes.readBytes(0);
        int end = remaining.offset();
        for (int line = 0; line < lineCount; line++) {
            end = readLine(line, headers, remaining.array(), end);
        }
        var _ = planes.readBytes(end - remaining.offset());
        WordBytes.transposeBits(words, lineCount);
        for (long[] lineWords : words) {
            for (int line = 0; line < lineCount; line++) {
                lineWords[line] = WordBytes.decodeZigzag(lineWords[line]);
            }
        }
    }

    private int writeLine(int line, ByteWriter headers, byte[] bytes, int start) {
        int planeCount = 0;
        int bestChoice = Integer.MAX_VALUE;
        long mask = 0;
        for (int plane = Byte.SIZE - 1; plane >= 0; plane--) {
            long bits = words[plane][line];
            ByteWriter.putLong(bytes, start + plane * Long.BYTES, bits);
            mask |= bits;
            masks[plane] = mask;
            planeCount += (int) ((mask | -mask) >>> 63);
            // So far, planeCount has the planes from this one on.
            int count = Long.bitCount(mask);
            int bitCount = plane * Long.SIZE + Math.min(Long.SIZE, count * 6) + planeCount * count;
            bestChoice = Math.min(bestChoice, bitCount << COUNT_BITS | plane);
        }
        int lowCount = Math.min(bestChoice, (planeCount * Long.SIZE) << COUNT_BITS | planeCount) & COUNT_MASK;
        int end = start + lowCount * Long.BYTES;
        headers.writeByte(planeCount << COUNT_BITS | lowCount);
        if (lowCount == planeCount) {
            return end;
        }

        // More than 56 outliers would cost more than whole planes, so those of a plane fit a word at any bit of a byte.
        long outliers = masks[lowCount];
        long usedBytes =
                ((outliers | ((outliers | WordBytes.HIGH_BITS) - WordBytes.LOW_BITS)) & WordBytes.HIGH_BITS) >>> 7;
        headers.writeByte((int) Long.compress(usedBytes, WordBytes.LOW_BITS));
        ByteWriter.putLong(bytes, end, Long.compress(outliers, usedBytes * 0xff));
        end += Long.bitCount(usedBytes);
        int outlierCount = Long.bitCount(outliers);
        long pendingBits = 0;
        int pendingCount = 0;
        for (int plane = lowCount; plane < planeCount; plane++) {
            pendingBits |= Long.compress(words[plane][line], outliers) << pendingCount;
            ByteWriter.putLong(bytes, end, pendingBits);
            pendingCount += outlierCount;
            end += pendingCount >> 3;
            pendingBits >>>= pendingCount & -Byte.SIZE;
            pendingCount &= Byte.SIZE - 1;
        }
        return end + ((pendingCount + Byte.SIZE - 1) >> 3);
    }

    private int readLine(int line, ByteReader headers, byte[] bytes, int start) {
        int header = Byte.toUnsignedInt(headers.readByte());
        int planeCount = header >> COUNT_BITS;
        int lowCount = header & COUNT_MASK;
        for (int plane = 0; plane < Byte.SIZE; plane++) {
            words[plane][line] = ByteReader.getLong(bytes, start + plane * Long.BYTES) & ((plane - lowCount) >> 31);
        }
        int end = start + lowCount * Long.BYTES;
        if (lowCount == planeCount) {
            return end;
        }

        long usedBytes = Long.expand(Byte.toUnsignedInt(headers.readByte()), WordBytes.LOW_BITS);
        long outliers = Long.expand(ByteReader.getLong(bytes, end), usedBytes * 0xff);
        end += Long.bitCount(usedBytes);
        int outlierCount = Long.bitCount(outliers);
        int bitOffset = 0;
        for (int plane = lowCount; plane < planeCount; plane++, bitOffset += outlierCount) {
            long bits = ByteReader.getLong(bytes, end + (bitOffset >> 3)) >>> (bitOffset & (Byte.SIZE - 1));
            words[plane][line] = Long.expand(bits, outliers);
        }
        return end + ((bitOffset + Byte.SIZE - 1) >> 3);
    }
}

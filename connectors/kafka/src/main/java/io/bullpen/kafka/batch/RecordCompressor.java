package io.bullpen.kafka.batch;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.ByteReader;
import java.util.Arrays;
/**
 * Compresses framed records into an LZ4 block without searching for matches. Two results of one query that have the same
 * length mostly have their fields at the same offsets, so a record is compared only with the last one of its length. A
 * block consists of sequences, of which the last has only literals:
 *
 * <pre>
 * | token: literal count and extra match bytes, 4 bits each | rest of the count | literals |
 * | distance: int16 | rest of the extra match bytes |
 * </pre>
 */
final class RecordCompressor {
    /** Both arrays must extend this far beyond the block and its largest compressed size. */
    static final int PADDING_BYTES = 64;

    private static final int MIN_MATCH_BYTES = 4;

    /** LZ4 allows no match to start this close to the end of a block. */
    private static final int FINAL_LITERAL_BYTES = 12;

    /** A count from this value on continues after the token. */
    private static final int MAX_TOKEN_COUNT = 15;

    private static final int MAX_COUNT_BYTE = 255;
    private static final int SHAPE_COUNT = 1024;
    private static final int MAX_SEGMENT_COUNT = BatchPayload.BLOCK_BYTES / RecordFramer.MIN_RECORD_BYTES;
    private static final long LOW_SEVEN_BITS = 0x7F7F7F7F7F7F7F7FL;

    /** Moves the top bit of each byte into the highest byte. */
    private static final long BIT_GATHERING_FACTOR = 0x0002040810204081L;

    /** The start of the last record with each hash of its lengths, or 0. */
    private final int[] startsByShape = new int[SHAPE_COUNT];

    /** A <em>segment</em> is up to 64 bytes of a record. Each element has its start, and in the low half the distance. */
    private final int[] segments = new int[MAX_SEGMENT_COUNT];

    /** At first a bit for each byte of a segment, and then for each at which four equal bytes start. */
    private final long[] masks = new long[MAX_SEGMENT_COUNT];

    /** Compresses the whole records in the first {@code length} bytes of {@code source}, and returns the block's length. */
    int compressBlock(byte[] source, int length, byte[] target, int targetStart) {
        int segmentCount = listSegments(source, length - FINAL_LITERAL_BYTES);
        compareSegments(source, segmentCount);
        return putSequences(source, length, segmentCount, target, targetStart) - targetStart;
    }

    /** Stops at a record whose length takes more than two bytes. */
    private int listSegments(byte[] source, int limit) {
        Arrays.fill(startsByShape, 0);
        int count = 0;
        for (int start = 0; ; ) {
            int recordBytes = 1 + (source[start] >> 1);
            int shape = recordBytes;
            if (source[start] < 0) {
                if (source[start + 1] < 0) {
                    return count;
                }
                recordBytes = 2 + (((source[start] & 0x7F) >> 1) | (source[start + 1] << 6));
                shape = (recordBytes + 67 * readKeyLengthByte(source, start + 4)) & (SHAPE_COUNT - 1);
            }
            if (start + recordBytes > limit) {
                return count;
            }
            if (startsByShape[shape] > 0) {
                // With the previous record's header count, the bytes before the offset delta are enough for a match.
                count = addSegments(count, start - 1, recordBytes, start - startsByShape[shape]);
            }
            startsByShape[shape] = start;
            start += recordBytes;
        }
    }

    private static int readKeyLengthByte(byte[] source, int offsetDeltaStart) {
        return source[offsetDeltaStart + ByteReader.getVarintLength(ByteReader.getLong(source, offsetDeltaStart))];
    }

    private int addSegments(int firstIndex, int start, int byteCount, int distance) {
        int index = firstIndex;
        int segment = (start << Short.SIZE) | distance;
        int remainingBytes = byteCount;
        for (; remainingBytes > Long.SIZE; remainingBytes -= Long.SIZE) {
            segments[index] = segment;
            masks[index++] = -1;
            segment += Long.SIZE << Short.SIZE;
        }
        segments[index] = segment;
        masks[index] = -1L >>> (Long.SIZE - remainingBytes);
        return index + 1;
    }

    /** A loop over so few words would cost more than the comparisons. */
    private void compareSegments(byte[] source, int count) {
        for (int index = 0; index < count; index++) {
            int start = segments[index] >>> Short.SIZE;
            int earlier = start - (segments[index] & 0xFFFF);
            long unequalBytes = compareWords(source, start, earlier, 32) | compareWords(source, start, earlier, 0)
                    | compareWords(source, start, earlier, 8) | compareWords(source, start, earlier, 16)
                    | compareWords(source, start, earlier, 24);
            if (masks[index] >>> 40 != 0) {
                unequalBytes |= compareWords(source, start, earlier, 56) | compareWords(source, start, earlier, 40)
                        | compareWords(source, start, earlier, 48);
            }
            long equalBytes = masks[index] & ~unequalBytes;
            long equalPairs = equalBytes & (equalBytes >>> 1);
            masks[index] = equalPairs & (equalPairs >>> 2);
        }
    }

    /** Returns a bit from {@code offset} on for each unequal byte. */
    private static long compareWords(byte[] source, int left, int right, int offset) {
        long difference = ByteReader.getLong(source, left + offset) ^ ByteReader.getLong(source, right + offset);
        long topBits = (((difference & LOW_SEVEN_BITS) + LOW_SEVEN_BITS) | difference) & ~LOW_SEVEN_BITS;
        return ((topBits * BIT_GATHERING_FACTOR) >>> (Long.SIZE - Byte.SIZE)) << offset;
    }

    private int putSequences(byte[] source, int length, int segmentCount, byte[] target, int targetStart) {
        int next = targetStart;
        int literalStart = 0;
        for (int index = 0; index < segmentCount; index++) {
            int segment = segments[index];
            for (long mask = masks[index]; mask != 0; ) {
                int firstBit = Long.numberOfTrailingZeros(mask);
                long carried = mask + Long.lowestOneBit(mask);
                int extraBytes = Long.numberOfTrailingZeros(carried) - firstBit - 1;
                int literalCount = (segment >>> Short.SIZE) + firstBit - literalStart;
                next = literalCount < MAX_TOKEN_COUNT
                        ? putFewLiterals(source, literalStart, literalCount, extraBytes, target, next)
                        : putLiterals(source, literalStart, literalCount, extraBytes, target, next);
                // The third byte counts only if the token cannot hold extraBytes, which is below 64.
                ByteWriter.putInt(target, next, (segment & 0xFFFF) | ((extraBytes - MAX_TOKEN_COUNT) << Short.SIZE));
                next += Short.BYTES + 1 + ((extraBytes - MAX_TOKEN_COUNT) >> 31);
                literalStart += literalCount + MIN_MATCH_BYTES + extraBytes;
                mask &= carried;
            }
        }
        return putLiterals(source, literalStart, length - literalStart, 0, target, next);
    }

    private static int putFewLiterals(byte[] source, int start, int count, int extraBytes, byte[] target, int index) {
        target[index] = toToken(count, extraBytes);
        ByteWriter.putLong(target, index + 1, ByteReader.getLong(source, start));
        ByteWriter.putLong(target, index + 1 + Long.BYTES, ByteReader.getLong(source, start + Long.BYTES));
        return index + 1 + count;
    }

    /** Writes a token and its literals, and returns the index after them. */
    private static int putLiterals(byte[] source, int start, int count, int extraBytes, byte[] target, int index) {
        int next = index;
        target[next++] = toToken(Math.min(count, MAX_TOKEN_COUNT), extraBytes);
        for (int rest = count - MAX_TOKEN_COUNT; rest >= 0; rest -= MAX_COUNT_BYTE) {
            target[next++] = (byte) Math.min(rest, MAX_COUNT_BYTE);
        }
        return ByteWriter.copyPadded(source, start, target, next, count);
    }

    private static byte toToken(int literalCount, int extraBytes) {
        return (byte) ((literalCount << 4) | Math.min(extraBytes, MAX_TOKEN_COUNT));
    }
}

package io.bullpen.kafka.batch;

import io.bullpen.data.ByteReader;
import java.util.Arrays;

/**
 * Finds the bytes that each record of a block repeats from the preceding record. Two bodies are aligned at their ends,
 * because keys, which come first, vary in length.
 */
final class AdjacentMatchFinder {
    /** Each byte of such a body has a bit in a word, and the length of the framed record takes one byte. */
    static final int MAX_BODY_BYTES = 56;

    /**
     * This many records at each end of a block have no match. LZ4 requires the last match to start 12 bytes before the
     * end, and the match of a preamble reaches into the last record but one.
     */
    private static final int LITERAL_RECORDS = 2;

    private static final long LOW_SEVEN_BITS = 0x7F7F7F7F7F7F7F7FL;

    /** Moves the top bit of each byte into the highest byte. */
    private static final long BIT_GATHERING_FACTOR = 0x0002040810204081L;

    private AdjacentMatchFinder() {}

    /**
     * Sets bit i of a record's mask if the four bytes from index i of its body match. Bit 0 also implies that the two
     * bodies have the same length.
     */
    static void findMatches(RecordBlock block, long[] masks) {
        byte[] source = block.array;
        int[] starts = block.starts;
        int first = LITERAL_RECORDS;
        int end = block.recordCount - LITERAL_RECORDS;
        // Comparisons read beyond both bodies, so records at the ends of the array are excluded.
        while (first < end && starts[first] < MAX_BODY_BYTES) {
            first++;
        }
        while (first < end && starts[end] > source.length - MAX_BODY_BYTES) {
            end--;
        }
        Arrays.fill(masks, 0, block.recordCount, 0);
        for (int record = first; record < end; record++) {
            int bodyStart = starts[record] + Integer.BYTES;
            int bodyBytes = starts[record + 1] - bodyStart;
            int lengthDifference = Math.abs(starts[record] - starts[record - 1] - Integer.BYTES - bodyBytes);
            long equalBytes =
                    compareBodies(source, bodyStart, starts[record] - bodyBytes, bodyBytes) & (-1L << lengthDifference);
            long equalPairs = equalBytes & (equalBytes >>> 1);
            masks[record] = equalPairs & (equalPairs >>> 2);
        }
    }

    /** Returns a bit for each equal byte. A loop over so few words would cost more than the comparisons. */
    private static long compareBodies(byte[] source, int left, int right, int byteCount) {
        long equalBytes = compareWords(source, left, right, 0)
                | compareWords(source, left, right, 8)
                | compareWords(source, left, right, 16)
                | compareWords(source, left, right, 24);
        if (byteCount > 32) {
            equalBytes |= compareWords(source, left, right, 32)
                    | compareWords(source, left, right, 40)
                    | compareWords(source, left, right, 48);
        }
        return equalBytes & ((1L << byteCount) - 1);
    }

    private static long compareWords(byte[] source, int left, int right, int offset) {
        long difference = ByteReader.getLong(source, left + offset) ^ ByteReader.getLong(source, right + offset);
        long zeroBytes = ~(((difference & LOW_SEVEN_BITS) + LOW_SEVEN_BITS) | difference | LOW_SEVEN_BITS);
        return ((zeroBytes * BIT_GATHERING_FACTOR) >>> (Long.SIZE - Byte.SIZE)) << offset;
    }
}

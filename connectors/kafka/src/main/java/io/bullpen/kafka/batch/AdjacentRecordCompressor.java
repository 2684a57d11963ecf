package io.bullpen.kafka.batch;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;

/**
 * Frames and compresses short records in one pass, into an LZ4 block whose matches all refer to the preceding record.
 * Results leave an operator grouped by key and ordered by time, so that record has nearly all that a search of the
 * whole block would find. A block consists of sequences:
 *
 * <pre>
 * | token: literal count and extra match bytes, 4 bits each | rest of the count | literals |
 * | distance: int16 | rest of the extra match bytes |
 * </pre>
 *
 * Between records, one sequence is <em>open</em>: its literals are written, and its token is not.
 */
final class AdjacentRecordCompressor {
    /** The bytes beyond the end of a block that may be overwritten. */
    static final int OVERRUN_BYTES = 2 * Long.BYTES;

    private static final int MIN_MATCH_BYTES = 4;

    /** A count from this value on continues after the token. */
    private static final int MAX_TOKEN_COUNT = 15;

    private static final int MAX_COUNT_BYTE = 255;

    /** So many consecutive offset deltas differ only in their first byte. */
    private static final int DELTA_GROUP_SIZE = 64;

    /** The length, the attributes, the timestamp delta and the header count. */
    private static final int FIXED_FRAMING_BYTES = 4;

    private final long[] masks = new long[RecordBlock.MAX_RECORDS];
    private int tokenIndex;
    private int literalEnd;

    static boolean canCompress(RecordBlock block) {
        return block.maxBodyBytes <= AdjacentMatchFinder.MAX_BODY_BYTES;
    }

    /** Writes the LZ4 block at {@code start}, and returns its length. */
    int compressBlock(RecordBlock block, byte[] target, int start) {
        AdjacentMatchFinder.findMatches(block, masks);
        openSequence(start);
        int record = 0;
        while (record < block.recordCount) {
            writeRecord(block, record, target);
            record = writeSimilarRecords(block, record + 1, target);
        }
        return writeToken(target, 0) - start;
    }

    private void writeRecord(RecordBlock block, int record, byte[] target) {
        int bodyStart = block.starts[record] + Integer.BYTES;
        int bodyBytes = block.starts[record + 1] - bodyStart;
        int offsetDelta = block.firstOffsetDelta + record;
        int distance = FIXED_FRAMING_BYTES + RecordBlock.getOffsetDeltaBytes(offsetDelta) + bodyBytes;
        literalEnd = RecordBlock.putPreamble(target, literalEnd, bodyBytes, offsetDelta);
        int matchEnd = 0;
        for (long mask = masks[record]; mask != 0; mask &= -1L << matchEnd) {
            int matchStart = Long.numberOfTrailingZeros(mask);
            writeLiterals(block.array, bodyStart + matchEnd, matchStart - matchEnd, target);
            matchEnd = findMatchEnd(mask);
            writeMatch(target, matchEnd - matchStart - MIN_MATCH_BYTES, distance);
        }
        writeLiterals(block.array, bodyStart + matchEnd, bodyBytes - matchEnd, target);
        target[literalEnd++] = 0;
    }

    /**
     * Writes the records from {@code first} on that repeat a prefix and one further part of their predecessor, and
     * returns the index of the next record. Each becomes three sequences, without a branch:
     *
     * <pre>
     * match:   previous header count, length, attributes, timestamp delta
     * literal: first byte of the offset delta       match: its other bytes, and the prefix
     * literal: the gap                              match: the further part
     * literal: the tail and the header count, which remain open
     * </pre>
     */
    private int writeSimilarRecords(RecordBlock block, int first, byte[] target) {
        byte[] source = block.array;
        int bodyStart = block.starts[first] + Integer.BYTES;
        int bodyBytes = block.starts[first] - block.starts[first - 1] - Integer.BYTES;
        int offsetDelta = block.firstOffsetDelta + first;
        int deltaBytes = RecordBlock.getOffsetDeltaBytes(offsetDelta);
        int distance = FIXED_FRAMING_BYTES + deltaBytes + bodyBytes;
        long firstDeltaByte = (2L * (offsetDelta % DELTA_GROUP_SIZE)) | (deltaBytes > 1 ? 0x80 : 0);
        // The bytes: distance (2), a token with one literal, that literal, distance (2), the next token.
        long template = distance | (0x10 << 16) | (firstDeltaByte << 24) | ((long) distance << 32);
        int end = Math.min(block.recordCount, first + Math.floorMod(-offsetDelta, DELTA_GROUP_SIZE));
        int token = tokenIndex;
        int openBytes = literalEnd - token - 2;
        int record = first;
        for (; record < end; record++) {
            long mask = masks[record];
            long laterMatches = mask & (mask + 1);
            int prefixBytes = Long.numberOfTrailingZeros(~mask) + MIN_MATCH_BYTES - 1;
            int matchStart = Long.numberOfTrailingZeros(laterMatches);
            int matchEnd = findMatchEnd(laterMatches);
            int gapBytes = matchStart - prefixBytes;
            int tailBytes = bodyBytes - matchEnd;
            int extraPrefixBytes = deltaBytes - 1 + prefixBytes - MIN_MATCH_BYTES;
            int extraMatchBytes = matchEnd - matchStart - MIN_MATCH_BYTES;
            int tokenCounts = (openBytes + 1) | (extraPrefixBytes + 1) | (extraMatchBytes + 1) | tailBytes;
            if ((mask & 1) == 0 || gapBytes > Long.BYTES || (tokenCounts & ~MAX_TOKEN_COUNT) != 0) {
                break;
            }
            target[token] = (byte) (openBytes << 4);
            int index = token + 1 + openBytes;
            long gapToken = ((long) gapBytes << 4) | extraMatchBytes;
            ByteWriter.putLong(target, index, template | (extraPrefixBytes << 16) | (gapToken << 48));
            ByteWriter.putLong(target, index + 7, ByteReader.getLong(source, bodyStart + prefixBytes));
            token = index + 7 + gapBytes + Short.BYTES;
            ByteWriter.putInt(target, token - Short.BYTES, distance);
            ByteWriter.putLong(target, token + 1, ByteReader.getLong(source, bodyStart + matchEnd));
            ByteWriter.putLong(target, token + 9, ByteReader.getLong(source, bodyStart + matchEnd + 8));
            openBytes = tailBytes;
            bodyStart += Integer.BYTES + bodyBytes;
            template += 2 << 24;
        }
        tokenIndex = token;
        literalEnd = token + 1 + openBytes;
        target[literalEnd++] = 0;
        return record;
    }

    /** Returns the index in the body after the first match of {@code mask}, or more than 64 if it has none. */
    private static int findMatchEnd(long mask) {
        return Long.numberOfTrailingZeros(mask + Long.lowestOneBit(mask)) + MIN_MATCH_BYTES - 1;
    }

    private void openSequence(int index) {
        tokenIndex = index;
        literalEnd = index + 1;
    }

    private void writeLiterals(byte[] source, int start, int byteCount, byte[] target) {
        System.arraycopy(source, start, target, literalEnd, byteCount);
        literalEnd += byteCount;
    }

    /** A match is shorter than a record, so the rest of its length takes at most one byte. */
    private void writeMatch(byte[] target, int extraMatchBytes, int distance) {
        int index = writeToken(target, Math.min(extraMatchBytes, MAX_TOKEN_COUNT));
        ByteWriter.putInt(target, index, distance | ((extraMatchBytes - MAX_TOKEN_COUNT) << Short.SIZE));
        openSequence(index + Short.BYTES + (extraMatchBytes < MAX_TOKEN_COUNT ? 0 : 1));
    }

    /** Writes the counts of the open sequence, which may move its literals, and returns the index after those. */
    private int writeToken(byte[] target, int extraMatchBytes) {
        int index = tokenIndex + 1;
        int literalCount = literalEnd - index;
        target[tokenIndex] = (byte) ((Math.min(literalCount, MAX_TOKEN_COUNT) << 4) | extraMatchBytes);
        if (literalCount >= MAX_TOKEN_COUNT) {
            int rest = literalCount - MAX_TOKEN_COUNT;
            System.arraycopy(target, index, target, index + rest / MAX_COUNT_BYTE + 1, literalCount);
            for (; rest >= MAX_COUNT_BYTE; rest -= MAX_COUNT_BYTE) {
                target[index++] = (byte) MAX_COUNT_BYTE;
            }
            target[index++] = (byte) rest;
        }
        return index + literalCount;
    }
}

package io.bullpen.data.lz4;

import io.bullpen.data.ByteLines;
import io.bullpen.data.ByteWriter;
import java.util.stream.IntStream;

/**
 * Writes the matches of a {@link MatchFinder} as an LZ4 block. Its last sequence ends after the literals.
 *
 * <pre>
 * sequence: | literal count: 4 bits | match length - 4: 4 bits | rest of the count | literals | distance: 2 | rest of the length |
 * </pre>
 */
final class SequenceWriter {
    private static final int MAX_NIBBLE = 15;
    private static final int MAX_EXTENSION_BYTE = 255;
    private static final int MIN_MATCH_LENGTH = 4;
    private static final int SIZE_SHIFT = 24;
    private static final int TABLE_MASK = ByteLines.LINE_BYTES - 1;

    /** By literal count: the token's high half, the rest of the count, and in the top byte the size of both. */
    private static final int[] HEADS = IntStream.rangeClosed(0, TABLE_MASK)
            .map(count -> count < MAX_NIBBLE
                    ? (count << 4) | (1 << SIZE_SHIFT)
                    : (MAX_NIBBLE << 4) | ((count - MAX_NIBBLE) << Byte.SIZE) | (2 << SIZE_SHIFT))
            .toArray();

    /** By match length: the token's low half, the rest of the length in the third byte, and the size of what follows the literals. */
    private static final int[] TAILS = IntStream.rangeClosed(0, TABLE_MASK)
            .map(length -> Math.max(0, length - MIN_MATCH_LENGTH))
            .map(excess -> excess < MAX_NIBBLE
                    ? excess | (2 << SIZE_SHIFT)
                    : MAX_NIBBLE | ((excess - MAX_NIBBLE) << Short.SIZE) | (3 << SIZE_SHIFT))
            .toArray();

    private int targetIndex;
    private int literalStart;

    /**
     * Writes the block from {@code firstIndex} on, and returns the index after it. It changes {@code matches}, and up to a line of
     * bytes after the block.
     */
    int writeBlock(RecordBlock block, MatchFinder matches, int segmentCount, byte[] target, int firstIndex) {
        byte[] source = block.getBytes();
        targetIndex = firstIndex;
        literalStart = 0;
        int segment = writeShortSequences(source, matches.masks, matches.locations, 0, segmentCount, target);
        while (segment < segmentCount) {
            writeLongSequence(source, matches, segment, target);
            segment += matches.masks[segment] == 0 ? 1 : 0;
            segment = writeShortSequences(source, matches.masks, matches.locations, segment, segmentCount, target);
        }
        writeLiterals(source, block.getLength() - literalStart, 0, target);
        return targetIndex;
    }

    /** Returns at the first segment that follows a line of literals, because a call in this loop would spill its registers. */
    private int writeShortSequences(
            byte[] source, long[] masks, int[] locations, int firstSegment, int segmentCount, byte[] target) {
        int index = targetIndex;
        int start = literalStart;
        int segment = firstSegment;
        for (; segment < segmentCount; segment++) {
            long mask = masks[segment];
            int segmentStart = locations[segment] >>> Short.SIZE;
            int distance = locations[segment] & 0xFFFF;
            if (segmentStart + Long.numberOfTrailingZeros(mask) - start > TABLE_MASK) {
                break;
            }
            do {
                int matchStart = Long.numberOfTrailingZeros(mask);
                long carried = mask + Long.lowestOneBit(mask);
                int matchEnd = Long.numberOfTrailingZeros(carried);
                mask &= carried;
                int literalCount = segmentStart + matchStart - start;
                int head = HEADS[literalCount & TABLE_MASK];
                int tail = TAILS[(matchEnd - matchStart) & TABLE_MASK];
                ByteWriter.putInt(target, index, head | (tail & MAX_NIBBLE));
                index += head >>> SIZE_SHIFT;
                ByteLines.copyLine(source, start, target, index);
                index = putTail(target, index + literalCount, distance, tail);
                start = segmentStart + matchEnd;
            } while (mask != 0);
        }
        targetIndex = index;
        literalStart = start;
        return segment;
    }

    /** Writes the first match of {@code segment}, and removes it from the mask. */
    private void writeLongSequence(byte[] source, MatchFinder matches, int segment, byte[] target) {
        long mask = matches.masks[segment];
        int segmentStart = matches.locations[segment] >>> Short.SIZE;
        int matchStart = Long.numberOfTrailingZeros(mask);
        int matchLength = Long.numberOfTrailingZeros(~(mask >>> matchStart));
        matches.masks[segment] = mask & (-1L << (matchStart + matchLength));
        writeLiterals(source, segmentStart + matchStart - literalStart, TAILS[matchLength] & MAX_NIBBLE, target);
        targetIndex = putTail(target, targetIndex, matches.locations[segment] & 0xFFFF, TAILS[matchLength]);
        literalStart = segmentStart + matchStart + matchLength;
    }

    private void writeLiterals(byte[] source, int count, int matchNibble, byte[] target) {
        target[targetIndex++] = (byte) ((Math.min(count, MAX_NIBBLE) << 4) | matchNibble);
        for (int rest = count - MAX_NIBBLE; rest >= 0; rest -= MAX_EXTENSION_BYTE) {
            target[targetIndex++] = (byte) Math.min(rest, MAX_EXTENSION_BYTE);
        }
        System.arraycopy(source, literalStart, target, targetIndex, count);
        targetIndex += count;
    }

    private static int putTail(byte[] target, int index, int distance, int tail) {
        ByteWriter.putInt(target, index, distance | (tail & 0xFF0000));
        return index + (tail >>> SIZE_SHIFT);
    }
}

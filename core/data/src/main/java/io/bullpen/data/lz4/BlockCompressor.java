package io.bullpen.data.lz4;

import io.bullpen.data.ByteLines;
import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import net.jpountz.lz4.LZ4Factory;

/**
 * Writes blocks as an LZ4 frame holds them. One thread uses it at a time.
 *
 * <pre>
 * | length: int32, top bit set if not compressed | block |
 * </pre>
 */
public final class BlockCompressor {
    private static final int UNCOMPRESSED_FLAG = 1 << 31;

    /** A comparison skips the first and the last record of a block, and longer records rarely have their fields at equal offsets. */
    private static final int MIN_COMPARED_RECORD_COUNT = 32;

    private static final LZ4Factory LIBRARY = LZ4Factory.fastestInstance();

    private final MatchFinder matches = new MatchFinder();
    private final SequenceWriter sequences = new SequenceWriter();

    /** Appends {@code block} to {@code target}, unless it is empty. */
    public void compressBlock(RecordBlock block, CompressionPolicy policy, ByteWriter target) {
        int length = block.getLength();
        if (length == 0) {
            return;
        }
        byte[] bytes = target.reserve(
                Integer.BYTES + LIBRARY.fastCompressor().maxCompressedLength(length) + ByteLines.LINE_BYTES);
        int index = target.getLength() + Integer.BYTES;
        int compressedLength = block.getRecordCount() < MIN_COMPARED_RECORD_COUNT
                ? searchMatches(block, bytes, index)
                : compressRecords(block, policy, bytes, index);
        if (compressedLength < length) {
            target.writeInt(compressedLength);
            target.setLength(index + compressedLength);
        } else {
            target.writeInt(length | UNCOMPRESSED_FLAG);
            target.writeBytes(block.getBytes(), 0, length);
        }
    }

    /** Fills the first {@code length} bytes of {@code target} from the blocks that {@link #compressBlock} has written. */
    public static void decompressBlocks(ByteSlice blocks, byte[] target, int length) {
        ByteReader source = new ByteReader(blocks);
        int index = 0;
        while (source.getRemaining() > 0) {
            int header = source.readInt();
            ByteSlice block = source.readBytes(header & ~UNCOMPRESSED_FLAG);
            if (header < 0) {
                System.arraycopy(block.array(), block.offset(), target, index, block.length());
                index += block.length();
            } else {
                index += LIBRARY.safeDecompressor()
                        .decompress(block.array(), block.offset(), block.length(), target, index, length - index);
            }
        }
        if (index != length) {
            throw new IllegalArgumentException("the blocks hold %d bytes, expected %d".formatted(index, length));
        }
    }

    private int compressRecords(RecordBlock block, CompressionPolicy policy, byte[] target, int index) {
        int length = block.getLength();
        return switch (policy.chooseMethod(length)) {
            case SEARCH -> searchMatches(block, target, index);
            case COMPARE -> compareRecords(block, target, index);
            case BOTH -> {
                int comparedLength = compareRecords(block, target, index);
                int searchedLength = searchMatches(block, target, index);
                policy.addSample(length, comparedLength - searchedLength);
                yield searchedLength;
            }
        };
    }

    private int compareRecords(RecordBlock block, byte[] target, int index) {
        return sequences.writeBlock(block, matches, matches.findMatches(block), target, index) - index;
    }

    private static int searchMatches(RecordBlock block, byte[] target, int index) {
        return LIBRARY.fastCompressor().compress(block.getBytes(), 0, block.getLength(), target, index);
    }
}

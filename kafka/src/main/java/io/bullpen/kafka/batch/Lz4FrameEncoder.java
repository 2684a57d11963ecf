package io.bullpen.kafka.batch;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import java.util.HexFormat;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;

/**
 * Writes LZ4 frames into a reused buffer; the library's streams allocate 128 KB for each frame.
 *
 * <pre>
 * | header: 7 | (block length: int32, top bit set if not compressed | block)* | 0: int32 |
 * </pre>
 */
final class Lz4FrameEncoder {
    /** The magic number, independent blocks without checksums, 64 KB per block, and the checksum of those flags. */
    private static final byte[] HEADER = HexFormat.of().parseHex("04224d18604082");

    private static final int BLOCK_BYTES = 64 << 10;
    private static final int UNCOMPRESSED_FLAG = 1 << 31;

    private final LZ4Compressor compressor = LZ4Factory.fastestInstance().fastCompressor();
    private final ByteWriter frame = new ByteWriter();

    /** Adds {@code content} to the open frame, and returns the length of that frame. */
    int appendContent(ByteSlice content) {
        if (frame.getLength() == 0) {
            frame.writeBytes(HEADER, 0, HEADER.length);
        }
        for (int start = 0; start < content.length(); start += BLOCK_BYTES) {
            writeBlock(content.array(), content.offset() + start, Math.min(BLOCK_BYTES, content.length() - start));
        }
        return frame.getLength();
    }

    /** Adds the last content, and returns a frame that is valid until the next call. */
    ByteSlice finishFrame(ByteSlice content) {
        appendContent(content);
        frame.writeInt(0);
        ByteSlice finished = frame.toSlice();
        frame.setLength(0);
        return finished;
    }

    private void writeBlock(byte[] source, int offset, int length) {
        byte[] target = frame.reserve(Integer.BYTES + compressor.maxCompressedLength(length));
        int compressedLength = compressor.compress(source, offset, length, target, frame.getLength() + Integer.BYTES);
        if (compressedLength < length) {
            frame.writeInt(compressedLength);
            frame.setLength(frame.getLength() + compressedLength);
        } else {
            frame.writeInt(length | UNCOMPRESSED_FLAG);
            frame.writeBytes(source, offset, length);
        }
    }
}

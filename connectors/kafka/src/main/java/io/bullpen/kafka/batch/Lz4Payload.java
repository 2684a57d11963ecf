package io.bullpen.kafka.batch;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import java.util.HexFormat;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;

/**
 * Writes each payload as an LZ4 frame, into a reused buffer; the library's streams allocate 128 KB for each frame.
 *
 * <pre>
 * | header: 7 | (block length: int32, top bit set if not compressed | block)* | 0: int32 |
 * </pre>
 */
final class Lz4Payload implements BatchPayload {
    /** The magic number, independent blocks without checksums, 64 KB per block, and the checksum of those flags. */
    private static final byte[] HEADER = HexFormat.of().parseHex("04224d18604082");

    private static final int UNCOMPRESSED_FLAG = 1 << 31;

    private final LZ4Compressor compressor = LZ4Factory.fastestInstance().fastCompressor();

    /** The records that follow the contents of {@link #frame}. */
    private final ByteWriter pending = new ByteWriter();

    private final ByteWriter frame = new ByteWriter();

    Lz4Payload() {
        frame.writeBytes(HEADER, 0, HEADER.length);
    }

    @Override
    public ByteWriter getFramedRecords() {
        return pending;
    }

    @Override
    public int getPendingBytes() {
        return pending.getLength();
    }

    @Override
    public void finishBlock() {
        for (int start = 0; start < pending.getLength(); start += BLOCK_BYTES) {
            int length = Math.min(BLOCK_BYTES, pending.getLength() - start);
            byte[] target = frame.reserve(Integer.BYTES + compressor.maxCompressedLength(length));
            int compressedLength =
                    compressor.compress(pending.getArray(), start, length, target, frame.getLength() + Integer.BYTES);
            if (compressedLength < length) {
                frame.writeInt(compressedLength);
                frame.setLength(frame.getLength() + compressedLength);
            } else {
                frame.writeInt(length | UNCOMPRESSED_FLAG);
                frame.writeBytes(pending.getArray(), start, length);
            }
        }
        pending.setLength(0);
    }

    @Override
    public int getLength() {
        return frame.getLength() + pending.getLength();
    }

    @Override
    public ByteSlice finishPayload() {
        finishBlock();
        frame.writeInt(0);
        ByteSlice payload = frame.toSlice();
        frame.setLength(HEADER.length);
        return payload;
    }
}

package io.bullpen.kafka.batch;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.lz4.BlockCompressor;
import io.bullpen.data.lz4.CompressionPolicy;
import io.bullpen.data.lz4.RecordBlock;
import io.bullpen.data.lz4.RecordsCompressor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.kafka.common.record.internal.CompressionType;

/**
 * Frames and compresses records a block at a time, and copies each block to its batch while that is in the cache. One thread uses it at a time. The payload of a compressed
 * batch is an LZ4 frame:
 *
 * <pre>
 * | header: 7 | blocks, as by {@link BlockCompressor} | 0: int32 |
 * </pre>
 */
final class BatchBuilder {
    /** The magic number, independent blocks without checksums, 64 KB per block, and the checksum of those flags. */
    private static final byte[] FRAME_HEADER = HexFormat.of().parseHex("04224d18604082");

    private static final byte[] FRAME_END = new byte[Integer.BYTES];

    /** The headers of the open block and of one more, and the end of the frame. */
    private static final int FINAL_BYTES = 3 * Integer.BYTES;

    private static final ByteBuffer EMPTY_BUFFER = ByteBuffer.allocate(0);

    private final RecordFramer framer = new RecordFramer();
    private final RecordBlock block = new RecordBlock();
    private final BlockCompressor compressor = new BlockCompressor();

    private final ByteWriter decompressed = new ByteWriter();
    private final ByteWriter compressed = new ByteWriter();
    private final CRC32C checksum = new CRC32C();

    /** Holds the current batch from {@link #batchStart} to its position, without the records in {@link #block}. */
    private ByteBuffer target = EMPTY_BUFFER;

    private int batchStart;

    /**
     * How the batches of one topic are built. Only a batch of one record exceeds a limit.
     *
     * @param maxPayloadBytes the limit after compression
     * @param maxFramedBytes the limit before it
     */
    record Format(CompressionType compression, CompressionPolicy policy, int maxPayloadBytes, int maxFramedBytes) {
        Format limitFramedBytes(int maxBytes) {
            return new Format(compression, policy, maxPayloadBytes, Math.min(maxBytes, maxFramedBytes));
        }
    }

    /** Returns as few batches as {@code format} allows with the records of {@code slices}, in the memory of {@code owner}. */
    List<OutgoingBatch> buildBatches(List<ByteSlice> slices, Format format, BatchSet owner) {
        List<OutgoingBatch> batches = new ArrayList<>();
        long remainingBytes =
                slices.stream().mapToLong(RecordsCompressor::getRecordBytes).sum();
        framer.beginBatch();
        for (ByteSlice stored : slices) {
            ByteSlice slice = RecordsCompressor.decompressRecords(stored, decompressed);
            int end = slice.offset() + slice.length();
            int index = slice.offset();
            while (index < end) {
                int requiredBytes = RecordFramer.getMaxFramedBytes(slice.array(), index);
                if (framer.getRecordCount() == 0) {
                    long framedBytes = RecordFramer.estimateFramedBytes(remainingBytes + slice.offset() - index);
                    beginBatch(
                            Math.max(requiredBytes, (int) Math.min(framedBytes, format.maxPayloadBytes)),
                            format,
                            owner);
                }
                int batchFreeBytes = Math.min(getFreeBytes(format), format.maxFramedBytes - framer.getByteCount());
                int blockFreeBytes = RecordBlock.MAX_BYTES - block.getLength();
                if (requiredBytes > batchFreeBytes && framer.getRecordCount() > 0) {
                    batches.add(finishBatch(framer.getRecordCount(), format, owner));
                } else if (requiredBytes > blockFreeBytes && block.getLength() > 0) {
                    finishBlock(format);
                } else {
                    int maxBytes = Math.max(requiredBytes, Math.min(batchFreeBytes, blockFreeBytes));
                    index = framer.frameRecords(slice.array(), index, end, block, maxBytes, () -> finishBlock(format));
                }
            }
            remainingBytes -= slice.length();
        }
        if (framer.getRecordCount() > 0) {
            batches.add(finishBatch(framer.getRecordCount(), format, owner));
        }
        return batches;
    }

    /** Returns a batch of one {@code record}, which has all of Kafka's framing. */
    OutgoingBatch buildBatch(ByteSlice record, Format format, BatchSet owner) {
        beginBatch(record.length(), format, owner);
        for (int copiedBytes = 0; copiedBytes < record.length(); finishBlock(format)) {
            copiedBytes +=
                    block.appendBytes(record.array(), record.offset() + copiedBytes, record.length() - copiedBytes);
        }
        return finishBatch(1, format, owner);
    }

    /** Starts a batch that has room for {@code framedBytes}, even if they do not compress. */
    private void beginBatch(int framedBytes, Format format, BatchSet owner) {
        int blockHeaderBytes = Integer.BYTES * (framedBytes / RecordBlock.MAX_BYTES);
        target = owner.borrowBuffer(
                OutgoingBatch.HEADER_BYTES + FRAME_HEADER.length + blockHeaderBytes + framedBytes + FINAL_BYTES);
        batchStart = target.position();
        target.position(batchStart + OutgoingBatch.HEADER_BYTES);
        block.clear();
        checksum.reset();
        if (format.compression == CompressionType.LZ4) {
            appendBytes(FRAME_HEADER, FRAME_HEADER.length);
        }
    }

    /** Counts the records that are not yet compressed in full, and the headers of all blocks that could follow. */
    private int getFreeBytes(Format format) {
        int payloadBytes = target.position() - batchStart - OutgoingBatch.HEADER_BYTES;
        int freeBytes = Math.min(target.remaining() - FINAL_BYTES, format.maxPayloadBytes - payloadBytes);
        return freeBytes - Integer.BYTES * (freeBytes / RecordBlock.MAX_BYTES) - block.getLength();
    }

    private void finishBlock(Format format) {
        if (format.compression == CompressionType.LZ4) {
            compressed.setLength(0);
            compressor.compressBlock(block, format.policy, compressed);
            appendBytes(compressed.getArray(), compressed.getLength());
        } else {
            appendBytes(block.getBytes(), block.getLength());
        }
        block.clear();
    }

    private void appendBytes(byte[] bytes, int length) {
        checksum.update(bytes, 0, length);
        target.put(bytes, 0, length);
    }

    private OutgoingBatch finishBatch(int recordCount, Format format, BatchSet owner) {
        finishBlock(format);
        if (format.compression == CompressionType.LZ4) {
            appendBytes(FRAME_END, FRAME_END.length);
        }
        ByteBuffer buffer = target.slice(batchStart, target.position() - batchStart);
        owner.returnBuffer(target);
        target = EMPTY_BUFFER;
        framer.beginBatch();
        return new OutgoingBatch(
                buffer, recordCount, format.compression, System.currentTimeMillis(), (int) checksum.getValue());
    }
}

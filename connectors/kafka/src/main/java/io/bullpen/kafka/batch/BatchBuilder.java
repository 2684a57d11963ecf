package io.bullpen.kafka.batch;

import io.bullpen.data.lz4.RecordsCompressor;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.lz4.BlockCompressor;
import io.bullpen.data.lz4.CompressionPolicy;
import io.bullpen.data.lz4.RecordBlock;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;

/**
 * Frames and compresses records a block at a time, in reused buffers. One thread uses it at a time. The payload of a compressed
 * batch is an LZ4 frame:
 *
 * <pre>
 * | header: 7 | blocks, as by {@link BlockCompressor} | 0: int32 |
 * </pre>
 */
final class BatchBuilder {
    /** The magic number, independent blocks without checksums, 64 KB per block, and the checksum of those flags. */
    private static final byte[] FRAME_HEADER = HexFormat.of().parseHex("04224d18604082");

    private final RecordFramer framer = new RecordFramer();
    private final RecordBlock block = new RecordBlock();
    private final BlockCompressor compressor = new BlockCompressor();

    private final ByteWriter decompressed = new ByteWriter();

    /** The records that precede those in {@link #block}. */
    private final ByteWriter payload = new ByteWriter();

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
        beginBatch(format);
        for (ByteSlice stored : slices) {
            ByteSlice slice = RecordsCompressor.decompressRecords(stored, decompressed);
            int end = slice.offset() + slice.length();
            int index = slice.offset();
            while (index < end) {
                int requiredBytes = RecordFramer.getMaxFramedBytes(slice.array(), index);
                int batchFreeBytes = Math.min(
                        format.maxPayloadBytes - payload.getLength() - block.getLength(),
                        format.maxFramedBytes - framer.getByteCount());
                int blockFreeBytes = RecordBlock.MAX_BYTES - block.getLength();
                if (requiredBytes > batchFreeBytes && framer.getRecordCount() > 0) {
                    batches.add(finishBatch(framer.getRecordCount(), format, owner));
                } else if (requiredBytes > blockFreeBytes && block.getLength() > 0) {
                    finishBlock(format);
                } else {
                    int maxBytes = Math.max(requiredBytes, Math.min(batchFreeBytes, blockFreeBytes));
                    index = framer.frameRecords(slice.array(), index, end, block, maxBytes);
                }
            }
        }
        if (framer.getRecordCount() > 0) {
            batches.add(finishBatch(framer.getRecordCount(), format, owner));
        }
        return batches;
    }

    /** Returns a batch of one {@code record}, which has all of Kafka's framing. */
    OutgoingBatch buildBatch(ByteSlice record, Format format, BatchSet owner) {
        beginBatch(format);
        System.arraycopy(record.array(), record.offset(), block.reserveBytes(record.length()), 0, record.length());
        block.setSize(1, record.length());
        return finishBatch(1, format, owner);
    }

    private void beginBatch(Format format) {
        framer.beginBatch();
        payload.setLength(0);
        if (format.compression == CompressionType.LZ4) {
            payload.writeBytes(FRAME_HEADER, 0, FRAME_HEADER.length);
        }
    }

    private void finishBlock(Format format) {
        if (format.compression == CompressionType.LZ4) {
            compressor.compressBlock(block, format.policy, payload);
        } else {
            payload.writeBytes(block.reserveBytes(0), 0, block.getLength());
        }
        block.clear();
    }

    private OutgoingBatch finishBatch(int recordCount, Format format, BatchSet owner) {
        finishBlock(format);
        if (format.compression == CompressionType.LZ4) {
            payload.writeInt(0);
        }
        ByteBuffer buffer = owner.allocateBuffer(DefaultRecordBatch.RECORD_BATCH_OVERHEAD + payload.getLength());
        buffer.put(DefaultRecordBatch.RECORD_BATCH_OVERHEAD, payload.getArray(), 0, payload.getLength());
        beginBatch(format);
        return new OutgoingBatch(buffer, recordCount, format.compression, System.currentTimeMillis());
    }
}

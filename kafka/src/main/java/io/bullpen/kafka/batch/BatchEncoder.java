package io.bullpen.kafka.batch;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RecordChunk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Turns {@link EncodedRecords} into record batches. One thread uses it at a time. A record is:
 *
 * <pre>
 * | length: varint | attributes: 0 | timestamp delta: 0 | offset delta: varint | key and value | header count: varint |
 * </pre>
 */
public final class BatchEncoder {
    /** Two uncompressed batches fit in a page. Only a batch of one record can be larger. */
    private static final int MAX_BATCH_BYTES = 500 << 10;

    /** Bounds the memory that a reader needs for a batch of very repetitive records. */
    private static final int MAX_COMPRESSION_RATIO = 3;

    /** The attributes, the timestamp delta and the header count. */
    private static final int FIXED_FIELD_BYTES = 3;

    private static final int MAX_RECORD_OVERHEAD_BYTES = FIXED_FIELD_BYTES + 2 * ByteWriter.MAX_VARINT_BYTES;

    private final PagePool pool;
    private final CompressionType compression;
    private final int maxCompressedBytes;
    private final @Nullable Lz4FrameEncoder compressor;
    private final ByteWriter records = new ByteWriter();
    private int recordCount;
    private int partCount;
    private int maxPartBytes = MAX_BATCH_BYTES;

    /**
     * {@code compression} is {@code NONE} or {@code LZ4}. A partition takes one batch per round of replication, so a
     * compressed batch is filled up to {@code maxCompressedBytes}, in parts of {@link #MAX_BATCH_BYTES}.
     */
    public BatchEncoder(PagePool pool, CompressionType compression, int maxCompressedBytes) {
        this.maxCompressedBytes = maxCompressedBytes;
        this.pool = pool;
        this.compression = compression;
        compressor = compression == CompressionType.LZ4 ? new Lz4FrameEncoder() : null;
    }

    /** Copies {@code chunks} into as few batches as the size limit allows. */
    public BatchSet encodeChunks(List<RecordChunk> chunks) {
        Map<LogPartition, List<ByteSlice>> slicesByPartition = new LinkedHashMap<>();
        for (RecordChunk chunk : chunks) {
            slicesByPartition
                    .computeIfAbsent(chunk.partition(), _ -> new ArrayList<>())
                    .add(chunk.records());
        }
        BatchSet batches = new BatchSet(pool);
        slicesByPartition.forEach((partition, slices) -> encodePartition(partition, slices, batches));
        return batches;
    }

    /** Returns for each partition one record with a null key, a null value and the given header. */
    public BatchSet encodeHeaderRecords(List<LogPartition> partitions, String headerName, ByteSlice headerValue) {
        ByteWriter record = new ByteWriter();
        record.writeByte(0); // attributes
        record.writeVarint(0); // timestamp delta
        record.writeVarint(0); // offset delta
        record.writeVarint(-1); // key length
        record.writeVarint(-1); // value length
        record.writeVarint(1); // header count
        record.writeString(headerName);
        record.writeSlice(headerValue);
        BatchSet batches = new BatchSet(pool);
        for (LogPartition partition : partitions) {
            records.writeSlice(record.toSlice());
            recordCount = 1;
            finishBatch(partition, batches);
        }
        return batches;
    }

    private void encodePartition(LogPartition partition, List<ByteSlice> slices, BatchSet batches) {
        for (ByteSlice slice : slices) {
            int end = slice.offset() + slice.length();
            int index = copyRecords(slice.array(), slice.offset(), end);
            while (index < end) {
                if (!tryCompressPart()) {
                    finishBatch(partition, batches);
                }
                index = copyRecords(slice.array(), index, end);
            }
        }
        if (recordCount > 0) {
            finishBatch(partition, batches);
        }
    }

    /** Compresses the buffered records, or returns false if the open batch can take no further part. */
    private boolean tryCompressPart() {
        if (compressor == null || ++partCount >= MAX_COMPRESSION_RATIO * maxCompressedBytes / MAX_BATCH_BYTES) {
            return false;
        }
        maxPartBytes = Math.min(MAX_BATCH_BYTES, maxCompressedBytes - compressor.appendContent(records.toSlice()));
        records.setLength(0);
        return true;
    }

    /** Adds records to the open batch until it is full, and returns the index of the first one that remains. */
    private int copyRecords(byte[] source, int start, int end) {
        byte[] target = records.getArray();
        int length = records.getLength();
        int offsetDelta = recordCount;
        int index = start;
        while (index < end) {
            int bodyLength = ByteReader.getInt(source, index);
            int maxLength = length + bodyLength + MAX_RECORD_OVERHEAD_BYTES;
            if (maxLength > maxPartBytes && offsetDelta > 0) {
                break;
            }
            if (maxLength > target.length) {
                target = records.reserve(maxLength - records.getLength());
            }
            length = ByteWriter.putVarint(
                    target, length, (long) FIXED_FIELD_BYTES + getVarintSize(offsetDelta) + bodyLength);
            target[length] = 0;
            target[length + 1] = 0;
            length = ByteWriter.putVarint(target, length + 2, offsetDelta++);
            System.arraycopy(source, index + Integer.BYTES, target, length, bodyLength);
            length += bodyLength;
            target[length++] = 0;
            index += Integer.BYTES + bodyLength;
        }
        records.setLength(length);
        recordCount = offsetDelta;
        return index;
    }

    /** A batch holds fewer than 2^20 records, so an offset delta takes at most three bytes. */
    private static int getVarintSize(int offsetDelta) {
        return offsetDelta < (1 << 6) ? 1 : offsetDelta < (1 << 13) ? 2 : 3;
    }

    private void finishBatch(LogPartition partition, BatchSet batches) {
        ByteSlice payload = compressor == null ? records.toSlice() : compressor.finishFrame(records.toSlice());
        ByteBuffer buffer = batches.allocateBuffer(DefaultRecordBatch.RECORD_BATCH_OVERHEAD + payload.length());
        buffer.put(DefaultRecordBatch.RECORD_BATCH_OVERHEAD, payload.array(), payload.offset(), payload.length());
        batches.addBatch(partition, new OutgoingBatch(buffer, recordCount, compression, System.currentTimeMillis()));
        records.setLength(0);
        recordCount = 0;
        partCount = 0;
        maxPartBytes = MAX_BATCH_BYTES;
    }
}

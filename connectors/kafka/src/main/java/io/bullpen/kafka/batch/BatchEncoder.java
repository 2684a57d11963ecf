package io.bullpen.kafka.batch;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RecordChunk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;

/** Turns {@link io.bullpen.data.EncodedRecords} into record batches. One thread uses it at a time. */
public final class BatchEncoder {
    /** Two uncompressed batches fit in a page. Only a batch of one record can be larger. */
    private static final int MAX_UNCOMPRESSED_PAYLOAD_BYTES = 500 << 10;

    /** Bounds the memory that a reader needs for a batch of very repetitive records. */
    private static final int MAX_COMPRESSION_RATIO = 3;

    private final PagePool pool;
    private final CompressionType compression;
    private final BatchPayload payload;
    private final int maxPayloadBytes;
    private final int maxFramedBytes;
    private final Map<String, Integer> maxFramedBytesByTopic = new ConcurrentHashMap<>();
    private final RecordFramer framer = new RecordFramer();

    /**
     * {@code compression} is {@code NONE} or {@code LZ4}. A partition takes one batch per round of replication, so a
     * compressed batch is filled up to {@code maxCompressedBytes}.
     */
    public BatchEncoder(PagePool pool, CompressionType compression, int maxCompressedBytes) {
        this.pool = pool;
        this.compression = compression;
        boolean compressed = compression == CompressionType.LZ4;
        payload = compressed ? new Lz4Payload() : new BatchPayload.Uncompressed();
        maxPayloadBytes = compressed ? maxCompressedBytes : MAX_UNCOMPRESSED_PAYLOAD_BYTES;
        maxFramedBytes = Math.min(MAX_COMPRESSION_RATIO * maxPayloadBytes, RecordFramer.MAX_BATCH_BYTES);
    }

    /** Limits the uncompressed size of later batches for {@code topic}. Any thread may call it. */
    public void limitBatchBytes(String topic, int maxBytes) {
        maxFramedBytesByTopic.merge(topic, Math.min(maxBytes, maxFramedBytes), Math::min);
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
            payload.getFramedRecords().writeSlice(record.toSlice());
            finishBatch(partition, 1, batches);
        }
        return batches;
    }

    private void encodePartition(LogPartition partition, List<ByteSlice> slices, BatchSet batches) {
        int framedLimit = maxFramedBytesByTopic.getOrDefault(partition.topic(), maxFramedBytes);
        for (ByteSlice slice : slices) {
            int end = slice.offset() + slice.length();
            int index = slice.offset();
            while (index < end) {
                int requiredBytes = RecordFramer.getMaxFramedBytes(slice.array(), index);
                int batchFreeBytes =
                        Math.min(maxPayloadBytes - payload.getLength(), framedLimit - framer.getByteCount());
                int blockFreeBytes = BatchPayload.BLOCK_BYTES - payload.getPendingBytes();
                if (requiredBytes > batchFreeBytes && framer.getRecordCount() > 0) {
                    finishBatch(partition, framer.getRecordCount(), batches);
                } else if (requiredBytes > blockFreeBytes && payload.getPendingBytes() > 0) {
                    payload.finishBlock();
                } else {
                    int maxBytes = Math.max(requiredBytes, Math.min(batchFreeBytes, blockFreeBytes));
                    index = framer.frameRecords(slice.array(), index, end, payload.getFramedRecords(), maxBytes);
                }
            }
        }
        if (framer.getRecordCount() > 0) {
            finishBatch(partition, framer.getRecordCount(), batches);
        }
    }

    private void finishBatch(LogPartition partition, int recordCount, BatchSet batches) {
        ByteSlice bytes = payload.finishPayload();
        ByteBuffer buffer = batches.allocateBuffer(DefaultRecordBatch.RECORD_BATCH_OVERHEAD + bytes.length());
        buffer.put(DefaultRecordBatch.RECORD_BATCH_OVERHEAD, bytes.array(), bytes.offset(), bytes.length());
        batches.addBatch(partition, new OutgoingBatch(buffer, recordCount, compression, System.currentTimeMillis()));
        framer.beginBatch();
    }
}

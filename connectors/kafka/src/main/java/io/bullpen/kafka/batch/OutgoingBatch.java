package io.bullpen.kafka.batch;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * A record batch whose header is written when it is sent. Numbers are big-endian.
 *
 * <pre>
 * | base offset: 8 | length: 4 | leader epoch: 4 | magic: 1 | CRC-32C of the rest: 4 | attributes: 2 |
 * | last offset delta: 4 | base timestamp: 8 | max timestamp: 8 | producer ID: 8 | producer epoch: 2 |
 * | base sequence: 4 | record count: 4 | records |
 * </pre>
 *
 * @param recordsChecksum the CRC-32C of the records, which was computed while they were in the cache
 */
public record OutgoingBatch(
        ByteBuffer buffer, int recordCount, CompressionType compression, long timestampMillis, int recordsChecksum) {
    static final int HEADER_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

    private static final int TRANSACTIONAL_FLAG = 0x10;
    private static final int ATTRIBUTES_OFFSET = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;

    /** Two batches, and the sum of their sizes before compression. */
    public record Halves(List<OutgoingBatch> batches, int uncompressedBytes) {}

    /** Returns a batch with the records of {@code batch}, whose offsets must be consecutive. */
    public static OutgoingBatch copyOf(RecordBatch batch) {
        ByteBuffer buffer = ByteBuffer.allocate(batch.sizeInBytes());
        batch.writeTo(buffer);
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.flip().duplicate().position(HEADER_BYTES));
        return new OutgoingBatch(
                buffer, batch.countOrNull(), batch.compressionType(), batch.maxTimestamp(), (int) checksum.getValue());
    }

    /** Divides a sealed batch of at least two records. */
    public Halves splitRecords() {
        var records =
                MemoryRecords.readableRecords(buffer.duplicate()).records().iterator();
        List<OutgoingBatch> batches = new ArrayList<>();
        int uncompressedBytes = 0;
        for (int count : List.of(recordCount / 2, recordCount - recordCount / 2)) {
            MemoryRecordsBuilder builder = MemoryRecords.builder(
                    ByteBuffer.allocate(buffer.limit()),
                    Compression.of(compression).build(),
                    TimestampType.CREATE_TIME,
                    0);
            for (int index = 0; index < count; index++) {
                builder.append(new SimpleRecord(records.next()));
            }
            batches.add(copyOf(builder.build().firstBatch()));
            uncompressedBytes += builder.uncompressedBytesWritten();
        }
        return new Halves(batches, uncompressedBytes);
    }

    /** Writes the header and returns the complete batch. */
    public MemoryRecords sealRecords(ProducerIdentity producer, int baseSequence) {
        buffer.duplicate()
                .putLong(0)
                .putInt(buffer.limit() - MemoryRecords.LOG_OVERHEAD)
                .putInt(RecordBatch.NO_PARTITION_LEADER_EPOCH)
                .put(RecordBatch.MAGIC_VALUE_V2)
                .putInt(0)
                .putShort((short) (compression.id | (producer.transactionalId() == null ? 0 : TRANSACTIONAL_FLAG)))
                .putInt(recordCount - 1)
                .putLong(timestampMillis)
                .putLong(timestampMillis)
                .putLong(producer.id())
                .putShort(producer.epoch())
                .putInt(baseSequence)
                .putInt(recordCount);
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.slice(ATTRIBUTES_OFFSET, HEADER_BYTES - ATTRIBUTES_OFFSET));
        buffer.putInt(
                DefaultRecordBatch.CRC_OFFSET,
                Checksums.concatenate((int) checksum.getValue(), recordsChecksum, buffer.limit() - HEADER_BYTES));
        return MemoryRecords.readableRecords(buffer.duplicate());
    }
}

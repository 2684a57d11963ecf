package io.bullpen.kafka.batch;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.StoredBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.errors.UnsupportedForMessageFormatException;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * The batches of one partition's fetch response, up to the first change of the leader epoch, without control
 * batches and aborted transactions.
 *
 * @param nextOffset the offset after the last complete batch of any kind
 * @param lastLeaderEpoch the leader epoch of that batch, or -1 if there is none
 * @param headers those of the batches of any kind
 */
public record CommittedBatches(
        List<IncomingBatch> batches, long nextOffset, int lastLeaderEpoch, List<StoredBatch> headers) {
    /** Verifies and filters the response to a fetch from {@code fetchOffset}. With {@code read_uncommitted}, it names no aborted transactions. */
    public static CommittedBatches parseResponse(PartitionData response, long fetchOffset) {
        MemoryRecords records = (MemoryRecords) FetchResponse.recordsOrFail(response);
        ByteBuffer buffer = records.buffer();
        AbortFilter abortFilter = new AbortFilter(
                Objects.<List<AbortedTransaction>>requireNonNullElse(response.abortedTransactions(), List.of()));
        List<IncomingBatch> batches = new ArrayList<>();
        long nextOffset = fetchOffset;
        List<StoredBatch> headers = new ArrayList<>();
        int lastLeaderEpoch = RecordBatch.NO_PARTITION_LEADER_EPOCH;
        int batchEnd = buffer.arrayOffset() + buffer.position();
        for (RecordBatch batch : records.batches()) {
            if (!(batch instanceof DefaultRecordBatch header)) {
                throw new UnsupportedForMessageFormatException(
                        "record format %d is not supported; copy the records to a new topic".formatted(batch.magic()));
            }
            if (nextOffset > fetchOffset && header.partitionLeaderEpoch() != lastLeaderEpoch) {
                break;
            }
            header.ensureValid();
            int payloadStart = batchEnd + DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
            batchEnd += header.sizeInBytes();
            StoredBatch.Kind kind = readKind(header);
            if (abortFilter.acceptBatch(header, kind)) {
                batches.add(new IncomingBatch(
                        header, new ByteSlice(buffer.array(), payloadStart, batchEnd - payloadStart)));
            }
            headers.add(new StoredBatch(
                    new OffsetRange(header.baseOffset(), header.nextOffset()),
                    header.countOrNull(),
                    header.sizeInBytes(),
                    kind,
                    header.producerId(),
                    StoredBatch.computeFingerprint(header.sizeInBytes(), (int) header.checksum())));
            nextOffset = header.nextOffset();
            lastLeaderEpoch = header.partitionLeaderEpoch();
        }
        return new CommittedBatches(batches, nextOffset, lastLeaderEpoch, headers);
    }

    private static StoredBatch.Kind readKind(RecordBatch batch) {
        if (!batch.isControlBatch()) {
            return batch.isTransactional() ? StoredBatch.Kind.TRANSACTIONAL : StoredBatch.Kind.NON_TRANSACTIONAL;
        }
        // Compaction can leave a control batch without its record.
        var markers = batch.iterator();
        return switch (markers.hasNext()
                ? ControlRecordType.parse(markers.next().key())
                : ControlRecordType.UNKNOWN) {
            case COMMIT -> StoredBatch.Kind.COMMIT_MARKER;
            case ABORT -> StoredBatch.Kind.ABORT_MARKER;
            default -> StoredBatch.Kind.NON_TRANSACTIONAL;
        };
    }
}

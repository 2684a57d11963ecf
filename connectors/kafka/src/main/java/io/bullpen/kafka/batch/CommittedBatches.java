package io.bullpen.kafka.batch;

import io.bullpen.data.ByteSlice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.errors.UnsupportedForMessageFormatException;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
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
 * @param hasGap true if an offset has no record, which only compaction causes
 */
public record CommittedBatches(List<IncomingBatch> batches, long nextOffset, int lastLeaderEpoch, boolean hasGap) {
    /** Verifies and filters the response to a {@code read_committed} fetch from {@code fetchOffset}. */
    public static CommittedBatches parseResponse(PartitionData response, long fetchOffset) {
        MemoryRecords records = (MemoryRecords) FetchResponse.recordsOrFail(response);
        ByteBuffer buffer = records.buffer();
        AbortFilter abortFilter = new AbortFilter(
                Objects.<List<AbortedTransaction>>requireNonNullElse(response.abortedTransactions(), List.of()));
        List<IncomingBatch> batches = new ArrayList<>();
        long nextOffset = fetchOffset;
        boolean hasGap = false;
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
            if (abortFilter.acceptBatch(header)) {
                batches.add(new IncomingBatch(
                        header, new ByteSlice(buffer.array(), payloadStart, batchEnd - payloadStart)));
            }
            hasGap |= header.baseOffset() > nextOffset
                    || header.baseOffset() + header.countOrNull() < header.nextOffset();
            nextOffset = header.nextOffset();
            lastLeaderEpoch = header.partitionLeaderEpoch();
        }
        return new CommittedBatches(batches, nextOffset, lastLeaderEpoch, hasGap);
    }
}

package io.bullpen.kafka.producer;

import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.kafka.batch.OutgoingBatch;
import io.bullpen.kafka.client.FetchClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.RecordBatch;

/** The last batches of one producer in one partition, which it reads backwards up to the last committed one. */
final class ProducerTail {
    static final int FETCH_BYTES = 1 << 20;
    private static final long UNUSED_PRODUCER_ID = Long.MIN_VALUE;

    private final FetchClient client;
    private final LogPartition partition;
    private final long producerId;
    private final Map<Short, Deque<OutgoingBatch>> abortedBatchesByEpoch = new HashMap<>();
    private short committedEpoch = RecordBatch.NO_PRODUCER_EPOCH;

    /** The type of the producer's first marker after the unread part of the log. Batches without one will be committed. */
    private ControlRecordType nextMarker = ControlRecordType.COMMIT;

    private int nextCoordinatorEpoch = -1;
    private int abortCoordinatorEpoch = -1;
    private short lastBatchEpoch = RecordBatch.NO_PRODUCER_EPOCH;
    private long lastBatchMillis;
    private long earliestOtherMarkerMillis = Long.MAX_VALUE;
    private long earliestOwnMarkerMillis = Long.MAX_VALUE;
    private short abortMarkerEpoch = RecordBatch.NO_PRODUCER_EPOCH;
    private final Set<Long> otherProducerIds = new HashSet<>();

    ProducerTail(FetchClient client, LogPartition partition, long producerId) {
        this.client = client;
        this.partition = partition;
        this.producerId = producerId;
    }

    /** Returns at least the producers that have a marker in {@code range} from {@code minMillis} on. */
    static Set<Long> readProducerIds(FetchClient client, LogPartition partition, OffsetRange range, long minMillis) {
        ProducerTail tail = new ProducerTail(client, partition, UNUSED_PRODUCER_ID);
        tail.readBackwards(range, minMillis);
        return tail.otherProducerIds;
    }

    /** Makes {@link #readBackwards} treat the batches without a marker as aborted. */
    void expectAbortMarker() {
        nextMarker = ControlRecordType.ABORT;
    }

    /** Also stops at another producer's marker from before {@code minMillis}. Brokers set the timestamps of markers. */
    void readBackwards(OffsetRange range, long minMillis) {
        long end = range.end();
        for (long length = 2;
                end > range.start() && committedEpoch < 0 && earliestOtherMarkerMillis >= minMillis;
                length *= 4) {
            end = readRange(Math.max(range.start(), end - length), end);
        }
    }

    /** Returns the epoch of the last committed batch, or -1 if none was found. */
    short getCommittedEpoch() {
        return committedEpoch;
    }

    /** Returns true if the marker of the last committed batch has {@code coordinatorEpoch}. */
    boolean isCommittedBy(int coordinatorEpoch) {
        return committedEpoch >= 0 && coordinatorEpoch >= 0 && nextCoordinatorEpoch == coordinatorEpoch;
    }

    /** Returns true if the transaction of the last batch was aborted, and not by the coordinator of the last commit. */
    boolean mayBeSplit() {
        return lastBatchEpoch >= 0 && abortMarkerEpoch == lastBatchEpoch + 1 && !isCommittedBy(abortCoordinatorEpoch);
    }

    long getLastBatchMillis() {
        return lastBatchMillis;
    }

    /** Returns the epoch of the last abort marker that was read, or -1. */
    short getAbortMarkerEpoch() {
        return abortMarkerEpoch;
    }

    /** Returns {@code Long.MAX_VALUE} if no marker of the producer was read. */
    long getEarliestOwnMarkerMillis() {
        return earliestOwnMarkerMillis;
    }

    Deque<OutgoingBatch> getAbortedBatches(short epoch) {
        return abortedBatchesByEpoch.computeIfAbsent(epoch, _ -> new ArrayDeque<>());
    }

    /** Returns the first offset that was read, which a batch can extend below {@code start}. */
    private long readRange(long start, long end) {
        List<RecordBatch> ownBatches = new ArrayList<>();
        long firstOffset = start;
        long offset = start;
        while (offset < end) {
            for (RecordBatch batch :
                    client.fetchUncommitted(partition, offset, FETCH_BYTES).batches()) {
                firstOffset = Math.min(firstOffset, batch.baseOffset());
                offset = batch.nextOffset();
                if (batch.producerId() == producerId && offset <= end) {
                    ownBatches.add(batch);
                } else if (batch.producerId() != producerId && batch.isControlBatch()) {
                    otherProducerIds.add(batch.producerId());
                    earliestOtherMarkerMillis = Math.min(earliestOtherMarkerMillis, batch.maxTimestamp());
                }
            }
        }
        for (RecordBatch batch : ownBatches.reversed()) {
            if (committedEpoch < 0) {
                prependBatch(batch);
            }
        }
        return firstOffset;
    }

    private void prependBatch(RecordBatch batch) {
        if (!batch.isControlBatch() && lastBatchEpoch < 0) {
            lastBatchEpoch = batch.producerEpoch();
            lastBatchMillis = batch.maxTimestamp();
        }
        if (batch.isControlBatch()) {
            batch.forEach(record -> {
                EndTransactionMarker marker = EndTransactionMarker.deserialize(record);
                nextMarker = marker.controlType();
                nextCoordinatorEpoch = marker.coordinatorEpoch();
            });
            earliestOwnMarkerMillis = Math.min(earliestOwnMarkerMillis, batch.maxTimestamp());
            if (nextMarker == ControlRecordType.ABORT && abortMarkerEpoch < 0) {
                abortMarkerEpoch = batch.producerEpoch();
                abortCoordinatorEpoch = nextCoordinatorEpoch;
            }
        } else if (nextMarker == ControlRecordType.COMMIT) {
            committedEpoch = batch.producerEpoch();
        } else {
            getAbortedBatches(batch.producerEpoch()).addFirst(OutgoingBatch.copyOf(batch));
        }
    }
}

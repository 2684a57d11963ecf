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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;

/** The last batches of one producer in one partition, which it reads backwards up to the last committed one. */
final class ProducerTail {
    static final int FETCH_BYTES = 1 << 20;
    private static final long UNUSED_PRODUCER_ID = Long.MIN_VALUE;

    private final long startOffset;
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

    /** The offsets from {@code firstOffset} to {@code windowEnd} are read forwards, and then a longer window before them. */
    private long windowEnd;

    private long windowLength = 2;
    private long firstOffset;
    private long fetchOffset;
    private final List<RecordBatch> ownBatchesInWindow = new ArrayList<>();

    ProducerTail(OffsetRange range, long producerId) {
        startOffset = range.start();
        this.producerId = producerId;
        openWindow(range.end());
    }

    /** Returns, for each partition, at least the producers that have a marker in its range from {@code minMillis} on. */
    static Map<LogPartition, Set<Long>> readProducerIds(
            FetchClient client, Map<LogPartition, OffsetRange> ranges, long minMillis) {
        Map<LogPartition, ProducerTail> tails = new LinkedHashMap<>();
        ranges.forEach((partition, range) -> tails.put(partition, new ProducerTail(range, UNUSED_PRODUCER_ID)));
        readBackwards(client, tails, minMillis);
        Map<LogPartition, Set<Long>> producerIds = new HashMap<>();
        tails.forEach((partition, tail) -> producerIds.put(partition, tail.otherProducerIds));
        return producerIds;
    }

    /** Makes {@link #readBackwards} treat the batches without a marker as aborted. */
    void expectAbortMarker() {
        nextMarker = ControlRecordType.ABORT;
    }

    /**
     * Reads all {@code tails} with shared requests. Each also stops at another producer's marker from before {@code
     * minMillis}. Brokers set the timestamps of markers.
     */
    static void readBackwards(FetchClient client, Map<LogPartition, ProducerTail> tails, long minMillis) {
        Map<LogPartition, Long> offsets = new LinkedHashMap<>();
        tails.forEach((partition, tail) -> {
            if (tail.windowEnd > tail.startOffset) {
                offsets.put(partition, tail.fetchOffset);
            }
        });
        while (!offsets.isEmpty()) {
            client.fetchUncommitted(offsets, FETCH_BYTES).forEach((partition, records) -> {
                ProducerTail tail = Objects.requireNonNull(tails.get(partition));
                if (tail.addRecords(records, minMillis)) {
                    offsets.put(partition, tail.fetchOffset);
                } else {
                    offsets.remove(partition);
                }
            });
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

    private void openWindow(long end) {
        windowEnd = end;
        firstOffset = Math.max(startOffset, end - windowLength);
        fetchOffset = firstOffset;
        windowLength *= 4;
        ownBatchesInWindow.clear();
    }

    /** Processes the {@code records} at {@code fetchOffset}, and returns true if it needs another fetch. */
    private boolean addRecords(Records records, long minMillis) {
        for (RecordBatch batch : records.batches()) {
            // A batch can begin below the window.
            firstOffset = Math.min(firstOffset, batch.baseOffset());
            fetchOffset = batch.nextOffset();
            if (batch.producerId() == producerId && fetchOffset <= windowEnd) {
                ownBatchesInWindow.add(batch);
            } else if (batch.producerId() != producerId && batch.isControlBatch()) {
                otherProducerIds.add(batch.producerId());
                earliestOtherMarkerMillis = Math.min(earliestOtherMarkerMillis, batch.maxTimestamp());
            }
        }
        if (fetchOffset < windowEnd) {
            return true;
        }
        for (RecordBatch batch : ownBatchesInWindow.reversed()) {
            if (committedEpoch < 0) {
                prependBatch(batch);
            }
        }
        openWindow(firstOffset);
        return windowEnd > startOffset && committedEpoch < 0 && earliestOtherMarkerMillis >= minMillis;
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

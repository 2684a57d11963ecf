package io.bullpen.kafka.batch;

import io.bullpen.environment.log.StoredBatch;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Tracks, in offset order, which producers are between the start of an aborted transaction and its marker. */
final class AbortFilter {
    private final Queue<AbortedTransaction> transactions =
            new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
    private final Set<Long> abortedProducerIds = new HashSet<>();

    AbortFilter(List<AbortedTransaction> transactions) {
        this.transactions.addAll(transactions);
    }

    /** Returns true if {@code batch}, the next of its partition, holds committed data. */
    boolean acceptBatch(RecordBatch batch, StoredBatch.Kind kind) {
        while (!transactions.isEmpty() && transactions.element().firstOffset() <= batch.lastOffset()) {
            abortedProducerIds.add(transactions.remove().producerId());
        }
        boolean aborted = batch.isTransactional() && abortedProducerIds.contains(batch.producerId());
        if (kind == StoredBatch.Kind.ABORT_MARKER) {
            abortedProducerIds.remove(batch.producerId());
        }
        return !aborted && !batch.isControlBatch();
    }
}

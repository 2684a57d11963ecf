package io.bullpen.kafka;

import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.kafka.batch.BatchEncoder;
import io.bullpen.kafka.batch.BatchSet;
import io.bullpen.kafka.batch.ProducerIdentity;
import io.bullpen.kafka.client.BrokerSession;
import io.bullpen.kafka.producer.BatchSender;
import io.bullpen.kafka.producer.TransactionCoordinatorClient;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Writes each commit as one Kafka transaction. */
final class KafkaLogWriter extends BatchProducer implements LogWriter {
    private final TransactionCoordinatorClient coordinator;
    private final String commitAction;
    private ProducerIdentity producer;
    private boolean epochUsed;
    private Set<LogPartition> lastPartitions = Set.of();

    /** The session's count of disconnects when all of {@link #lastPartitions} were last known to have leaders. */
    private long knownDisconnectCount;

    private CompletableFuture<?> preparation = CompletableFuture.allOf();

    /** Fences earlier writers. Runs on the session's thread. */
    KafkaLogWriter(BrokerSession session, BatchEncoder encoder, String transactionalId) {
        super(session, encoder);
        commitAction = "commit a transaction of \"%s\"".formatted(transactionalId);
        coordinator = new TransactionCoordinatorClient(session, transactionalId);
        producer = coordinator.initializeProducer();
    }

    @Override
    public CompletableFuture<Map<LogPartition, OffsetRange>> commit(List<RecordChunk> chunks) {
        BatchSet batches = encoder.encodeChunks(chunks);
        return submitTransaction(() -> writeTransaction(batches)).whenComplete((_, _) -> batches.close());
    }

    @Override
    public CompletableFuture<Void> commitMarker(LogPartition partition) {
        return CompletableFuture.allOf(submitTransaction(() -> {
            beginTransaction(Set.of(partition));
            endTransaction();
            return partition;
        }));
    }

    @Override
    public long getThrottleMillis() {
        return session.getClient().getThrottle().getWriteDelayMillis();
    }

    private <T> CompletableFuture<T> submitTransaction(Supplier<T> transaction) {
        CompletableFuture<?> lastPreparation = preparation;
        CompletableFuture<T> result = submitWrite(commitAction, () -> {
            lastPreparation.join();
            return transaction.get();
        });
        // The caller does not wait for the next epoch. The next commit reports a failure to obtain it.
        preparation = session.submitOperation(commitAction, this::prepareTransaction);
        return result;
    }

    private ProducerIdentity prepareTransaction() {
        if (epochUsed) {
            producer = coordinator.prepareNextTransaction(producer);
            epochUsed = false;
        }
        return producer;
    }

    private Map<LogPartition, OffsetRange> writeTransaction(BatchSet batches) {
        Set<LogPartition> partitions = Set.copyOf(batches.getBatches().keySet());
        // The coordinator refuses to commit a transaction without partitions.
        if (partitions.isEmpty()) {
            return Map.of();
        }
        session.getClient().awaitWriteQuota();
        producer = coordinator.adaptTimeout(producer);
        if (producer.legacyProtocol() || session.getMetadata().getBrokerCount() > 1) {
            beginTransaction(partitions);
        }
        Map<LogPartition, OffsetRange> offsets =
                new BatchSender(session, producer, encoder::limitBatchBytes).sendBatches(batches.getBatches());
        lastPartitions = partitions;
        knownDisconnectCount = session.getDisconnectCount();
        endTransaction();
        return offsets;
    }

    /**
     * Kafka 4.4 omits the marker of a partition that has no leader. Its readers would wait, and an abort of the next
     * transaction would also remove its committed records. So after a broker has failed, an empty transaction repeats the markers.
     */
    private void beginTransaction(Set<LogPartition> partitions) {
        coordinator.addPartitions(producer, partitions);
        while (mayLackMarkers()) {
            lastPartitions = session.callWithRetries(() -> session.getMetadata().selectExisting(lastPartitions));
            knownDisconnectCount = session.getDisconnectCount();
            coordinator.addPartitions(producer, lastPartitions);
            endTransaction();
            coordinator.addPartitions(prepareTransaction(), partitions);
        }
    }

    private boolean mayLackMarkers() {
        return session.getDisconnectCount() > knownDisconnectCount && !lastPartitions.isEmpty();
    }

    private void endTransaction() {
        producer = coordinator.commitTransaction(producer);
        epochUsed = true;
    }
}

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

/** Writes each commit as one Kafka transaction. */
final class KafkaLogWriter extends BatchProducer implements LogWriter {
    private final TransactionCoordinatorClient coordinator;
    private final String commitAction;
    private ProducerIdentity producer;
    private boolean epochUsed;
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
        CompletableFuture<?> lastPreparation = preparation;
        var result = submitWrite(commitAction, () -> {
            lastPreparation.join();
            return writeTransaction(batches);
        });
        // The caller does not wait for the next epoch. The next commit reports a failure to obtain it.
        preparation = session.submitOperation(commitAction, this::prepareTransaction);
        return result.whenComplete((_, _) -> batches.close());
    }

    private ProducerIdentity prepareTransaction() {
        if (epochUsed) {
            producer = coordinator.prepareNextTransaction(producer);
            epochUsed = false;
        }
        return producer;
    }

    private Map<LogPartition, OffsetRange> writeTransaction(BatchSet batches) {
        Set<LogPartition> partitions = batches.getBatches().keySet();
        // The coordinator refuses to commit a transaction without partitions.
        if (partitions.isEmpty()) {
            return Map.of();
        }
        if (producer.legacyProtocol() || session.getMetadata().countKnownLeaders(partitions) > 1) {
            coordinator.addPartitions(producer, partitions);
        }
        Map<LogPartition, OffsetRange> offsets = new BatchSender(session, producer).sendBatches(batches.getBatches());
        producer = coordinator.commitTransaction(producer);
        epochUsed = true;
        return offsets;
    }
}

package io.bullpen.kafka;

import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.kafka.batch.BatchEncoder;
import io.bullpen.kafka.batch.BatchSet;
import io.bullpen.kafka.batch.ProducerIdentity;
import io.bullpen.kafka.client.BrokerSession;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Writes each commit as one Kafka transaction. */
final class KafkaLogWriter extends BatchProducer implements LogWriter {
    private final TransactionCoordinatorClient coordinator;
    private final String commitAction;
    private ProducerIdentity producer;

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
        return submitWrite(commitAction, () -> writeTransaction(batches)).whenComplete((_, _) -> batches.close());
    }

    private Map<LogPartition, OffsetRange> writeTransaction(BatchSet batches) {
        Set<LogPartition> partitions = batches.getBatches().keySet();
        if (session.getMetadata().countKnownLeaders(partitions) > 1) {
            coordinator.addPartitions(producer, partitions);
        }
        Map<LogPartition, OffsetRange> offsets = new BatchSender(session, producer).sendBatches(batches);
        // A transaction begins with its first record, and the coordinator refuses to commit one that has not begun.
        if (!offsets.isEmpty()) {
            producer = coordinator.commitTransaction(producer);
        }
        return offsets;
    }
}

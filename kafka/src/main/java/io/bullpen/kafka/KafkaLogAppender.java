package io.bullpen.kafka;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogAppender;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.kafka.batch.BatchEncoder;
import io.bullpen.kafka.batch.BatchSet;
import io.bullpen.kafka.client.ClientSession;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Appends as an idempotent producer. */
final class KafkaLogAppender extends BatchProducer implements LogAppender {
    private final BatchSender sender;

    /** Runs on the session's thread. */
    KafkaLogAppender(ClientSession session, BatchEncoder encoder) {
        super(session, encoder);
        sender = new BatchSender(session, new TransactionCoordinatorClient(session, null).initializeProducer());
    }

    @Override
    public CompletableFuture<Void> append(List<RecordChunk> chunks) {
        return appendBatches(encoder.encodeChunks(chunks));
    }

    @Override
    public CompletableFuture<Void> appendHeaderRecord(
            List<LogPartition> partitions, String headerName, ByteSlice headerValue) {
        return appendBatches(encoder.encodeHeaderRecords(partitions, headerName, headerValue));
    }

    private CompletableFuture<Void> appendBatches(BatchSet batches) {
        return CompletableFuture.allOf(submitWrite("append records", batches, sender::sendBatches));
    }
}

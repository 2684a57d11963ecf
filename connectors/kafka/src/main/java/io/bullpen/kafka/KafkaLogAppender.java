package io.bullpen.kafka;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogAppender;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.kafka.batch.BatchEncoder;
import io.bullpen.kafka.batch.BatchSet;
import io.bullpen.kafka.client.BrokerSession;
import io.bullpen.kafka.producer.BatchSender;
import io.bullpen.kafka.producer.TransactionCoordinatorClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Appends as an idempotent producer. Appends that queue up are merged into larger batches: a broker's cost is mostly per
 * batch, so frequent small appends could otherwise never catch up with a backlog.
 */
final class KafkaLogAppender extends BatchProducer implements LogAppender {
    private static final int MAX_GROUP_BYTES = 32 << 20;

    private final BatchSender sender;
    private @Nullable AppendGroup lastGroup;

    /** Consecutive appends, which the caller extends until the session's thread takes them. */
    private static final class AppendGroup {
        private final List<RecordChunk> chunks = new ArrayList<>();
        private long byteCount;
        private boolean taken;
        private CompletableFuture<Void> completion = new CompletableFuture<>();

        synchronized boolean tryAddChunks(List<RecordChunk> additions) {
            if (taken || byteCount >= MAX_GROUP_BYTES) {
                return false;
            }
            for (RecordChunk chunk : additions) {
                chunks.add(new RecordChunk(
                        chunk.partition(), ByteSlice.of(chunk.records().copyBytes())));
                byteCount += chunk.records().length();
            }
            return true;
        }

        synchronized List<RecordChunk> takeChunks() {
            taken = true;
            return chunks;
        }
    }

    /** Runs on the session's thread. */
    KafkaLogAppender(BrokerSession session, BatchEncoder encoder) {
        super(session, encoder);
        sender = new BatchSender(
                session,
                new TransactionCoordinatorClient(session, null).initializeProducer(),
                encoder::limitBatchBytes);
    }

    @Override
    public CompletableFuture<Void> append(List<RecordChunk> chunks) {
        if (lastGroup == null || !lastGroup.tryAddChunks(chunks)) {
            AppendGroup group = new AppendGroup();
            var _ = group.tryAddChunks(chunks);
            group.completion = appendBatches(() -> encoder.encodeChunks(group.takeChunks()));
            lastGroup = group;
        }
        return lastGroup.completion.copy();
    }

    @Override
    public CompletableFuture<Void> appendHeaderRecord(
            List<LogPartition> partitions, String headerName, ByteSlice headerValue) {
        // Later records must not overtake this one.
        lastGroup = null;
        List<LogPartition> targets = List.copyOf(partitions);
        ByteSlice value = ByteSlice.of(headerValue.copyBytes());
        return appendBatches(() -> encoder.encodeHeaderRecords(targets, headerName, value));
    }

    private CompletableFuture<Void> appendBatches(Supplier<BatchSet> encoding) {
        return CompletableFuture.allOf(submitWrite("append records", () -> {
            try (BatchSet batches = encoding.get()) {
                return sender.sendBatches(batches.getBatches());
            }
        }));
    }
}

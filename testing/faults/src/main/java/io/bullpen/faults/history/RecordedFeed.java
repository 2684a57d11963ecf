package io.bullpen.faults.history;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogAppender;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.generator.options.Destination;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Sends the generator's trades through a stock producer. It adds truncated records, and copies of recent trades in
 * transactions that alternately commit and abort. An added partition receives copies of another partition's trades.
 */
public final class RecordedFeed implements LogAppender {
    private static final int INVALID_RECORD_INTERVAL = 997;
    private static final int DELIVERY_TIMEOUT_MILLIS = 600_000;

    private final KafkaClients clients;
    private final Destination destination;
    private final Acknowledgements acknowledgements = new Acknowledgements();
    private final KafkaProducer<byte[], byte[]> producer;
    private final AtomicLong abortedCount = new AtomicLong();
    private final AtomicInteger partitionCount;
    private final ClientLoop transactionLoop;
    private volatile @Nullable ProducerRecord<byte[], byte[]> lastTrade;
    private @Nullable KafkaProducer<byte[], byte[]> transactionalProducer;
    private volatile IntPredicate isSuspended = _ -> false;
    private long tradeCount;

    public RecordedFeed(KafkaClients clients, Destination destination) {
        this.clients = clients;
        this.destination = destination;
        partitionCount = new AtomicInteger(destination.partitionCount());
        producer = clients.createProducer(Map.of(
                "compression.type",
                "lz4",
                "linger.ms",
                100,
                "batch.size",
                128 << 10,
                "buffer.memory",
                256L << 20,
                "delivery.timeout.ms",
                DELIVERY_TIMEOUT_MILLIS,
                "max.block.ms",
                DELIVERY_TIMEOUT_MILLIS));
        transactionLoop = new ClientLoop("transactions", Duration.ofMillis(500), this::sendTransactions);
    }

    public Acknowledgements getAcknowledgements() {
        return acknowledgements;
    }

    public long getAbortedCount() {
        return abortedCount.get();
    }

    public int getPartitionCount() {
        return partitionCount.get();
    }

    /** Discards the trades of the partitions that {@code selector} accepts, until {@link #resumePartitions}. */
    public void suspendPartitions(IntPredicate selector) {
        isSuspended = selector;
    }

    public void resumePartitions() {
        isSuspended = _ -> false;
    }

    public void addPartitions(int addedCount) {
        try (Admin admin = clients.createAdmin()) {
            admin.createPartitions(
                            Map.of(destination.topic(), NewPartitions.increaseTo(partitionCount.get() + addedCount)))
                    .all()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
        }
        partitionCount.addAndGet(addedCount);
    }

    /** Deletes the records that the topic has at the call, once {@code delay} has passed. */
    public void deleteCurrentRecordsAfter(Duration delay) throws InterruptedException {
        Map<TopicPartition, OffsetSpec> requests = new HashMap<>();
        for (int partition = 0; partition < partitionCount.get(); partition++) {
            requests.put(new TopicPartition(destination.topic(), partition), OffsetSpec.latest());
        }
        try (Admin admin = clients.createAdmin()) {
            Map<TopicPartition, RecordsToDelete> deletions = new HashMap<>();
            admin.listOffsets(requests)
                    .all()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join()
                    .forEach((partition, end) -> deletions.put(partition, RecordsToDelete.beforeOffset(end.offset())));
            Thread.sleep(delay);
            admin.deleteRecords(deletions)
                    .all()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
        }
    }

    /** Completes at once, because the producer's buffer bounds memory. */
    @Override
    public CompletableFuture<Void> append(List<RecordChunk> chunks) {
        for (RecordChunk chunk : chunks) {
            for (int partition = chunk.partition().index();
                    partition < partitionCount.get();
                    partition += destination.partitionCount()) {
                sendTrades(partition, new ByteReader(chunk.records()));
            }
        }
        return CompletableFuture.allOf();
    }

    @Override
    public CompletableFuture<Void> appendHeaderRecord(
            List<LogPartition> partitions, String headerName, ByteSlice headerValue) {
        throw new UnsupportedOperationException("the history does not record headers; disable heartbeats");
    }

    /** Waits until every record has an outcome. */
    @Override
    public void close() {
        transactionLoop.close();
        closeTransactionalProducer();
        producer.close(Duration.ofMinutes(1));
    }

    private void sendTrades(int partition, ByteReader records) {
        while (!isSuspended.test(partition) && records.getRemaining() > 0) {
            ByteReader body = new ByteReader(records.readBytes(records.readInt()));
            var trade = new ProducerRecord<>(
                    destination.topic(),
                    partition,
                    body.readSlice().copyBytes(),
                    body.readSlice().copyBytes());
            sendRecord(trade);
            lastTrade = trade;
            if (++tradeCount % INVALID_RECORD_INTERVAL == 0) {
                sendRecord(new ProducerRecord<>(
                        trade.topic(), partition, trade.key(), Arrays.copyOf(trade.value(), trade.value().length / 2)));
            }
        }
    }

    private void sendRecord(ProducerRecord<byte[], byte[]> record) {
        var _ = producer.send(record, (metadata, failure) -> {
            if (failure == null && metadata.hasOffset()) {
                acknowledgements.addRecord(metadata.partition(), metadata.offset(), record.value());
            }
        });
    }

    private void sendTransactions() {
        ProducerRecord<byte[], byte[]> trade = lastTrade;
        if (trade == null) {
            return;
        }
        try {
            KafkaProducer<byte[], byte[]> sender = openTransactionalProducer();
            Future<RecordMetadata> sent = sendInNewTransaction(sender, trade);
            sender.commitTransaction();
            acknowledgements.addRecord(trade.partition(), sent.resultNow().offset(), trade.value());
            var _ = sendInNewTransaction(sender, trade);
            sender.abortTransaction();
            abortedCount.incrementAndGet();
        } catch (KafkaException | IllegalStateException _) {
            // The outcome is unknown. The next producer's initialization decides it.
            closeTransactionalProducer();
        }
    }

    private static Future<RecordMetadata> sendInNewTransaction(
            KafkaProducer<byte[], byte[]> sender, ProducerRecord<byte[], byte[]> record) {
        sender.beginTransaction();
        Future<RecordMetadata> sent = sender.send(record);
        sender.flush();
        return sent;
    }

    private KafkaProducer<byte[], byte[]> openTransactionalProducer() {
        if (transactionalProducer == null) {
            transactionalProducer = clients.createProducer(Map.of(
                    "transactional.id",
                    "feed-" + destination.topic(),
                    "transaction.timeout.ms",
                    10_000,
                    "max.block.ms",
                    10_000,
                    "delivery.timeout.ms",
                    10_000));
            transactionalProducer.initTransactions();
        }
        return transactionalProducer;
    }

    private void closeTransactionalProducer() {
        if (transactionalProducer != null) {
            transactionalProducer.close(Duration.ZERO);
            transactionalProducer = null;
        }
    }
}

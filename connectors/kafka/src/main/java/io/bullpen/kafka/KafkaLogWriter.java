package io.bullpen.kafka;

import io.bullpen.environment.WorkQueue;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.kafka.batch.BatchEncoder;
import io.bullpen.kafka.batch.BatchSet;
import io.bullpen.kafka.batch.ProducerIdentity;
import io.bullpen.kafka.client.BrokerSession;
import io.bullpen.kafka.client.MonotonicTime;
import io.bullpen.kafka.producer.BatchSender;
import io.bullpen.kafka.producer.CommitFence;
import io.bullpen.kafka.producer.TransactionCoordinatorClient;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes each commit as one Kafka transaction. */
final class KafkaLogWriter extends BatchProducer implements LogWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(KafkaLogWriter.class);

    private final TransactionCoordinatorClient coordinator;
    private final CommitFence fence;
    private final String commitAction;
    private final AtomicReference<Outcome> outcome = new AtomicReference<>(Outcome.UNDECIDED);

    private ProducerIdentity producer;
    private boolean epochUsed;

    /** Holds the sequence numbers of the open transaction, and is null between transactions. */
    private @Nullable BatchSender sender;

    private final Set<LogPartition> openPartitions = new HashSet<>();
    private Set<LogPartition> lastPartitions = Set.of();

    /** The session's count of disconnects when all of {@link #lastPartitions} were last known to have leaders. */
    private long knownDisconnectCount;

    private CompletableFuture<?> preparation = CompletableFuture.allOf();

    /** The decision about the last transaction that was submitted. */
    private enum Outcome {
        UNDECIDED,
        COMMITTING,
        ABANDONED
    }

    /** Fences earlier writers. Runs on the session's thread. */
    KafkaLogWriter(BrokerSession session, BatchEncoder encoder, String transactionalId) {
        super(session, encoder);
        commitAction = "commit a transaction of \"%s\"".formatted(transactionalId);
        coordinator = new TransactionCoordinatorClient(session, transactionalId);
        fence = new CommitFence(session, coordinator);
        producer = coordinator.initializeProducer();
    }

    @Override
    public CompletableFuture<?> append(List<RecordChunk> chunks) {
        return submitPart(
                chunks, CompletableFuture.completedFuture(encoder.encodeChunks(chunks)), /* commits= */ false);
    }

    @Override
    public CompletableFuture<Map<LogPartition, OffsetRange>> commit(List<RecordChunk> chunks) {
        return submitPart(chunks, CompletableFuture.completedFuture(encoder.encodeChunks(chunks)), /* commits= */ true);
    }

    /** The transaction begins meanwhile, which takes a replicated write. */
    @Override
    public Write startWrite(List<RecordChunk> chunks, boolean commits, WorkQueue queue) {
        outcome.compareAndSet(Outcome.COMMITTING, Outcome.UNDECIDED);
        CompletableFuture<Void> copied = new CompletableFuture<>();
        CompletableFuture<BatchSet> batches = encoder.encodeChunks(chunks, queue)
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        copied.complete(null);
                    } else {
                        copied.completeExceptionally(failure);
                    }
                });
        return new Write(copied, submitPart(chunks, batches, commits));
    }

    @Override
    public boolean tryAbandon() {
        if (outcome.compareAndExchange(Outcome.UNDECIDED, Outcome.ABANDONED) == Outcome.COMMITTING) {
            return false;
        }
        close();
        return true;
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

    private <T> CompletableFuture<T> submitPrepared(Supplier<T> write) {
        CompletableFuture<?> lastPreparation = preparation;
        return submitWrite(commitAction, () -> {
            lastPreparation.join();
            return write.get();
        });
    }

    private <T> CompletableFuture<T> submitTransaction(Supplier<T> transaction) {
        CompletableFuture<T> result = submitPrepared(transaction);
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

    private CompletableFuture<Map<LogPartition, OffsetRange>> submitPart(
            List<RecordChunk> chunks, CompletableFuture<BatchSet> batches, boolean commits) {
        Set<LogPartition> partitions = chunks.stream()
                .filter(chunk -> chunk.records().length() > 0)
                .map(RecordChunk::partition)
                .collect(Collectors.toSet());
        var written = commits
                ? submitTransaction(() -> writeTransaction(partitions, batches))
                : submitPrepared(() -> writePart(partitions, batches, /* hasSeveralParts= */ true));
        return written.whenComplete((_, _) -> {
            var _ = batches.thenAccept(BatchSet::close);
        });
    }

    private Map<LogPartition, OffsetRange> writeTransaction(
            Set<LogPartition> partitions, CompletableFuture<BatchSet> batches) {
        Map<LogPartition, OffsetRange> offsets = writePart(partitions, batches, /* hasSeveralParts= */ false);
        // The coordinator refuses to commit a transaction without partitions.
        if (sender != null) {
            if (outcome.compareAndExchange(Outcome.UNDECIDED, Outcome.COMMITTING) == Outcome.ABANDONED) {
                throw new LogException(
                        LogException.Reason.FENCED, "cannot %s: it was abandoned".formatted(commitAction), null);
            }
            sender = null;
            lastPartitions = Set.copyOf(openPartitions);
            openPartitions.clear();
            knownDisconnectCount = session.getDisconnectCount();
            long startMillis = MonotonicTime.INSTANCE.hiResClockMs();
            endTransaction();
            LOGGER.debug(
                    "writer={} decision_ms={}",
                    producer.transactionalId(),
                    MonotonicTime.INSTANCE.hiResClockMs() - startMillis);
        }
        return offsets;
    }

    private Map<LogPartition, OffsetRange> writePart(
            Set<LogPartition> partitions, CompletableFuture<BatchSet> batches, boolean hasSeveralParts) {
        if (partitions.isEmpty()) {
            return Map.of();
        }
        session.getClient().awaitWriteQuota();
        long startMillis = MonotonicTime.INSTANCE.hiResClockMs();
        if (sender == null) {
            producer = coordinator.adaptTimeout(producer, hasSeveralParts);
            if (addsPartitions()) {
                beginTransaction(partitions);
            }
            sender = new BatchSender(session, producer, encoder::limitBatchBytes);
        } else if (addsPartitions() && !openPartitions.containsAll(partitions)) {
            coordinator.addPartitions(producer, partitions);
        }
        openPartitions.addAll(partitions);
        long addedMillis = MonotonicTime.INSTANCE.hiResClockMs();
        BatchSet encoded = batches.join();
        long encodedMillis = MonotonicTime.INSTANCE.hiResClockMs();
        long byteCount = encoded.countBytes();
        Map<LogPartition, OffsetRange> offsets = sender.sendBatches(encoded.getBatches());
        LOGGER.debug(
                "writer={} partitions={} bytes={} addition_ms={} encoding_ms={} append_ms={}",
                producer.transactionalId(),
                partitions.size(),
                byteCount,
                addedMillis - startMillis,
                encodedMillis - addedMillis,
                MonotonicTime.INSTANCE.hiResClockMs() - encodedMillis);
        return offsets;
    }

    private boolean addsPartitions() {
        return producer.legacyProtocol() || session.getMetadata().getBrokerCount() > 1;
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
        producer = fence.commitTransaction(producer);
        epochUsed = true;
    }
}

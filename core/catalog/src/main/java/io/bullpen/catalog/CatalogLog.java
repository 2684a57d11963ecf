package io.bullpen.catalog;

import io.bullpen.data.Stored;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.PartitionScanner;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.environment.log.RecordCursor;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the catalog partition. Any thread may read it, and the thread of its scope changes it. */
public final class CatalogLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(CatalogLog.class);
    private static final int FETCH_BYTES = 8 << 20;
    private static final int FETCH_WAIT_MILLIS = 1000;
    private static final int SHORT_FETCH_WAIT_MILLIS = 200;
    /** The log counts as silent when an answer is this late. */
    private static final int MAX_ANSWER_DELAY_MILLIS = 500;

    private static final int RETRY_MILLIS = 200;

    private final LogService log;
    private final LogPartition partition;
    private final Scope scope;
    private final Consumer<Catalog> listener;
    private final CatalogCodec codec = new CatalogCodec();
    private final NavigableMap<Long, CompletableFuture<Catalog>> waitersByOffset = new TreeMap<>();
    private volatile Catalog catalog = Catalog.EMPTY;
    private @Nullable String topicId;
    private volatile long nextOffset;
    private long lastFingerprint = ReadPosition.UNKNOWN_FINGERPRINT;
    private int fetchWaitMillis = FETCH_WAIT_MILLIS;
    private int nextFetchWaitMillis = FETCH_WAIT_MILLIS;

    /** The catalog reflects all records below it. It trails {@code nextOffset} from a deleted range to the next snapshot. */
    private long appliedOffset;

    private volatile long lastFetchMillis;
    private volatile BooleanSupplier isThrottled = () -> false;

    /** The changes that produce catalog version {@code version}. */
    public record Transaction(
            @Stored("version") long version,
            @Stored("changes") List<CatalogChange> changes) {}

    /** A corrupt catalog fails {@code scope}. {@code listener} sees increasing versions, but not every version. */
    public CatalogLog(LogService log, Namespace namespace, Scope scope, Consumer<Catalog> listener) {
        this.log = log;
        this.partition = namespace.getCatalogPartition();
        this.scope = scope;
        this.listener = listener;
        lastFetchMillis = scope.getElapsedMillis();
    }

    /** Reads the catalog once, including every transaction that was acknowledged before the call. */
    public static CompletableFuture<Catalog> readCatalog(LogService log, Namespace namespace) {
        return replayCatalog(log, namespace, _ -> {});
    }

    /** Like {@link #readCatalog}, and passes every version that the topic retains to {@code versionVisitor} at least once. */
    public static CompletableFuture<Catalog> replayCatalog(
            LogService log, Namespace namespace, Consumer<Catalog> versionVisitor) {
        LogPartition partition = namespace.getCatalogPartition();
        return log.listOffsets(partition.topic())
                .thenCompose(offsets -> replayRange(log, partition, offsets.getFirst(), versionVisitor));
    }

    /** Fences the current writer of the catalog, completes what it has left unfinished, and returns its successor. */
    public CompletableFuture<LogWriter> openWriter(Namespace namespace) {
        String writerId = namespace.getCatalogWriterId();
        Stream<String> fixedTopics = Stream.of(
                partition.topic(), namespace.getSharedPositionPartition().topic());
        return checkTopic()
                .thenCombine(
                        log.listTopics(namespace.getPositionTopicPrefix()),
                        (_, positionTopics) -> Stream.concat(fixedTopics, positionTopics.stream())
                                .toList())
                .thenCompose(topics -> log.fenceWriters(List.of(writerId), topics))
                .thenCompose(_ -> log.openWriter(writerId));
    }

    public void start() {
        LogReader reader = log.openReader();
        scope.addCloseAction(reader::close);
        isThrottled = reader::isThrottled;
        lastFetchMillis = scope.getElapsedMillis();
        fetchRecords(reader);
    }

    /** Returns true if a fetch has succeeded recently, with or without records. Runs on the thread of the scope. */
    public boolean isConnected() {
        return scope.getElapsedMillis() - lastFetchMillis < fetchWaitMillis + MAX_ANSWER_DELAY_MILLIS;
    }

    /** Shortens the next fetches, so that {@link #isConnected} notices an outage sooner. Runs on the thread of the scope. */
    public void setFrequentFetches(boolean frequent) {
        nextFetchWaitMillis = frequent ? SHORT_FETCH_WAIT_MILLIS : FETCH_WAIT_MILLIS;
    }

    /** Returns the time since a fetch last succeeded, or 0 during a quota's delay. It is at most about a second while the log answers. */
    public long getSilenceMillis() {
        return isThrottled() ? 0 : scope.getElapsedMillis() - lastFetchMillis;
    }

    /** Returns true if the log answers, but a quota delays the fetches. */
    public boolean isThrottled() {
        return isThrottled.getAsBoolean();
    }

    public Catalog getCatalog() {
        return catalog;
    }

    /**
     * Returns a catalog with every transaction that was acknowledged before the call. The last stable offset would not
     * do, because a commit is acknowledged before its marker is written.
     */
    public CompletableFuture<Catalog> readToEnd() {
        return listCheckedOffsets()
                .thenComposeAsync(
                        offsets -> offsets.getFirst().end() <= appliedOffset
                                ? CompletableFuture.completedFuture(catalog)
                                : waitersByOffset.computeIfAbsent(
                                        offsets.getFirst().end(), _ -> new CompletableFuture<>()),
                        scope);
    }

    public RecordChunk encodeTransaction(Transaction transaction) {
        return CatalogCodec.encodeTransaction(partition, transaction);
    }

    /** Lazily encodes {@code transaction} and any snapshot that it takes. The chunks may be committed separately, in order. */
    public Iterator<RecordChunk> encodeChunks(Transaction transaction) {
        return CatalogCodec.encodeChunks(partition, transaction, catalog);
    }

    /** Returns true if the leader should record a {@link CatalogChange.TakeSnapshot}. Runs on the thread of the scope. */
    public boolean isSnapshotDue() {
        return codec.isSnapshotDue(scope.getEpochMillis());
    }

    /** Deletes the records before the latest snapshot. */
    public CompletableFuture<Void> deleteHistory() {
        return readToEnd().thenComposeAsync(_ -> log.deleteRecords(partition, codec.getTruncationOffset()), scope);
    }

    /** Applies a transaction that this node has committed, without waiting to read it back. */
    public void applyCommitted(Transaction transaction) {
        publishCatalog(CatalogCodec.applyTransaction(catalog, transaction));
    }

    /**
     * Remembers the topic's ID, and fails the scope if it has changed. The broker of another cluster may have taken the
     * address, and this node must neither apply that catalog to its own, nor write to it.
     */
    private CompletableFuture<Void> checkTopic() {
        return log.describeTopic(partition.topic())
                .thenAcceptAsync(
                        description -> {
                            String currentId = description
                                    .orElseThrow(() -> new LogException(
                                            LogException.Reason.UNAVAILABLE,
                                            "topic \"%s\" does not exist".formatted(partition.topic()),
                                            null))
                                    .id();
                            if (topicId != null && !topicId.equals(currentId)) {
                                var failure = new IllegalStateException(
                                        "topic \"%s\" has the ID %s instead of %s, so it belongs to another cluster; check --kafka"
                                                .formatted(partition.topic(), currentId, topicId));
                                scope.execute(() -> scope.fail(failure));
                                throw failure;
                            }
                            topicId = currentId;
                        },
                        scope);
    }

    /** Fails the scope if the topic ends below what this node has read. An older copy of the broker has the same topic ID. */
    private CompletableFuture<List<OffsetRange>> listCheckedOffsets() {
        long readOffset = nextOffset;
        return log.listOffsets(partition.topic()).thenApply(offsets -> {
            if (offsets.getFirst().end() < readOffset) {
                var failure = new IllegalStateException(
                        "topic \"%s\" ends at offset %d, but this node has read up to %d, so Kafka has an older copy or belongs to another cluster; restart all nodes"
                                .formatted(partition.topic(), offsets.getFirst().end(), readOffset));
                scope.execute(() -> scope.fail(failure));
                throw failure;
            }
            return offsets;
        });
    }

    private void fetchRecords(LogReader reader) {
        if (topicId == null) {
            scope.whenDone(checkTopic(), _ -> fetchRecords(reader), failure -> retryFetch(reader, failure));
            return;
        }
        fetchWaitMillis = nextFetchWaitMillis;
        scope.whenDone(
                reader.fetch(List.of(createFetch()), fetchWaitMillis),
                results -> {
                    applyRecords(results.getFirst());
                    fetchRecords(reader);
                },
                failure -> {
                    if (LogException.isDataMissing(failure)) {
                        skipDeletedRecords(reader, failure);
                    } else {
                        retryFetch(reader, failure);
                    }
                });
    }

    /** A request for all records compares {@code lastFingerprint} only after a new connection, and any other one each time. */
    private PartitionFetch createFetch() {
        return lastFingerprint == ReadPosition.UNKNOWN_FINGERPRINT
                ? new PartitionFetch(partition, topicId, nextOffset, FETCH_BYTES)
                : new PartitionFetch(partition, topicId, nextOffset, FETCH_BYTES, ReadPosition.UNKNOWN_EPOCH)
                        .withLastFingerprint(lastFingerprint);
    }

    /** Fails the scope if the last batch that was read has been replaced, as in an older copy that has grown since. */
    private void retryUnlessReplaced(LogReader reader, Throwable fetchFailure) {
        if (PartitionFetch.reportsCompaction(String.valueOf(fetchFailure.getMessage()), partition.topic())) {
            lastFingerprint = ReadPosition.UNKNOWN_FINGERPRINT;
        }
        if (lastFingerprint == ReadPosition.UNKNOWN_FINGERPRINT) {
            retryFetch(reader, fetchFailure);
            return;
        }
        scope.whenDone(
                reader.fetch(List.of(createFetch().createLastBatchFetch()), 0),
                results -> {
                    long fingerprint = results.getFirst().findFingerprint(nextOffset);
                    if (fingerprint == ReadPosition.UNKNOWN_FINGERPRINT || fingerprint == lastFingerprint) {
                        retryFetch(reader, fetchFailure);
                    } else {
                        scope.fail(new IllegalStateException(
                                "topic \"%s\" has other records below offset %d than this node has read, so Kafka has an older copy; restart all nodes"
                                        .formatted(partition.topic(), nextOffset)));
                    }
                },
                failure -> retryFetch(reader, failure));
    }

    private void skipDeletedRecords(LogReader reader, Throwable fetchFailure) {
        scope.whenDone(
                checkTopic().thenCompose(_ -> listCheckedOffsets()),
                offsets -> {
                    OffsetRange retained = offsets.getFirst();
                    if (retained.start() <= nextOffset) {
                        retryUnlessReplaced(reader, fetchFailure);
                        return;
                    }
                    nextOffset = retained.start();
                    lastFingerprint = ReadPosition.UNKNOWN_FINGERPRINT;
                    codec.skipToSnapshot(retained);
                    fetchRecords(reader);
                },
                failure -> retryFetch(reader, failure));
    }

    private void retryFetch(LogReader reader, Throwable failure) {
        LOGGER.info("Cannot read {} yet: {}", partition, failure.getMessage());
        scope.schedule(RETRY_MILLIS, () -> fetchRecords(reader));
    }

    private void applyRecords(FetchedRecords fetched) {
        Catalog updated = catalog;
        while (fetched.records().advance()) {
            updated = codec.applyRecord(updated, fetched.records());
        }
        lastFetchMillis = scope.getElapsedMillis();
        if (fetched.nextOffset() > nextOffset) {
            lastFingerprint = fetched.findFingerprint(fetched.nextOffset());
        }
        nextOffset = fetched.nextOffset();
        if (codec.checkComplete(nextOffset)) {
            appliedOffset = nextOffset;
        }
        publishCatalog(updated);
        while (!waitersByOffset.isEmpty() && waitersByOffset.firstKey() <= appliedOffset) {
            waitersByOffset.pollFirstEntry().getValue().complete(catalog);
        }
    }

    private void publishCatalog(Catalog updated) {
        if (updated.version() > catalog.version()) {
            catalog = updated;
            listener.accept(updated);
        }
    }

    /** Starts again if a compaction deletes a part of {@code range} before it is read. */
    private static CompletableFuture<Catalog> replayRange(
            LogService log, LogPartition partition, OffsetRange range, Consumer<Catalog> versionVisitor) {
        CatalogCodec codec = new CatalogCodec();
        if (range.start() > 0) {
            codec.skipToSnapshot(range);
        }
        AtomicReference<Catalog> result = new AtomicReference<>(Catalog.EMPTY);
        Consumer<RecordCursor> visitor = record -> {
            Catalog updated = codec.applyRecord(Objects.requireNonNull(result.get()), record);
            result.set(updated);
            versionVisitor.accept(updated);
        };
        return PartitionScanner.scanRange(log, Runnable::run, partition, range, visitor)
                .thenApply(_ -> {
                    var _ = codec.checkComplete(range.end());
                    return Objects.requireNonNull(result.get());
                })
                .exceptionallyCompose(failure -> LogException.isDataMissing(failure)
                        ? log.listOffsets(partition.topic())
                                .thenCompose(offsets -> offsets.getFirst().start() > range.start()
                                        ? replayRange(log, partition, offsets.getFirst(), versionVisitor)
                                        : CompletableFuture.failedFuture(failure))
                        : CompletableFuture.failedFuture(failure));
    }
}

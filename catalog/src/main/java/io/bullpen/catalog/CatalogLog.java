package io.bullpen.catalog;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.PartitionScanner;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.logical.LogicalNode;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the catalog partition. Any thread may read it, and the thread of its scope changes it. */
public final class CatalogLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(CatalogLog.class);
    private static final Json JSON =
            new Json(CatalogChange.class, DataflowChange.class, LogicalNode.class, Expression.class);
    private static final int FETCH_BYTES = 8 << 20;
    private static final int FETCH_WAIT_MILLIS = 1000;
    private static final int RETRY_MILLIS = 200;

    private final LogService log;
    private final LogPartition partition;
    private final Scope scope;
    private final Consumer<Catalog> listener;
    private final ByteWriter partialTransaction = new ByteWriter();
    private final NavigableMap<Long, CompletableFuture<Catalog>> waitersByOffset = new TreeMap<>();
    private volatile Catalog catalog = Catalog.EMPTY;
    private long nextOffset;
    private long lastFetchMillis;

    /** The changes that produce catalog version {@code version}. */
    public record Transaction(long version, List<CatalogChange> changes) {}

    /** A corrupt catalog fails {@code scope}. {@code listener} sees increasing versions, but not every version. */
    public CatalogLog(LogService log, Namespace namespace, Scope scope, Consumer<Catalog> listener) {
        this.log = log;
        this.partition = namespace.getCatalogPartition();
        this.scope = scope;
        this.listener = listener;
    }

    /** Reads the catalog once, including every transaction that was acknowledged before the call. */
    public static CompletableFuture<Catalog> readCatalog(LogService log, Namespace namespace) {
        return replayCatalog(log, namespace, _ -> {});
    }

    /** Like {@link #readCatalog}, and passes every version to {@code versionVisitor} at least once. */
    public static CompletableFuture<Catalog> replayCatalog(
            LogService log, Namespace namespace, Consumer<Catalog> versionVisitor) {
        AtomicReference<Catalog> result = new AtomicReference<>(Catalog.EMPTY);
        ByteWriter partial = new ByteWriter();
        Consumer<RecordCursor> visitor =
                record -> versionVisitor.accept(result.updateAndGet(current -> applyRecord(current, record, partial)));
        return PartitionScanner.scanAll(log, Runnable::run, namespace.getCatalogPartition(), visitor)
                .thenApply(_ -> Objects.requireNonNull(result.get()));
    }

    public void start() {
        LogReader reader = log.openReader();
        scope.addCloseAction(reader::close);
        lastFetchMillis = scope.getElapsedMillis();
        fetchRecords(reader);
    }

    /** Returns true if a fetch has succeeded recently, with or without records. Runs on the thread of the scope. */
    public boolean isConnected() {
        return scope.getElapsedMillis() - lastFetchMillis < FETCH_WAIT_MILLIS * 3 / 2;
    }

    public Catalog getCatalog() {
        return catalog;
    }

    /**
     * Returns a catalog with every transaction that was acknowledged before the call. The last stable offset would not
     * do, because a commit is acknowledged before its marker is written.
     */
    public CompletableFuture<Catalog> readToEnd() {
        return log.listOffsets(partition.topic())
                .thenComposeAsync(
                        offsets -> offsets.getFirst().end() <= nextOffset
                                ? CompletableFuture.completedFuture(catalog)
                                : waitersByOffset.computeIfAbsent(
                                        offsets.getFirst().end(), _ -> new CompletableFuture<>()),
                        scope);
    }

    public RecordChunk encodeTransaction(Transaction transaction) {
        return StoredFormat.CATALOG.encodeRecords(
                partition, Long.toString(transaction.version()), JSON.encodeValue(transaction));
    }

    /** Applies a transaction that this node has committed, without waiting to read it back. */
    public void applyCommitted(Transaction transaction) {
        publishCatalog(applyTransaction(catalog, transaction));
    }

    private void fetchRecords(LogReader reader) {
        scope.whenDone(
                reader.fetch(List.of(new PartitionFetch(partition, null, nextOffset, FETCH_BYTES)), FETCH_WAIT_MILLIS),
                results -> {
                    applyRecords(results.getFirst());
                    fetchRecords(reader);
                },
                failure -> {
                    LOGGER.info("Cannot read {} yet: {}", partition, failure.getMessage());
                    scope.schedule(RETRY_MILLIS, () -> fetchRecords(reader));
                });
    }

    private void applyRecords(FetchedRecords fetched) {
        Catalog updated = catalog;
        while (fetched.records().advance()) {
            updated = applyRecord(updated, fetched.records(), partialTransaction);
        }
        lastFetchMillis = scope.getElapsedMillis();
        nextOffset = fetched.nextOffset();
        publishCatalog(updated);
        while (!waitersByOffset.isEmpty() && waitersByOffset.firstKey() <= nextOffset) {
            waitersByOffset.pollFirstEntry().getValue().complete(catalog);
        }
    }

    private void publishCatalog(Catalog updated) {
        if (updated.version() > catalog.version()) {
            catalog = updated;
            listener.accept(updated);
        }
    }

    private static Catalog applyRecord(Catalog current, RecordCursor record, ByteWriter partial) {
        if (!StoredFormat.CATALOG.decodeRecord(record, partial)) {
            return current;
        }
        Transaction transaction = JSON.decodeValue(partial.toSlice(), Transaction.class);
        partial.setLength(0);
        return applyTransaction(current, transaction);
    }

    private static Catalog applyTransaction(Catalog current, Transaction transaction) {
        if (transaction.version() > current.version() + 1) {
            throw new QueryException(
                    SqlState.DATA_CORRUPTED,
                    "the catalog topic has lost records: version %d follows version %d"
                            .formatted(transaction.version(), current.version()));
        }
        return transaction.version() > current.version() ? current.apply(transaction.changes()) : current;
    }
}

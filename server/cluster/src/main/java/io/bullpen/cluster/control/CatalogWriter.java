package io.bullpen.cluster.control;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.Namespace;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.RecordChunk;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The leader's writer. All leaders use one transactional ID, so opening it fences the predecessor. Any failure ends
 * the term, because the outcome of the transaction is then unknown until the catalog has been read again.
 */
public final class CatalogWriter {
    private final Scope term;
    private final CatalogLog catalogLog;
    private final LogWriter writer;
    private final LogPartition leasePartition;
    private CompletableFuture<?> lastCommit = CompletableFuture.completedFuture(null);
    private CompletableFuture<?> lastRenewal = lastCommit;
    private @Nullable CompletableFuture<Catalog> lastAppend;
    private CompletableFuture<Void> lastChunk = CompletableFuture.allOf();
    private long lastCommitMillis = Long.MIN_VALUE;

    public CatalogWriter(Scope term, CatalogLog catalogLog, LogWriter writer, Namespace namespace) {
        this.term = term;
        this.catalogLog = catalogLog;
        this.writer = writer;
        leasePartition = namespace.getLeasePartition();
    }

    public Catalog getCatalog() {
        return catalogLog.getCatalog();
    }

    public boolean isConnected() {
        return catalogLog.isConnected();
    }

    /** Records one transaction. The caller waits for it before it appends another. */
    public CompletableFuture<Catalog> appendChanges(List<CatalogChange> changes) {
        CatalogLog.Transaction transaction =
                new CatalogLog.Transaction(getCatalog().version() + 1, changes);
        lastAppend = commitChunks(catalogLog.encodeChunks(transaction))
                .thenApplyAsync(
                        _ -> {
                            catalogLog.applyCommitted(transaction);
                            return getCatalog();
                        },
                        term);
        return lastAppend;
    }

    /** Returns a catalog that includes the transaction in progress. */
    public CompletableFuture<Catalog> awaitCatalog() {
        return lastAppend == null || lastAppend.isDone() ? CompletableFuture.completedFuture(getCatalog()) : lastAppend;
    }

    /** Shows the standbys that this leader can still write. Renewals do not queue, so slow ones starve nothing. */
    public void renewLease() {
        if (lastRenewal.isDone()) {
            lastRenewal = enqueueCommit(() -> writer.commitMarker(leasePartition));
        }
    }

    public boolean isRenewing() {
        return !lastRenewal.isDone();
    }

    /** Returns true if a commit has succeeded within the last {@code maxAgeMillis}. */
    public boolean hasCommittedWithin(long maxAgeMillis) {
        return lastCommitMillis > term.getElapsedMillis() - maxAgeMillis;
    }

    /** Waits for a quota outside the queue, because a standby would take over while the lease renewals wait too. */
    public CompletableFuture<Void> commitChunk(RecordChunk chunk) {
        long throttleMillis = writer.getThrottleMillis();
        if (throttleMillis > 0 || !lastChunk.isDone()) {
            CompletableFuture<Void> elapsed = new CompletableFuture<>();
            term.whenDone(lastChunk, _ -> term.schedule(throttleMillis, () -> elapsed.complete(null)));
            return elapsed.thenCompose(_ -> commitChunk(chunk));
        }
        lastChunk = enqueueCommit(() -> writer.commit(List.of(chunk)));
        return lastChunk;
    }

    /** Holds at most two chunks in memory, and lets lease renewals run between the commits. */
    private CompletableFuture<Void> commitChunks(Iterator<RecordChunk> chunks) {
        CompletableFuture<Void> committed = commitChunk(chunks.next());
        return chunks.hasNext() ? committed.thenComposeAsync(_ -> commitChunks(chunks), term) : committed;
    }

    private <T> CompletableFuture<Void> enqueueCommit(Supplier<CompletableFuture<T>> commit) {
        CompletableFuture<Void> committed = new CompletableFuture<>();
        term.whenDone(lastCommit.thenCompose(_ -> commit.get()), _ -> {
            lastCommitMillis = term.getElapsedMillis();
            committed.complete(null);
        });
        lastCommit = committed;
        return committed;
    }
}

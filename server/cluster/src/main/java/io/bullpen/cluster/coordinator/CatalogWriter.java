package io.bullpen.cluster.coordinator;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.Namespace;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.EncodedRecords;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.RecordChunk;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The leader's writer. All leaders use one transactional ID, so opening it fences the predecessor. Any failure ends
 * the term, because the outcome of the transaction is then unknown until the catalog has been read again.
 */
final class CatalogWriter {
    private final Scope term;
    private final CatalogLog catalogLog;
    private final LogWriter writer;
    private final RecordChunk leaseRecord;
    private CompletableFuture<?> lastCommit = CompletableFuture.completedFuture(null);
    private CompletableFuture<?> lastRenewal = lastCommit;

    CatalogWriter(Scope term, CatalogLog catalogLog, LogWriter writer, Namespace namespace) {
        this.term = term;
        this.catalogLog = catalogLog;
        this.writer = writer;
        ByteWriter record = new ByteWriter();
        EncodedRecords.appendRecord(record, null, ByteSlice.EMPTY);
        leaseRecord = new RecordChunk(namespace.getLeasePartition(), record.toSlice());
    }

    Catalog getCatalog() {
        return catalogLog.getCatalog();
    }

    boolean isConnected() {
        return catalogLog.isConnected();
    }

    /** Records one transaction. The caller waits for it before it appends another. */
    CompletableFuture<Catalog> appendChanges(List<CatalogChange> changes) {
        CatalogLog.Transaction transaction =
                new CatalogLog.Transaction(getCatalog().version() + 1, changes);
        return commitChunk(catalogLog.encodeTransaction(transaction))
                .thenApplyAsync(
                        _ -> {
                            catalogLog.applyCommitted(transaction);
                            return getCatalog();
                        },
                        term);
    }

    /** Shows the standbys that this leader can still write. Renewals do not queue, so slow ones starve nothing. */
    void renewLease() {
        if (lastRenewal.isDone()) {
            lastRenewal = commitChunk(leaseRecord);
        }
    }

    CompletableFuture<Void> commitChunk(RecordChunk chunk) {
        CompletableFuture<Void> committed = new CompletableFuture<>();
        term.whenDone(lastCommit.thenCompose(_ -> writer.commit(List.of(chunk))), _ -> committed.complete(null));
        lastCommit = committed;
        return committed;
    }
}

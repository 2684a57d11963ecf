package io.bullpen.cluster.worker;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.DataflowChange;
import io.bullpen.catalog.Merge;
import io.bullpen.catalog.Namespace;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.LogWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a hold or a pending merge whose leader has failed without a successor. A timeout alone would be unsafe, because
 * a paused leader could still record its change. So this does what a new leader does: it fences the catalog's writer,
 * reads the catalog to its end, and appends a transaction.
 */
final class HoldExpiry {
    private static final Logger LOGGER = LoggerFactory.getLogger(HoldExpiry.class);

    /** A hold that ends within this time causes no request. */
    private static final int FIRST_POLL_MILLIS = 1000;

    /** Twice the timeout of a standby, which should take over first. */
    private static final int LEASE_TIMEOUT_MILLIS = 8000;

    private static final long UNKNOWN_OFFSET = -1;

    private final LogService log;
    private final Namespace namespace;
    private final CatalogLog catalogLog;
    private final Scope scope;
    private long watchedVersion = -1;

    HoldExpiry(NodeEnvironment environment, CatalogLog catalogLog, Scope scope) {
        log = environment.log();
        namespace = environment.namespace();
        this.catalogLog = catalogLog;
        this.scope = scope;
    }

    /** Ensures that a transaction follows catalog version {@code version}, at which a local sequencer waits. */
    void watchVersion(long version) {
        if (version > watchedVersion) {
            watchedVersion = version;
            scope.schedule(FIRST_POLL_MILLIS, () -> pollLease(version, UNKNOWN_OFFSET));
        }
    }

    private void pollLease(long version, long previousOffset) {
        if (catalogLog.getCatalog().version() > version) {
            return;
        }
        CompletableFuture<Long> leaseOffset = log.listOffsets(
                        namespace.getLeasePartition().topic())
                .thenApply(offsets -> offsets.getFirst().end())
                .thenComposeAsync(
                        offset -> offset == previousOffset
                                ? endHold(version).thenApply(_ -> offset)
                                : CompletableFuture.completedFuture(offset),
                        scope)
                .exceptionally(failure -> {
                    LOGGER.info("Cannot end the hold at catalog version {} yet: {}", version, failure.getMessage());
                    return UNKNOWN_OFFSET;
                });
        scope.whenDone(
                leaseOffset,
                offset ->
                        scope.schedule(log.getPollDelayMillis(LEASE_TIMEOUT_MILLIS), () -> pollLease(version, offset)));
    }

    private CompletableFuture<Void> endHold(long version) {
        LOGGER.warn("No coordinator leads; ending the hold at catalog version {}", version);
        return catalogLog
                .openWriter(namespace)
                .thenComposeAsync(
                        writer -> catalogLog
                                .readToEnd()
                                .thenComposeAsync(
                                        catalog -> catalog.version() == version
                                                ? cancelMerges(writer, catalog)
                                                : CompletableFuture.allOf(),
                                        scope)
                                .whenComplete((_, _) -> writer.close()),
                        scope);
    }

    /** Appends a transaction even if no merge is pending. */
    private CompletableFuture<Void> cancelMerges(LogWriter writer, Catalog catalog) {
        List<CatalogChange> changes = catalog.dataflows().values().stream()
                .flatMap(dataflow -> dataflow.merges().stream()
                        .filter(Merge::isPending)
                        .map(merge -> new DataflowChange.RemoveMerge(merge.sourceId()).forDataflow(dataflow.id())))
                .toList();
        var transaction = new CatalogLog.Transaction(catalog.version() + 1, changes);
        return CompletableFuture.allOf(writer.commit(List.of(catalogLog.encodeTransaction(transaction))));
    }
}

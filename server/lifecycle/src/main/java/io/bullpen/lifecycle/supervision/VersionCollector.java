package io.bullpen.lifecycle.supervision;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.SaturatingMath;
import io.bullpen.environment.Scope;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.schema.ReferenceBudget;
import io.bullpen.plan.logical.ChangesNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Frees the older half of a reference table's earlier versions when they exceed their allowance. Until then they serve the
 * verifier and queries that start in the past. A version that a recovery or a resumption could join is never freed.
 */
record VersionCollector(ClusterControl control, Scope term) {
    private static final int POLL_MILLIS = 2000;
    private static final long MIN_ALLOWED_BYTES = 128 << 20;

    /** A large table keeps this many complete reloads, if there is room. */
    private static final int ALLOWED_RELOAD_COUNT = 2;

    void start() {
        term.repeatWithDelay(
                POLL_MILLIS,
                () -> listChanges(control.getCatalog()).isEmpty()
                        ? CompletableFuture.allOf()
                        : control.recordChanges(this::listChanges));
    }

    private List<CatalogChange> listChanges(Catalog catalog) {
        return catalog.references().values().stream()
                .flatMap(entry -> Stream.concat(findDueChange(catalog, entry), findChange(catalog, entry)))
                .limit(1)
                .toList();
    }

    /** Statements see a scheduled change once a reader has passed it, or, without readers, the clock. */
    private Stream<CatalogChange> findDueChange(Catalog catalog, ReferenceEntry entry) {
        if (entry.schedule().isEmpty()) {
            return Stream.empty();
        }
        String table = entry.table().name();
        long timeNanos = CatalogLookup.listCurrentQueries(catalog).stream()
                .filter(query -> CatalogLookup.readsTable(query, table))
                .mapToLong(query -> control.getStatus().findPublishedNanos(CatalogLookup.getDataflow(catalog, query)))
                .max()
                .orElse(TimeUnit.MILLISECONDS.toNanos(term.getEpochMillis()));
        return entry.hasDueChange(timeNanos)
                ? Stream.of(new CatalogChange.ApplySchedule(table, timeNanos))
                : Stream.empty();
    }

    private Stream<CatalogChange> findChange(Catalog catalog, ReferenceEntry entry) {
        long obsoleteBytes = entry.estimateBytesBefore(Long.MAX_VALUE);
        long allowedBytes = Math.max(MIN_ALLOWED_BYTES, ALLOWED_RELOAD_COUNT * (entry.getUsedBytes() - obsoleteBytes));
        try (var budget = new ReferenceBudget(catalog, control.getStatus(), entry)) {
            // Every node copies the rows that remain, so that has to free a good part of the table.
            long minFreedBytes = Math.max(1, entry.getUsedBytes() / 8);
            if (obsoleteBytes < Math.max(minFreedBytes, Math.min(allowedBytes, budget.getFreeBytes()))) {
                return Stream.empty();
            }
            long timeNanos = Math.min(
                    entry.findTimeToFree(Math.max(minFreedBytes, obsoleteBytes / 2)),
                    findNeededNanos(catalog, entry.table().name()));
            return entry.estimateBytesBefore(timeNanos) < minFreedBytes
                    ? Stream.empty()
                    : Stream.of(new CatalogChange.FreeVersions(entry.table().name(), timeNanos));
        }
    }

    private long findNeededNanos(Catalog catalog, String table) {
        return catalog.queries().values().stream()
                .filter(query -> CatalogLookup.readsTable(query, table))
                .mapToLong(query -> findNeededNanos(catalog, query))
                .reduce(Long.MAX_VALUE, Math::min);
    }

    private long findNeededNanos(Catalog catalog, QueryEntry query) {
        long checkpointNanos = control.getStatus()
                .findCheckpoint(CatalogLookup.getDataflow(catalog, query))
                .timeNanos();
        boolean mayRun = query.isCurrent()
                || !query.isFinishedAt(checkpointNanos)
                || catalog.findFailure(query.topic())
                        .filter(failure -> failure.computeEndNanos() > checkpointNanos || failure.delaysRemoval())
                        .isPresent();
        // LATEST retracts a row in the version that it joined at the last snapshot.
        long lagNanos = ChangesNode.findIn(query.query().plan())
                .map(changes -> changes.intervalNanos() + 1)
                .orElse(0L);
        return mayRun
                ? Math.max(
                        query.query().startNanos(),
                        SaturatingMath.addSaturated(Math.min(checkpointNanos, query.endNanos()), -lagNanos))
                : Long.MAX_VALUE;
    }
}

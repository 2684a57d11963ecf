package io.bullpen.cluster.coordinator;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.environment.Scope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Removes a dropped query from the catalog once a checkpoint has passed its end, so that no replay runs it again. A
 * replaced query stays while its successor does, because their topic still holds its rows.
 */
final class QueryCollector {
    private static final int POLL_MILLIS = 500;

    private final ClusterControl control;
    private final Scope term;

    QueryCollector(ClusterControl control, Scope term) {
        this.control = control;
        this.term = term;
    }

    void start() {
        term.repeatWithDelay(
                POLL_MILLIS,
                () -> listRemovals(control.getCatalog()).isEmpty()
                        ? CompletableFuture.completedFuture(null)
                        : control.recordChanges(this::listRemovals));
    }

    private List<CatalogChange> listRemovals(Catalog catalog) {
        Map<Integer, Long> checkpointTimes = new HashMap<>();
        catalog.dataflows()
                .forEach((id, dataflow) -> checkpointTimes.put(
                        id, control.getStatus().findCheckpoint(dataflow).timeNanos()));
        Predicate<QueryEntry> finished = entry -> !entry.isCurrent()
                && entry.endNanos() <= checkpointTimes.getOrDefault(entry.dataflowId(), Long.MIN_VALUE);
        Set<String> topicsInUse = catalog.queries().values().stream()
                .filter(finished.negate())
                .map(QueryEntry::topic)
                .collect(Collectors.toSet());
        return catalog.queries().values().stream()
                .filter(entry -> !topicsInUse.contains(entry.topic()))
                .<CatalogChange>map(
                        entry -> new CatalogChange.RemoveQuery(entry.query().id()))
                .toList();
    }
}

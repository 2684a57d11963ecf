package io.bullpen.lifecycle;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.RecentOffsets;
import io.bullpen.cluster.control.StatisticsStore;
import io.bullpen.dataflow.graph.OperatorProfile;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** A copy of the catalog, in which every cut is at the committed event time and a dropped query ends at once. */
final class DryRunControl implements ClusterControl {
    private final ClusterControl cluster;
    private final ClusterStatus status;
    private final StatisticsStore statistics;
    private Catalog catalog;

    DryRunControl(ClusterControl cluster) {
        this.cluster = cluster;
        status = cluster.getStatus();
        statistics = cluster.getStatistics().copy();
        catalog = removeDroppedQueries(cluster.getCatalog());
    }

    @Override
    public synchronized Catalog getCatalog() {
        return catalog;
    }

    @Override
    public boolean isLeader() {
        return cluster.isLeader();
    }

    @Override
    public boolean isDryRun() {
        return true;
    }

    @Override
    public ClusterStatus getStatus() {
        return status;
    }

    @Override
    public RecentOffsets getRecentOffsets() {
        return cluster.getRecentOffsets();
    }

    @Override
    public StatisticsStore getStatistics() {
        return statistics;
    }

    @Override
    public CompletableFuture<List<Map<String, OperatorProfile>>> profileQuery(DataflowEntry dataflow, int queryId) {
        return cluster.profileQuery(dataflow, queryId);
    }

    @Override
    public CompletableFuture<Catalog> updateCatalog(Hold hold, Update update) {
        long cutNanos = getCatalog().dataflows().values().stream()
                .filter(dataflow ->
                        hold instanceof Hold.Steps steps && steps.selector().test(dataflow))
                .mapToLong(status::findPublishedNanos)
                .reduce(Long.MIN_VALUE, Math::max);
        return update.computeChanges(getCatalog(), cutNanos).thenApply(this::applyChanges);
    }

    @Override
    public void deferNewDataflows(QueryGroup group, CompletableFuture<?> creation) {}

    @Override
    public CompletableFuture<Catalog> removeDataflow(int dataflowId, Predicate<Catalog> condition) {
        return recordChanges(
                latest -> condition.test(latest) ? List.of(new CatalogChange.RemoveDataflow(dataflowId)) : List.of());
    }

    private synchronized Catalog applyChanges(List<CatalogChange> changes) {
        catalog = removeDroppedQueries(catalog.apply(changes));
        return catalog;
    }

    private static Catalog removeDroppedQueries(Catalog catalog) {
        Set<String> currentTopics = CatalogLookup.listCurrentQueries(catalog).stream()
                .map(QueryEntry::topic)
                .collect(Collectors.toSet());
        return catalog.apply(catalog.queries().values().stream()
                .filter(entry -> !currentTopics.contains(entry.topic()))
                .<CatalogChange>map(
                        entry -> new CatalogChange.RemoveQuery(entry.query().id()))
                .toList());
    }
}

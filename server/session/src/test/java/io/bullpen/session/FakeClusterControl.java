package io.bullpen.session;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.RecentOffsets;
import io.bullpen.cluster.control.StatisticsStore;
import io.bullpen.dataflow.graph.OperatorProfile;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** A coordinator without workers, whose earliest cut and status the test sets. */
final class FakeClusterControl implements ClusterControl {
    volatile Catalog catalog = Catalog.EMPTY;
    /** What another leader has recorded, and this coordinator has yet to read. */
    volatile Catalog unreadCatalog = Catalog.EMPTY;

    volatile ClusterStatus status = new ClusterStatus(List.of());
    final StatisticsStore statistics = new StatisticsStore();
    private final RecentOffsets recentOffsets = new RecentOffsets();
    volatile List<Map<String, OperatorProfile>> profiles = List.of();
    volatile Function<byte[], CompletableFuture<Optional<byte[]>>> scanner = ClusterControl.super::scanOnWorker;
    volatile Runnable afterUpdate = () -> {};
    volatile Hold lastHold = new Hold.Nothing();
    final Map<Integer, Long> earliestCutsByDataflow = new ConcurrentHashMap<>();

    @Override
    public Catalog getCatalog() {
        return catalog;
    }

    @Override
    public CompletableFuture<Catalog> readLatestCatalog() {
        if (unreadCatalog.version() > catalog.version()) {
            catalog = unreadCatalog;
        }
        return CompletableFuture.completedFuture(catalog);
    }

    @Override
    public RecentOffsets getRecentOffsets() {
        return recentOffsets;
    }

    @Override
    public StatisticsStore getStatistics() {
        return statistics;
    }

    @Override
    public CompletableFuture<List<Map<String, OperatorProfile>>> profileQuery(DataflowEntry dataflow, int queryId) {
        return CompletableFuture.completedFuture(profiles);
    }

    @Override
    public CompletableFuture<Optional<byte[]>> scanOnWorker(byte[] request) {
        return scanner.apply(request);
    }

    @Override
    public boolean isLeader() {
        return true;
    }

    @Override
    public ClusterStatus getStatus() {
        return status;
    }

    @Override
    public CompletableFuture<Catalog> updateCatalog(Hold hold, Update update) {
        lastHold = hold;
        long earliestCutNanos = catalog.dataflows().values().stream()
                .filter(dataflow ->
                        hold instanceof Hold.Steps steps && steps.selector().test(dataflow))
                .mapToLong(dataflow -> earliestCutsByDataflow.getOrDefault(dataflow.id(), Long.MIN_VALUE))
                .reduce(Long.MIN_VALUE, Math::max);
        return update.computeChanges(catalog, earliestCutNanos)
                .thenApply(this::applyChanges)
                .whenComplete((_, _) -> afterUpdate.run());
    }

    @Override
    public void deferNewDataflows(QueryGroup group, CompletableFuture<?> creation) {}

    @Override
    public CompletableFuture<Catalog> removeDataflow(int dataflowId, Predicate<Catalog> condition) {
        return CompletableFuture.completedFuture(applyChanges(List.of(new CatalogChange.RemoveDataflow(dataflowId))));
    }

    Catalog applyChanges(List<CatalogChange> changes) {
        Catalog updated = catalog.apply(changes);
        catalog = updated;
        return updated;
    }
}

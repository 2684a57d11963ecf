package io.bullpen.console;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.StatisticsStore;
import io.bullpen.dataflow.graph.OperatorProfile;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** A coordinator whose catalog, role and status the test sets. */
final class FixedCluster implements ClusterControl {
    volatile Catalog catalog = Catalog.EMPTY;
    volatile boolean leader = true;
    volatile boolean catalogLoaded = true;
    volatile ClusterStatus status = new ClusterStatus(List.of());

    @Override
    public Catalog getCatalog() {
        return catalog;
    }

    @Override
    public boolean hasLoadedCatalog() {
        return catalogLoaded;
    }

    @Override
    public boolean isLeader() {
        return leader;
    }

    @Override
    public ClusterStatus getStatus() {
        return status;
    }

    @Override
    public StatisticsStore getStatistics() {
        return new StatisticsStore();
    }

    @Override
    public CompletableFuture<List<Map<String, OperatorProfile>>> profileQuery(DataflowEntry dataflow, int queryId) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Catalog> updateCatalog(Hold hold, Update update) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void deferNewDataflows(QueryGroup group, CompletableFuture<?> creation) {}

    @Override
    public CompletableFuture<Catalog> removeDataflow(int dataflowId, Predicate<Catalog> condition) {
        throw new UnsupportedOperationException();
    }
}

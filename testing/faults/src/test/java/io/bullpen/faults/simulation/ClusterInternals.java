package io.bullpen.faults.simulation;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.Generation;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.session.status.QueryProgress;
import io.bullpen.simulation.Simulator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What the test of a mechanism may read and change, and the test of a promise may not. */
interface ClusterInternals {
    SimulatedCluster getCluster();

    Simulator getSimulator();

    Catalog readCatalog();

    QueryProgress describeQuery(String query);

    /** Counts the shards of the first dataflow that has tasks. */
    default int countAssignedShards() {
        return getCatalog().listAssignedSlots().stream()
                .mapToInt(Generation.TaskSlot::shardCount)
                .sum();
    }

    /** Records {@code changes} after the next statement has taken its catalog, and before that statement's transaction. */
    default void recordAfterDelay(List<CatalogChange> changes) {
        CompletableFuture<List<CatalogChange>> delayed = new CompletableFuture<>();
        var _ = getCluster()
                .findLeader()
                .orElseThrow()
                .updateCatalog(new ClusterControl.Hold.Nothing(), (_, _) -> delayed);
        getSimulator().schedule(500, () -> delayed.complete(changes));
    }

    default Catalog getCatalog() {
        return readCatalog();
    }

    default QueryProgress getProgress(String query) {
        return describeQuery(query);
    }
}

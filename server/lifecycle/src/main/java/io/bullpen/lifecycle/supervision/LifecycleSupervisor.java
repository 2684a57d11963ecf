package io.bullpen.lifecycle.supervision;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.Generation;
import io.bullpen.cluster.adaptation.LatencyMonitor;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.coordinator.QuerySupervisor;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.environment.Scope;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs this package on a coordinator. */
public record LifecycleSupervisor(NodeEnvironment environment) implements QuerySupervisor {
    @Override
    public void startDuties(ClusterControl control, LatencyMonitor latency, Scope term) {
        new DataflowMerger(control, environment, latency, term).start();
        new QueryLimiter(control, environment, term).start();
        new QueryResumer(control, environment, term).start();
        new QuerySwitcher(control, term).start();
        new DropCompleter(control, environment, term).start();
        new QueryCollector(control, term).start();
        new VersionCollector(control, term).start();
        new FeedFollower(control, environment, term).start();
    }

    @Override
    public CompletableFuture<Function<Catalog, List<CatalogChange>>> prepareIsolation(
            Catalog catalog,
            int dataflowId,
            Generation.Recovery recovery,
            List<NodeMessage.GenerationFailure> failures) {
        return new QueryIsolation(environment.log(), environment.namespace())
                .prepareChanges(catalog, dataflowId, recovery, failures);
    }
}

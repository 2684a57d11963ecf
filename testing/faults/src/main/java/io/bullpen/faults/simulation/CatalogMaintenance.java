package io.bullpen.faults.simulation;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.Namespace;
import io.bullpen.simulation.SimulatedProcess;
import io.bullpen.simulation.Simulator;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Requests snapshots and marks, for which a scenario is too short otherwise. It follows the catalog from its first
 * transaction, so its own copy never depends on a snapshot.
 */
final class CatalogMaintenance {
    private final Simulator simulator;
    private final SimulatedCluster cluster;
    private final SimulatedProcess process;
    private final CatalogLog follower;

    /** {@code listener} sees increasing versions of the catalog. */
    CatalogMaintenance(Simulator simulator, SimulatedCluster cluster, Consumer<Catalog> listener) {
        this.simulator = simulator;
        this.cluster = cluster;
        process = new SimulatedProcess(simulator);
        follower =
                new CatalogLog(cluster.getLog().connect(process), Namespace.DEFAULT, process.createScope(), listener);
        follower.start();
    }

    void stopFollower() {
        process.kill();
    }

    void compactCatalog() {
        cluster.findLeader().ifPresent(leader -> {
            var _ = leader.recordChanges(_ -> List.of(new CatalogChange.TakeSnapshot()))
                    .thenCompose(_ -> follower.deleteHistory());
        });
    }

    /** Marks the last checkpoint of each dataflow, which removes watermark advances before it. */
    void recordMarks() {
        cluster.findLeader().ifPresent(leader -> {
            var _ = leader.recordChanges(catalog -> catalog.dataflows().values().stream()
                    .filter(dataflow -> !dataflow.isSideOutputPass())
                    .<CatalogChange>flatMap(dataflow -> dataflow.listTables().stream()
                            .map(table -> new CatalogChange.AddMark(
                                    table,
                                    leader.getStatus().findCheckpoint(dataflow, table),
                                    Collections.nCopies(catalog.getStream(table).partitionCount(), 0L))))
                    .toList());
        });
    }

    /** Checks that {@code catalogReader}, which starts from the last snapshot, agrees with all transactions. */
    void checkSnapshot(Supplier<Catalog> catalogReader) {
        Catalog actual = catalogReader.get();
        Catalog expected = simulator.awaitResult(follower.readToEnd());
        if (actual.version() < expected.version() && catalogReader.get().version() >= expected.version()) {
            checkSnapshot(catalogReader);
        } else if (!actual.equals(expected)) {
            throw new AssertionError("the snapshot gives %s, but the transactions give %s".formatted(actual, expected));
        }
    }
}

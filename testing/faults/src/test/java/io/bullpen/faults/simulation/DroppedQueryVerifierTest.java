package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Namespace;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.faults.fixture.ClusterFixture;
import io.bullpen.lifecycle.schema.RowEdit;
import io.bullpen.reference.verification.OutputVerifier;
import io.bullpen.reference.verification.VerificationOptions;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class DroppedQueryVerifierTest extends ClusterFixture implements ClusterInternals {
    private final DroppedQueryVerifier verifier = new DroppedQueryVerifier(UnaryOperator.identity());

    @Test
    void comparesADroppedQueryWithoutALaterPartition() {
        startCluster("1h");
        runFeed(5000);
        Catalog dropped = (Catalog) simulator.awaitResult(cluster.executeStatement("DROP QUERY totals"));
        runFeed(5000);
        log.ensureTopic("events", 3);
        appendEvent(2, 8000);
        appendEvent(2, 0);
        appendEvent(2, 8000);
        simulator.runFor(10_000);
        execute("CREATE QUERY names WITH ('start' = 'earliest') AS SELECT name FROM events");
        runFeed(10_000);
        Catalog restored = getCatalog().apply(List.copyOf(dropped.queries().values()));
        SimulatedStore store = new SimulatedStore(log);

        assertThat(OutputVerifier.verifyRecords(store, restored, Namespace.DEFAULT, VerificationOptions.IN_MEMORY)
                        .differences())
                .singleElement()
                .asString()
                .contains("bullpen.results.totals", "k2");
        assertComparesExactly("totals", dropped);
    }

    @Test
    void comparesADroppedJoinWithoutLaterReferenceRows() {
        startClusterWithoutQuery("off");
        execute("CREATE TABLE names (name VARCHAR PRIMARY KEY, category VARCHAR)");
        reloadNames("first");
        execute("CREATE QUERY joined AS SELECT category FROM events JOIN names USING (name)");
        runFeed(5000);
        Catalog dropped = (Catalog) simulator.awaitResult(cluster.executeStatement("DROP QUERY joined"));
        runFeed(5000);
        reloadNames("second");

        assertComparesExactly("joined", dropped);
    }

    @Test
    void comparesAQueryThatFailsAfterItsDrop() {
        startCluster("off");
        var _ = new CatalogMaintenance(simulator, cluster, verifier::onCatalog);
        execute("CREATE QUERY refused AS " + TOTALS);
        runFeed(5000);
        cluster.getProcess("worker").delayCommits("bullpen.output", 1500);
        runFeed(500);
        Catalog dropped = (Catalog) simulator.awaitResult(cluster.executeStatement("DROP QUERY refused"));
        log.setWritable("bullpen.results.refused", false);
        cluster.getProcess("worker").delayCommits("", 0);
        assertThat(simulator.runUntil(() -> !getCatalog().failures().isEmpty(), 10_000))
                .isTrue();
        log.setWritable("bullpen.results.refused", true);
        runFeed(15_000);
        simulator.runFor(3000);

        assertComparesExactly("refused", dropped);
    }

    private void reloadNames(String category) {
        RowEdit edit = RowEdit.of(true, List.of(), List.of(List.of("k0", category)));
        simulator.awaitResult(
                cluster.editCatalog(editor -> editor.editRows("names", _ -> edit, SimulatedCluster.USER, _ -> {})));
    }

    /** Requires that the output of query {@code name} passes, and that it fails with one more row. */
    private void assertComparesExactly(String name, Catalog dropped) {
        SimulatedStore store = new SimulatedStore(log);
        assertThat(readResults(name)).isNotEmpty();
        assertThat(verifier.verifyOutput(store, getCatalog(), Map.of(name, dropped))
                        .differences())
                .isEmpty();

        log.appendRecord(new LogPartition("bullpen.results." + name, 0), null, ByteSlice.ofUtf8("{}"), Map.of());
        assertThat(verifier.verifyOutput(store, getCatalog(), Map.of(name, dropped))
                        .differences())
                .hasSize(1);
    }
}

package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Namespace;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.reference.verification.OutputVerifier;
import io.bullpen.reference.verification.VerificationOptions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DroppedQueryVerifierTest extends ClusterFixture {
    @Test
    void comparesADroppedQueryWithoutALaterPartition() {
        startCluster("1h");
        runFeed(5000);
        Catalog dropped = (Catalog) simulator.awaitResult(cluster.executeStatement("DROP QUERY totals"));
        DroppedQueryVerifier verifier = new DroppedQueryVerifier();
        verifier.onCatalog(dropped);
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
        assertThat(verifier.listDifferences(store, restored, "totals")).isEmpty();

        log.appendRecord(new LogPartition("bullpen.results.totals", 0), null, ByteSlice.ofUtf8("{}"), Map.of());
        assertThat(verifier.listDifferences(store, restored, "totals")).hasSize(1);
    }
}

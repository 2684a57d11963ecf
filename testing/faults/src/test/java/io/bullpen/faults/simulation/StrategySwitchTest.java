package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.cluster.coordinator.Coordinator;
import io.bullpen.data.ByteSlice;
import io.bullpen.dataflow.graph.OperatorProfile;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.reference.verification.OutputVerifier;
import io.bullpen.reference.verification.VerificationOptions;
import io.bullpen.reference.verification.VerificationReport;
import io.bullpen.simulation.Simulator;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StrategySwitchTest {

    private final Simulator simulator = new Simulator(3);

    @Test
    void leavesExchangeOfDroppedQueryAndRecovers(@TempDir Path spillDirectory) {
        SimulatedCluster cluster = new SimulatedCluster(simulator, TaskSettings.forHeap(64 << 20, spillDirectory));
        cluster.getLog().ensureTopic("orders", 4);
        cluster.startCoordinator("coordinator");
        // The survivor cannot keep five shards, so the recovery divides the keys again.
        cluster.startWorker("survivor", 2);
        cluster.startWorker("victim", 3);
        simulator.runFor(2000);
        simulator.awaitResult(cluster.executeStatement("""
                CREATE TABLE orders (account BIGINT, ts TIMESTAMP(3) NOT NULL, WATERMARK FOR ts AS ts - INTERVAL '1' SECOND)
                WITH ('connector' = 'kafka', 'topic' = 'orders', 'format' = 'json')
                """));
        simulator.awaitResult(cluster.executeStatement(
                "CREATE QUERY gaps AS SELECT LAG(ts) OVER (PARTITION BY account ORDER BY ts) AS previous FROM orders"));
        simulator.awaitResult(cluster.executeStatement("""
                CREATE QUERY counts AS SELECT account, window_end, COUNT(*) AS order_count
                FROM TABLE(HOP(TABLE orders, DESCRIPTOR(ts), INTERVAL '4' SECOND, INTERVAL '8' SECOND))
                GROUP BY account, window_start, window_end
                """));
        Coordinator leader = cluster.findLeader().orElseThrow();
        QueryEntry entry = CatalogLookup.requireQuery(leader.getCatalog(), "counts");
        assertThat(entry.query().strategy()).isEqualTo(Strategy.KEY);

        simulator.awaitResult(cluster.executeStatement("DROP QUERY gaps"));
        appendOrders(cluster, 16_000);
        assertThat(CatalogLookup.getStrategy(leader.getCatalog(), entry)).isEqualTo(Strategy.TWO_PHASE);
        cluster.getProcess("victim").kill();
        appendOrders(cluster, 8000);

        List<Map<String, OperatorProfile>> profiles = simulator.awaitResult(leader.profileQuery(
                CatalogLookup.getDataflow(leader.getCatalog(), entry),
                entry.query().id()));
        assertThat(profiles)
                .hasSize(2)
                .allSatisfy(task -> assertThat(task.values())
                        .hasSize(5)
                        .allMatch(profile -> profile.rowCount() > 0)
                        .anyMatch(profile -> profile.retainedBytes() > 0));
        simulator.runFor(3000);
        VerificationReport report = OutputVerifier.verifyRecords(
                new SimulatedStore(cluster.getLog()),
                leader.getCatalog(),
                Namespace.DEFAULT,
                VerificationOptions.IN_MEMORY);
        assertThat(StrictVerification.listFailures(report)).isEmpty();
        assertThat(report.rowCount()).isGreaterThanOrEqualTo(15);
    }

    private void appendOrders(SimulatedCluster cluster, int durationMillis) {
        for (int index = 0; index < durationMillis; index++) {
            String row = "{\"account\":%d,\"ts\":%d}"
                    .formatted(simulator.getRandom().nextInt(3), simulator.getEpochMillis());
            cluster.getLog().appendRecord(new LogPartition("orders", index % 4), null, ByteSlice.ofUtf8(row), Map.of());
            simulator.runFor(1);
        }
    }
}

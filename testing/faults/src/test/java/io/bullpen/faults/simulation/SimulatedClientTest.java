package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.simulation.Simulator;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulatedClientTest {
    @Test
    void drawsOnlyQueriesThatCanBeCreated() {
        var simulator = new Simulator(1);
        var cluster = new SimulatedCluster(simulator, TaskSettings.forHeap(1 << 28, Path.of("unused")));
        var _ = new SimulatedFeed(simulator, cluster.getLog(), SimulatedFeed.TOPIC);
        cluster.startWorker("worker-1", 1);
        cluster.startCoordinator("coordinator-1");
        simulator.runFor(2000);
        new SimulatedClient(simulator, cluster, List.of(SimulatedFeed.TOPIC)).createSchema();
        List<String> queries = SimulatedClient.listQueries();

        for (String query : queries) {
            assertThatCode(() -> simulator.awaitResult(
                            cluster.executeStatement("CREATE QUERY query_" + queries.indexOf(query) + " AS " + query)))
                    .as(query)
                    .doesNotThrowAnyException();
        }
    }
}

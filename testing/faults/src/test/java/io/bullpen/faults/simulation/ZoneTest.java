package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Generation;
import io.bullpen.faults.fixture.ClusterFixture;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The zone of a worker is the second letter of its name, so the order of the names mixes the zones. */
class ZoneTest extends ClusterFixture implements ClusterInternals {
    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void keepsOutputCurrentWhenAZoneIsKilled(int shardCount) {
        startDataflow(shardCount, "ax", "bx", "cy", "dx", "ey", "fy");
        assertThat(listZones(/* active= */ true)).containsOnly("x");
        assertThat(listZones(/* active= */ false)).containsOnly("y");

        List.of("ax", "bx", "dx").forEach(worker -> cluster.getProcess(worker).kill());

        runFeed(1500);
        runFeedWithCurrentOutput("totals", 3000);
        assertThat(getGeneration().recovery().checkpoint().taskStates()).isNotEmpty();
        assertThat(listZones(/* active= */ true)).containsOnly("y");
        assertOutputEqualsReference();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void movesTheSecondCopyToAZoneThatJoinsLater(int shardCount) {
        startDataflow(shardCount, "ax", "bx", "cx", "dx");
        assertThat(listZones(/* active= */ false)).containsOnly("x");

        startWorker("ey");
        startWorker("fy");

        runFeedWithCurrentOutput("totals", 15_000);
        assertThat(listZones(/* active= */ true)).containsOnly("x");
        assertThat(listZones(/* active= */ false)).containsOnly("y");
    }

    private void startDataflow(int shardCount, String... workers) {
        cluster.getNetwork().setLinkTimeoutMillis(1);
        startClusterWithoutQuery("off");
        cluster.stopNode("worker");
        List.of(workers).forEach(this::startWorker);
        execute("ALTER TABLE events SET ('parallelism' = '%d')".formatted(shardCount));
        execute("CREATE QUERY totals AS " + TOTALS);
        runFeed(10_000);
    }

    private void startWorker(String name) {
        cluster.setZone(name, name.substring(1));
        cluster.startWorker(name, 2);
    }

    private List<String> listZones(boolean active) {
        return getGeneration().listCopies().stream()
                .filter(copy -> copy.active() == active)
                .flatMap(copy -> copy.listWorkerIds().stream())
                .map(cluster::getZone)
                .toList();
    }

    private Generation getGeneration() {
        return getProgress("totals").progress().dataflow().generation();
    }
}

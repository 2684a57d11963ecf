package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Generation;
import io.bullpen.faults.promise.ClockLeadFixture;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Both copies of a task must compute the same rows, whenever they started and whatever their clocks show. */
class ReplicaInputTest extends ClockLeadFixture implements ClusterInternals {
    private static final List<String> OWNERS = List.of("a", "b");
    private static final List<String> REPLICAS = List.of("c", "d");

    @Override
    protected void startWorkers() {
        OWNERS.forEach(worker -> cluster.startWorker(worker, 2));
    }

    @BeforeEach
    void startOwners() {
        startClusterWithoutQuery("off");
        execute("ALTER TABLE events SET ('parallelism' = '4')");
    }

    @Test
    void givesAJoiningReplicaTheStateOfSlicedKeys() {
        execute(
                "CREATE QUERY totals WITH ('partitioning' = 'time') AS SELECT name, COUNT(*) OVER (PARTITION BY name ORDER BY event_time ROWS 500 PRECEDING) AS total FROM events");
        runKeys(6000);
        startReplicas();
        cluster.getProcess("d").kill();
        runKeys(3000);
        cluster.startWorker("d", 2);
        runKeys(8000);

        OWNERS.forEach(worker -> cluster.getProcess(worker).kill());
        runKeys(5000);

        assertThat(getGeneration().listWorkerIds()).containsExactlyElementsOf(REPLICAS);
        assertThat(getGeneration().number()).isEqualTo(1);
        assertOutputEqualsReference();
    }

    /** Only the replicas' clocks allow the early records, and the steps use their rows before the owners have read them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsNoClockLeadForRecordsThatAReplicaHasPassed(boolean killsReplicas) {
        execute("CREATE QUERY totals AS " + TOTALS);
        startReplicas();
        REPLICAS.forEach(worker -> cluster.getProcess(worker).setClockErrorMillis(10_000));
        OWNERS.forEach(worker -> cluster.getProcess(worker).delayRequests("events", 550));
        runFeed(100);

        appendEarlyEvent(5000);
        runFeed(400);
        if (killsReplicas) {
            REPLICAS.forEach(worker -> cluster.getProcess(worker).kill());
        }
        runFeed(10_000);

        assertOutputIsCurrent("totals");
        assertOutputEqualsReference();
    }

    private void startReplicas() {
        REPLICAS.forEach(worker -> cluster.startWorker(worker, 2));
        runKeys(8000);
        assertThat(getGeneration().listWorkerIds()).containsExactlyElementsOf(OWNERS);
        assertThat(cluster.findLeader()
                        .orElseThrow()
                        .getStatus()
                        .countCurrentCopies(describeQuery("totals").progress().dataflow()))
                .isEqualTo(2);
    }

    private void runKeys(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            for (int key = 0; key < 10; key++) {
                appendEvent(key % 2, "key" + key, key);
            }
            runFeed(100);
        }
    }

    private Generation getGeneration() {
        return describeQuery("totals").progress().dataflow().generation();
    }
}

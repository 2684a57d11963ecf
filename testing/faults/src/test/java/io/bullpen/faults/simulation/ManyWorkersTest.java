package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Generation;
import io.bullpen.faults.fixture.ClusterFixture;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One copy with 34 tasks runs on 66 workers with one thread each. */
class ManyWorkersTest extends ClusterFixture implements ClusterInternals {
    private static final int WORKER_COUNT = 66;
    private static final int FOREVER_MILLIS = 600_000;

    @Override
    protected void startWorkers() {
        IntStream.range(0, WORKER_COUNT).forEach(index -> cluster.startWorker("worker-" + index, 1));
    }

    @Test
    void movesToTheFastestWorkersOnceBeforeTheFirstRecord() {
        List<String> slowerIds = startQuery().subList(0, 5);
        slowerIds.forEach(id -> cluster.getProcess(id).getCpu().slowCores(0.7, FOREVER_MILLIS));
        simulator.runFor(20_000);

        assertThat(getGeneration().number()).isEqualTo(2);
        assertThat(getGeneration().listWorkerIds()).hasSize(34).doesNotContainAnyElementsOf(slowerIds);
        runFeed(3000);
        assertOutputIsCurrent("totals");
        assertOutputEqualsReference();
    }

    @Test
    void replacesOnlyAMuchSlowerWorkerOnceRecordsHaveArrived() {
        String workerId = startQuery().getLast();
        cluster.getProcess(workerId).getCpu().throttleProcess(180, 300, 20_000);
        runFeed(20_000);
        assertThat(getGeneration().number()).isEqualTo(1);

        cluster.getProcess(workerId).getCpu().throttleProcess(270, 300, FOREVER_MILLIS);
        runFeed(8000);
        assertThat(getGeneration().listWorkerIds()).hasSize(34).doesNotContain(workerId);
        assertOutputEqualsReference();
    }

    @Test
    void growsOnlyForATenthMoreThreadsWhileItLacksWorkers() {
        startQuery();
        execute("ALTER TABLE events SET ('parallelism' = '100')");
        runFeed(12_000);
        assertThat(getGeneration().countShards()).isEqualTo(WORKER_COUNT);

        cluster.startWorker("added", 6);
        runFeed(8000);
        assertThat(getGeneration().countShards()).isEqualTo(WORKER_COUNT);
        cluster.startWorker("last", 1);
        runFeed(12_000);
        assertThat(getGeneration().countShards()).isEqualTo(WORKER_COUNT + 7);
        assertOutputEqualsReference();
    }

    /** Returns the sorted IDs of the first generation's workers. */
    private List<String> startQuery() {
        startClusterWithoutQuery("off");
        execute("ALTER TABLE events SET ('parallelism' = '34', 'replicas' = '1')");
        execute("CREATE QUERY totals AS " + TOTALS);
        simulator.runFor(3000);
        return getGeneration().listWorkerIds().stream().sorted().toList();
    }

    private Generation getGeneration() {
        return getProgress("totals").progress().dataflow().generation();
    }
}

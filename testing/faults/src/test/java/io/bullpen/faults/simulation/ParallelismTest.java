package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ParallelismTest extends ClusterFixture {
    ParallelismTest() {
        super(4 << 20);
    }

    @BeforeEach
    void startWorkers() {
        IntStream.range(0, 11).forEach(index -> cluster.startWorker("worker-" + index, 2));
        startClusterWithoutQuery("off");
        execute("ALTER TABLE events SET ('replicas' = '1')");
        execute("CREATE QUERY totals AS " + TOTALS);
        runFeed(3000);
    }

    @Test
    void aNumberOverridesTheAutomaticTaskCount() {
        assertThat(getCatalog().listAssignedSlots()).hasSize(8);

        execute("ALTER TABLE events SET ('parallelism' = '21')");
        runFeed(8000);
        assertThat(getCatalog().listAssignedSlots()).hasSize(21);

        execute("ALTER TABLE events SET ('parallelism' = 'auto')");
        runFeed(8000);
        assertThat(getCatalog().listAssignedSlots()).hasSize(8);
        assertOutputEqualsReference();
    }

    @Test
    void growingStateGetsMoreTasksWhichANewLeaderKeeps() {
        IntStream.range(0, 6000).forEach(index -> appendEvent(index % 2, "k".repeat(1000) + index, 0));
        runFeed(15_000);
        int taskCount = getCatalog().listAssignedSlots().size();
        assertThat(taskCount).isGreaterThan(8);

        cluster.getProcess("coordinator").kill();
        cluster.restartNode("coordinator");
        runFeed(15_000);

        assertThat(getCatalog().listAssignedSlots()).hasSize(taskCount);
        assertOutputEqualsReference();
    }
}

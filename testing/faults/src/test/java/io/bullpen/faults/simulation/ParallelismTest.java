package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PlanEntry;
import io.bullpen.catalog.TaskDemand;
import io.bullpen.faults.fixture.ClusterFixture;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ParallelismTest extends ClusterFixture implements ClusterInternals {
    ParallelismTest() {
        super(4 << 20);
    }

    @BeforeEach
    void startTwelveWorkers() {
        IntStream.range(0, 11).forEach(index -> cluster.startWorker("worker-" + index, 2));
        startClusterWithoutQuery("off");
        execute("ALTER TABLE events SET ('replicas' = '1')");
        execute("CREATE QUERY totals AS " + TOTALS);
        runFeed(3000);
    }

    @Test
    void aNumberOverridesTheAutomaticTaskCount() {
        assertThat(countAssignedShards()).isEqualTo(8);

        execute("ALTER TABLE events SET ('parallelism' = '21')");
        runFeed(8000);
        assertThat(countAssignedShards()).isEqualTo(21);

        execute("ALTER TABLE events SET ('parallelism' = 'auto')");
        runFeed(8000);
        assertThat(countAssignedShards()).isEqualTo(8);
        assertOutputEqualsReference();
    }

    @Test
    void growingStateGetsMoreTasksWhichANewLeaderKeeps() {
        IntStream.range(0, 6000).forEach(index -> appendEvent(index % 2, "k".repeat(1000) + index, 0));
        runFeed(15_000);
        int shardCount = countAssignedShards();
        assertThat(shardCount).isGreaterThan(8);

        cluster.getProcess("coordinator").kill();
        cluster.restartNode("coordinator");
        runFeed(15_000);

        assertThat(countAssignedShards()).isEqualTo(shardCount);
        assertOutputEqualsReference();
    }

    @Test
    void aFullDataflowSendsNewQueriesToAnotherGroupIfThereAreThreadsForIt() {
        PlanEntry plan = getCatalog().getPlan(getDataflow("totals").id());
        simulator.awaitResult(cluster.findLeader()
                .orElseThrow()
                .recordChanges(_ -> List.of(plan.withDemand(new TaskDemand(128, 0, 0, 0)))));
        execute("CREATE QUERY shared AS SELECT name FROM events");
        cluster.startWorker("large", 40);
        runFeed(500);
        execute("CREATE QUERY separate AS SELECT name FROM events");
        execute("ALTER TABLE events SET ('parallelism' = '2')");
        runFeed(3000);
        execute("CREATE OR REPLACE QUERY separate AS " + TOTALS);
        appendEvent(0, 5000);
        runFeed(12_000);

        assertThat(getCatalog().dataflows())
                .hasSize(2)
                .containsOnlyKeys(getCatalog().plans().keySet());
        assertThat(getDataflow("shared").groupNumber()).isZero();
        assertThat(getDataflow("separate").groupNumber()).isOne();
        assertOutputIsCurrent("separate");
        assertThat(countRecords("bullpen.late.events")).isOne();
        assertOutputEqualsReference();
    }

    @Test
    void aWriterWithSlowCommitsDelaysNoOtherWritersResults() {
        execute("CREATE QUERY delayed WITH ('partitions' = '1') AS SELECT name FROM events");
        execute("CREATE QUERY prompt WITH ('partitions' = '1') AS SELECT name FROM events");
        runFeed(3000);
        String writerId = Namespace.DEFAULT.getOutputWriterId(
                getDataflow("delayed").id(),
                1,
                getDataflow("delayed")
                        .generation()
                        .createShardMap()
                        .getTask(getProgress("delayed").entry().query().getWriterShard(0, 8)));
        cluster.listNodes().forEach(node -> cluster.getProcess(node).delayCommits(writerId, 10_000));

        runFeed(8000);

        // The feed has 20 rows per second.
        assertThat(countRecords("bullpen.results.prompt") - countRecords("bullpen.results.delayed"))
                .isGreaterThan(7 * 20);
    }

    private DataflowEntry getDataflow(String query) {
        return getProgress(query).progress().dataflow();
    }
}

package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.faults.promise.AddedPartitionFixture;
import org.junit.jupiter.api.Test;

/** Punctual records that reach a partition before the catalog has it. */
class AddedPartitionTest extends AddedPartitionFixture implements ClusterInternals {
    @Test
    void makesNoRecordLateAcrossATakeoverAndAChangeOfLeader() {
        startCluster("off");
        cluster.startCoordinator("second-coordinator");
        cluster.startWorker("second-worker", 2);
        execute("ALTER TABLE events SET ('replicas' = '2', 'parallelism' = '2')");
        runAllPartitions(0, 15_000);
        assertThat(getProgress("totals").progress().dataflow().listCopies()).hasSize(2);

        for (String node : cluster.listNodes()) {
            addPartition();
            runAllPartitions(0, 200);
            cluster.getProcess(node).kill();
            runAllPartitions(0, 10_000);
            cluster.restartNode(node);
            runAllPartitions(0, 15_000);
        }

        assertAllRecordsHaveResults();
    }
}

package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Punctual records that reach a partition before the catalog has it. */
class AddedPartitionTest extends ClusterFixture {
    private int partitionCount = 2;

    /** A delayed feed is on time if it is in order. */
    @ParameterizedTest
    @ValueSource(ints = {0, 900_000})
    void makesNoRecordLate(int ageMillis) {
        startCluster("off");
        runAllPartitions(ageMillis, 3000);

        for (int round = 0; round < 6; round++) {
            addPartition();
            runAllPartitions(ageMillis, 5300);
        }

        assertAllRecordsHaveResults();
    }

    @Test
    void keepsOutputCurrent() {
        startCluster("off");
        runAllPartitions(0, 3000);
        addPartition();
        runAllPartitions(0, 2000);

        for (int round = 0; round < 30; round++) {
            // The last 2 s have 20 records of each partition.
            assertThat(countRecords("events") - countRecords("bullpen.results.totals"))
                    .isLessThanOrEqualTo(60);
            runAllPartitions(0, 100);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"worker", "coordinator"})
    void makesNoRecordLateWhileOneNodeIsDown(String node) {
        startCluster("off");
        runAllPartitions(0, 3000);
        cluster.getProcess(node).kill();
        runAllPartitions(0, 2000);

        addPartition();
        runAllPartitions(0, 20_000);
        cluster.restartNode(node);
        runAllPartitions(0, 20_000);

        assertAllRecordsHaveResults();
    }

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

    @Test
    void makesNoRecordLateIfAQueryIsCreatedAtOnce() {
        startClusterWithoutQuery("off");
        runAllPartitions(0, 2100);
        addPartition();
        runAllPartitions(0, 1000);

        execute("CREATE QUERY totals AS " + TOTALS);
        runAllPartitions(0, 5000);

        assertOutputIsCurrent("totals");
        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.late.events")).isZero();
    }

    private void addPartition() {
        log.ensureTopic("events", ++partitionCount);
    }

    private void runAllPartitions(int ageMillis, int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            for (int partition = 0; partition < partitionCount; partition++) {
                appendEvent(partition, ageMillis);
            }
            simulator.runFor(100);
        }
    }

    private void assertAllRecordsHaveResults() {
        execute("ALTER TABLE events ADVANCE WATERMARK TO TIMESTAMP '2027-01-08 01:00:00' FORCE");
        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.late.events")).as("late records").isZero();
        assertThat(countRecords("bullpen.results.totals")).isEqualTo(countRecords("events"));
    }
}

package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Punctual records that reach a partition before the catalog has it. */
class AddedPartitionTest extends AddedPartitionFixture {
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
}

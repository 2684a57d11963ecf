package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.faults.fixture.ClusterFixture;

/** The set-up of {@link AddedPartitionTest}, and of the tests of its mechanisms. */
public abstract class AddedPartitionFixture extends ClusterFixture {
    protected int partitionCount = 2;

    protected void addPartition() {
        log.ensureTopic("events", ++partitionCount);
    }

    protected void runAllPartitions(int ageMillis, int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            for (int partition = 0; partition < partitionCount; partition++) {
                appendEvent(partition, ageMillis);
            }
            simulator.runFor(100);
        }
    }

    protected void assertAllRecordsHaveResults() {
        execute("ALTER TABLE events ADVANCE WATERMARK TO TIMESTAMP '2027-01-08 01:00:00' FORCE");
        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.late.events")).as("late records").isZero();
        assertThat(countRecords("bullpen.results.totals")).isEqualTo(countRecords("events"));
    }
}

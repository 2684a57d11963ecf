package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.faults.fixture.ClusterFixture;
import java.util.Map;

/** The set-up of {@link ClockLeadTest}, and of the tests of its mechanisms. */
public abstract class ClockLeadFixture extends ClusterFixture {
    protected static final LogPartition PARTITION = new LogPartition("events", 0);

    protected int earlyCount;

    protected ClockLeadFixture() {
        log.useCreateTime("events");
    }

    protected void appendEarlyEvent(long leadMillis) {
        long timeMillis = simulator.getEpochMillis() + leadMillis;
        String row = "{\"name\":\"early\",\"event_time\":%d}".formatted(timeMillis);
        log.appendRecord(PARTITION, timeMillis, null, ByteSlice.ofUtf8(row), Map.of());
        earlyCount++;
    }

    protected void assertAllRecordsAreAccepted(String query) {
        execute("ALTER TABLE events ADVANCE WATERMARK TO TIMESTAMP '2027-01-08 01:00:00' FORCE");
        simulator.runFor(10_000);
        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.late.events")).as("late records").isZero();
        assertThat(countRecords("bullpen.rejected.events"))
                .as("rejected records")
                .isZero();
        assertThat(readResults(query)).filteredOn(row -> row.contains("early")).hasSize(earlyCount);
    }
}

package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.faults.fixture.ClusterFixture;
import java.time.Duration;
import java.util.Map;

/** The set-up of {@link FastClockTest}, and of the tests of its mechanisms. */
public abstract class FastClockFixture extends ClusterFixture {
    protected static final long FIFTY_MINUTES = Duration.ofMinutes(50).toMillis();

    protected FastClockFixture() {
        log.useCreateTime("events");
    }

    protected void appendFastEvent(long clockErrorMillis) {
        long timeMillis = simulator.getEpochMillis() + clockErrorMillis;
        String row = "{\"name\":\"fast\",\"event_time\":%d}".formatted(timeMillis);
        log.appendRecord(new LogPartition("events", 0), timeMillis, null, ByteSlice.ofUtf8(row), Map.of());
    }

    protected void assertOnlyRejected(int expectedCount) {
        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.late.events")).isZero();
        assertThat(countRecords("bullpen.rejected.events")).isEqualTo(expectedCount);
    }
}

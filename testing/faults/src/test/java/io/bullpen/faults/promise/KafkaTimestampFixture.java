package io.bullpen.faults.promise;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.faults.fixture.ClusterFixture;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The set-up of {@link KafkaTimestampTest}, and of the tests of its mechanisms. */
public abstract class KafkaTimestampFixture extends ClusterFixture {
    protected static final String COPIES = "CREATE QUERY copies WITH ('start' = 'earliest') AS SELECT name FROM events";
    protected final List<String> expectedRows = new ArrayList<>();

    protected KafkaTimestampFixture() {
        log.useCreateTime("events");
    }

    protected void runFeed(long timestampMillis, int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            appendRecord(0, simulator.getEpochMillis(), timestampMillis);
            appendRecord(1, simulator.getEpochMillis(), timestampMillis);
            simulator.runFor(100);
        }
    }

    protected void appendRecord(int partition, long timeMillis, long timestampMillis) {
        OffsetRange offsets = log.listOffsets("events").get(partition);
        String name = partition + "-" + offsets.end();
        String row = "{\"name\":\"%s\",\"event_time\":%d}".formatted(name, timeMillis);
        log.appendRecord(new LogPartition("events", partition), timestampMillis, null, ByteSlice.ofUtf8(row), Map.of());
        expectedRows.add("{\"name\":\"%s\"}".formatted(name));
    }

    protected void advanceWatermark() {
        execute("ALTER TABLE events ADVANCE WATERMARK TO TIMESTAMP '2027-01-08 01:00:00' FORCE");
        simulator.runFor(10_000);
    }
}

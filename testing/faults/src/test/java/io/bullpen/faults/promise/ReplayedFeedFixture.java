package io.bullpen.faults.promise;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.faults.fixture.ClusterFixture;
import java.util.Map;

/** The set-up of {@link ReplayedFeedTest}, and of the tests of its mechanisms. */
public abstract class ReplayedFeedFixture extends ClusterFixture {
    protected static final String COUNTS = """
            CREATE QUERY counts WITH ('start' = 'earliest') AS SELECT COUNT(*) AS n
            FROM TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '10' SECOND) GROUP BY window_start, window_end""";

    protected ReplayedFeedFixture() {
        log.ensureTopic("events", 2);
        log.useCreateTime("events");
    }

    protected void runLiveFeed(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            appendRows(simulator.getEpochMillis(), 1);
            simulator.runFor(100);
        }
    }

    /** Appends {@code rowCount} rows to each partition at once, with times that are 100 ms apart. */
    protected void appendRows(long firstMillis, int rowCount) {
        for (long timeMillis = firstMillis; timeMillis < firstMillis + 100L * rowCount; timeMillis += 100) {
            var value = ByteSlice.ofUtf8("{\"name\":\"k\",\"event_time\":%d}".formatted(timeMillis));
            for (int partition = 0; partition < 2; partition++) {
                log.appendRecord(new LogPartition("events", partition), timeMillis, null, value, Map.of());
            }
        }
    }
}

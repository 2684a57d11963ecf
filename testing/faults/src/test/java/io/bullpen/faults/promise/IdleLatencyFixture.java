package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.faults.fixture.ClusterFixture;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/** The set-up of {@link IdleLatencyTest}, and of the tests of its mechanisms. */
public abstract class IdleLatencyFixture extends ClusterFixture {
    protected static final int TIMEOUT_MILLIS = 2000;

    /** The lateness, the feed's interval, a commit and the age of the leader's status. */
    protected static final int BASE_LATENCY_MILLIS = 1300;

    protected static final int MAX_LATENCY_MILLIS = TIMEOUT_MILLIS + BASE_LATENCY_MILLIS;
    protected static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
    protected static final String CONFIRMED = """
            SELECT e.name FROM events e LEFT JOIN cancels c
            ON e.name = c.name AND c.event_time BETWEEN e.event_time AND e.event_time + INTERVAL '1' SECOND""";

    protected IdleLatencyFixture() {
        super(1 << 24);
    }

    protected static String formatCounts(int windowSeconds) {
        return """
                SELECT COUNT(*) AS n FROM TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '%d' SECOND(3))
                GROUP BY window_start, window_end""".formatted(windowSeconds);
    }

    protected void createCancels(String latenessSeconds) {
        log.ensureTopic("cancels", 1);
        execute("""
                CREATE TABLE cancels (name VARCHAR, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time - INTERVAL '%s' SECOND)
                WITH ('topic' = 'cancels', 'format' = 'json', 'idle-timeout' = '2 s')""".formatted(latenessSeconds));
    }

    protected void appendCancel(long ageMillis) {
        String row = "{\"name\":\"other\",\"event_time\":%d}".formatted(simulator.getEpochMillis() - ageMillis);
        log.appendRecord(new LogPartition("cancels", 0), null, ByteSlice.ofUtf8(row), Map.of());
    }

    protected void runDenseFeed(int durationMillis) {
        runDenseFeed(durationMillis, 0);
    }

    /** Appends 20,000 events per second to partition 0 alone, from a clock that is {@code leadMillis} fast. */
    protected void runDenseFeed(int durationMillis, int leadMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 10) {
            long timeMillis = simulator.getEpochMillis() + leadMillis;
            var value = ByteSlice.ofUtf8("{\"name\":\"k0\",\"event_time\":%d}".formatted(timeMillis));
            for (int row = 0; row < 200; row++) {
                log.appendRecord(new LogPartition("events", 0), timeMillis, null, value, Map.of());
            }
            simulator.runFor(10);
        }
    }

    protected void assertLatencyIsBounded(String query, int durationMillis, IntConsumer feed) {
        assertLatencyIsBounded(query, durationMillis, 0, feed);
    }

    protected void assertLatencyIsBounded(String query, int durationMillis, int feedDelayMillis, IntConsumer feed) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            feed.accept(100);
            assertThat(measureLatencyMillis(query))
                    .as("the latency after %d ms", elapsedMillis)
                    .isLessThan(MAX_LATENCY_MILLIS + feedDelayMillis);
        }
    }

    protected long measureLatencyMillis(String query) {
        return simulator.getEpochMillis() - TimeUnit.NANOSECONDS.toMillis(getCommittedNanos(query));
    }
}

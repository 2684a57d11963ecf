package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.faults.fixture.CatchUpFixture;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The set-up of {@link ExpiredStartTest}, and of the tests of its mechanisms. */
public abstract class ExpiredStartFixture extends CatchUpFixture {
    protected static final String COUNTS = """
            SELECT COUNT(*) AS n FROM TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '10' MINUTE)
            GROUP BY window_start, window_end""";
    protected static final String WHOLE_WINDOW = "{\"n\":1200}";
    protected static final int EXPIRED_SECONDS = 450;

    protected final long originMillis =
            simulator.getEpochMillis() - Duration.ofHours(2).toMillis();

    protected void startTable(boolean usesCreateTime) {
        log.ensureTopic("events", 2);
        if (usesCreateTime) {
            log.useCreateTime("events");
        }
        startClusterWithoutQuery("off");
    }

    protected void appendAndExpireRows() {
        appendRows(0, EXPIRED_SECONDS);
        simulator.runFor(8000);
        log.expireRecords("events");
    }

    protected void appendRows(int firstSecond, int endSecond) {
        for (long second = firstSecond; second < endSecond; second++) {
            appendRow(0, second);
            appendRow(1, second);
        }
    }

    protected void appendRow(int partition, long second) {
        long timeMillis = originMillis + 1000 * second;
        var row = ByteSlice.ofUtf8("{\"name\":\"k\",\"event_time\":%d}".formatted(timeMillis));
        log.appendRecord(new LogPartition("events", partition), timeMillis, null, row, Map.of());
    }

    protected String formatSecond(long second) {
        return formatTime(originMillis + 1000 * second - simulator.getEpochMillis());
    }

    protected void createCounts(String start) {
        execute("CREATE QUERY counts WITH ('start' = '%s') AS %s".formatted(start, COUNTS));
    }

    protected static String parseAcceptedStart(Throwable refusal) {
        assertThat(refusal).hasMessageContaining("retention may have removed rows");
        Matcher matcher = Pattern.compile("set 'start' to '([^']+)'").matcher(refusal.getMessage());
        assertThat(matcher.find()).isTrue();
        return matcher.group(1);
    }
}

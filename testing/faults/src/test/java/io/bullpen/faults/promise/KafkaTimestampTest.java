package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The timestamps that a producer can give its records on a {@code CreateTime} topic. */
class KafkaTimestampTest extends KafkaTimestampFixture {
    private final long backfillStartMillis =
            simulator.getEpochMillis() - Duration.ofDays(30).toMillis();
    private long backfillMillis = backfillStartMillis;

    @ParameterizedTest
    @ValueSource(longs = {Long.MIN_VALUE, -2, -1, 0, 4_000_000_000_000L, 9_300_000_000_000L, Long.MAX_VALUE})
    void acceptsPunctualRecordsWhoseTimestampIsUnsetOrInTheFuture(long timestampMillis) {
        startClusterWithoutQuery("off");
        runFeed(timestampMillis, 3000);
        execute(COPIES);
        runFeed(timestampMillis, 3000);
        appendRecord(0, simulator.getEpochMillis() + 30_000, timestampMillis);
        for (int round = 0; round < 10; round++) {
            runFeed(timestampMillis, 200);
            runFeed(simulator.getEpochMillis() + 200, 200);
        }
        assertOutputIsCurrent("copies");
        execute("CREATE QUERY totals AS " + TOTALS);
        cluster.getProcess("worker").kill();
        cluster.restartNode("worker");
        runFeed(timestampMillis, 10_000);

        assertOutputIsCurrent("totals");
        assertAllRecordsAreCopied();
        assertOutputEqualsReference();
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 0, Long.MAX_VALUE})
    void rejectsARecordBeyondTheSkewWhateverItsTimestamp(long timestampMillis) {
        startCluster("off");
        runFeed(timestampMillis, 3000);
        appendRecord(0, simulator.getEpochMillis() + 3_000_000, timestampMillis);
        runFeed(timestampMillis, 3000);

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.rejected.events")).isEqualTo(1);
        assertThat(countRecords("bullpen.late.events")).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"worker", "coordinator"})
    void readsABackfillThatRetentionRemovesAtOnce(String stoppedNode) {
        log.declareRetention("events", Duration.ofDays(7).toMillis());
        startClusterWithoutQuery("off");
        execute(COPIES);
        simulator.runFor(1000);
        runBackfill(20);
        cluster.getProcess(stoppedNode).kill();
        // A worker needs this time to take over the archive.
        simulator.runFor(stoppedNode.equals("coordinator") ? 30_000 : 0);
        runBackfill(40);
        cluster.listNodes().forEach(cluster::restartNode);
        simulator.runFor(20_000);
        runBackfill(20);

        assertAllRecordsAreCopied();
    }

    @Test
    void resumesABackfillWithTheRemainingRecords() {
        startClusterWithoutQuery("off");
        execute(COPIES);
        execute("""
                CREATE QUERY counts WITH ('start' = 'earliest') AS SELECT COUNT(*) AS total
                FROM TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '10' SECOND) GROUP BY window_start, window_end""");
        appendBackfill(100);
        simulator.runFor(5000);
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        appendBackfill(100);
        log.expireRecords("events");
        expectedRows.clear();
        appendBackfill(1000);
        cluster.listNodes().forEach(cluster::restartNode);
        simulator.runFor(30_000);
        int countBeforeGap = countRecords("bullpen.results.counts");

        execute("ALTER TABLE events RESUME AFTER GAP");
        simulator.runFor(10_000);

        assertThat(TimeUnit.NANOSECONDS.toMillis(getFirstGapEndNanos()) - backfillStartMillis)
                .isBetween(200_000L, 265_000L);
        assertThat(readResults("counts"))
                .hasSizeGreaterThan(countBeforeGap + 90)
                .containsOnly("{\"total\":20}");
        advanceWatermark();
        assertThat(readResults("copies")).containsAll(expectedRows).doesNotHaveDuplicates();
        assertOutputEqualsReference();
    }

    /** Each record lasts 300 ms, which suffices for a consumer that only fetches. */
    private void runBackfill(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            appendBackfill(5);
            simulator.runFor(300);
            log.expireRecords("events");
        }
    }

    private void appendBackfill(int secondCount) {
        for (int second = 0; second < secondCount; second++, backfillMillis += 1000) {
            appendRecord(0, backfillMillis, backfillMillis);
            appendRecord(1, backfillMillis, backfillMillis);
        }
    }

    private void assertAllRecordsAreCopied() {
        advanceWatermark();
        assertThat(readResults("copies"))
                .isEqualTo(expectedRows.stream().sorted().toList());
    }
}

package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.CatalogChange;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.plan.table.SchemaHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The timestamps that a producer can give its records on a {@code CreateTime} topic. */
class KafkaTimestampTest extends ClusterFixture {
    private static final String COPIES = "CREATE QUERY copies WITH ('start' = 'earliest') AS SELECT name FROM events";

    private final long backfillStartMillis =
            simulator.getEpochMillis() - Duration.ofDays(30).toMillis();
    private final List<String> expectedRows = new ArrayList<>();
    private long backfillMillis = backfillStartMillis;

    KafkaTimestampTest() {
        log.useCreateTime("events");
    }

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

    @Test
    void keepsRejectingTheRecordsWithoutATimestampFromBeforeAnUpgrade() {
        startClusterWithoutQuery("off");
        runFeed(-1, 1000);
        simulator.awaitResult(cluster.findLeader()
                .orElseThrow()
                .recordChanges(_ -> List.of(
                        new CatalogChange.AddSchemaHistory("events", SchemaHistory.EMPTY.withTimestampEnd(null)))));
        simulator.runFor(3000);
        assertThat(getCatalog().getStream("events").schemaHistory().timestampEndOffsets())
                .containsExactly(10L, 10L);
        runFeed(-1, 1000);

        execute(COPIES);
        advanceWatermark();

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.rejected.events")).isEqualTo(20);
        assertThat(countRecords("bullpen.results.copies")).isEqualTo(20);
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
    void archivesNothingOfALiveFeed() {
        log.declareRetention("events", Duration.ofDays(7).toMillis());
        startCluster("off");
        simulator.runFor(3000);

        runFeed(4000);

        assertThat(log.describeTopic("bullpen.archive."
                        + getProgress("totals").progress().dataflow().id()))
                .isEmpty();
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

        assertThat(TimeUnit.NANOSECONDS.toMillis(getCatalog().gaps().getFirst().endNanos()) - backfillStartMillis)
                .isBetween(200_000L, 265_000L);
        assertThat(readResults("counts"))
                .hasSizeGreaterThan(countBeforeGap + 90)
                .containsOnly("{\"total\":20}");
        advanceWatermark();
        assertThat(readResults("copies")).containsAll(expectedRows).doesNotHaveDuplicates();
        assertOutputEqualsReference();
    }

    private void runFeed(long timestampMillis, int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            appendRecord(0, simulator.getEpochMillis(), timestampMillis);
            appendRecord(1, simulator.getEpochMillis(), timestampMillis);
            simulator.runFor(100);
        }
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

    private void appendRecord(int partition, long timeMillis, long timestampMillis) {
        OffsetRange offsets = log.listOffsets("events").get(partition);
        String name = partition + "-" + offsets.end();
        String row = "{\"name\":\"%s\",\"event_time\":%d}".formatted(name, timeMillis);
        log.appendRecord(new LogPartition("events", partition), timestampMillis, null, ByteSlice.ofUtf8(row), Map.of());
        expectedRows.add("{\"name\":\"%s\"}".formatted(name));
    }

    private void advanceWatermark() {
        execute("ALTER TABLE events ADVANCE WATERMARK TO TIMESTAMP '2027-01-08 01:00:00' FORCE");
        simulator.runFor(10_000);
    }

    private void assertAllRecordsAreCopied() {
        advanceWatermark();
        assertThat(readResults("copies"))
                .isEqualTo(expectedRows.stream().sorted().toList());
    }
}

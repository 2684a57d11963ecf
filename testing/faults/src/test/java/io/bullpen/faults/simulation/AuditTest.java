package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.RecordCounts;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.faults.fixture.ClusterFixture;
import io.bullpen.reference.audit.AuditPeriod;
import io.bullpen.reference.audit.AuditReport;
import io.bullpen.reference.audit.AuditSnapshot;
import io.bullpen.reference.audit.CountedRange;
import io.bullpen.reference.audit.OutputHash;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AuditTest extends ClusterFixture implements ClusterInternals {
    private static final LogPartition LATE = Namespace.DEFAULT.getLatePartition("events");

    private final SimulatedStore store = new SimulatedStore(log);

    /** Offset 10 of partition 0 is late, and offset 10 of partition 1 is invalid. */
    @BeforeEach
    void runQueries() {
        startCluster("1h");
        execute("CREATE QUERY copy_a AS SELECT name, event_time FROM events");
        execute("CREATE QUERY copy_b WITH ('partitions' = '3') AS SELECT name, event_time FROM events");
        execute("CREATE QUERY copy_avro WITH ('format' = 'avro') AS SELECT name, event_time FROM events");
        runFeed(1000);
        appendEvent(0, 5000);
        log.appendRecord(new LogPartition("events", 1), null, ByteSlice.ofUtf8("{"), Map.of());
        runFeed(5000);
    }

    @Test
    void countsEachRecordOnceAcrossRecovery() {
        appendEvent(0, 5000);
        runFeed(300);
        cluster.getProcess("worker").kill();
        cluster.startWorker("replacement", 1);
        runFeed(15_000);

        AuditReport report = runAudit(AuditPeriod.UNBOUNDED);
        assertThat(report.listProblems()).isEmpty();
        CountedRange first = report.partitions().get(0).range();
        CountedRange second = report.partitions().get(1).range();
        assertThat(first.offsets().end()).isGreaterThan(150);
        assertThat(first.counts()).isEqualTo(new RecordCounts(first.offsets().end() - 2, 2, 0));
        assertThat(second.counts()).isEqualTo(new RecordCounts(second.offsets().end() - 1, 0, 1));
    }

    @ParameterizedTest
    @CsvSource({"0, bullpen.late.events", "1, bullpen.rejected.events"})
    void failsWhenSideOutputRecordIsMissing(int partition, String topic) {
        simulator.awaitResult(client.deleteRecords(
                new LogPartition(topic, 0), log.listOffsets(topic).getFirst().end()));

        assertThat(runAudit(AuditPeriod.UNBOUNDED).listProblems())
                .containsExactly("partition %d of events: offset 10 is missing from %s (1 in total)"
                        .formatted(partition, topic));
    }

    @Test
    void failsWhenSideOutputRecordIsRepeated() {
        log.appendRecord(LATE, null, ByteSlice.ofUtf8("{\"partition\":0,\"offset\":10}"), Map.of());

        assertThat(runAudit(AuditPeriod.UNBOUNDED).formatText())
                .contains("FAILED: partition 0 of events: offset 10 is unexpected or repeated");
    }

    @Test
    void failsWhenCheckpointedCountsDifferFromLog() {
        ReplayMark checkpoint = readSnapshot(getCatalog()).checkpoints().getFirst();
        List<SourcePoint> points = checkpoint.points().stream()
                .map(point -> new SourcePoint(
                        point.partition(),
                        point.offset(),
                        point.watermarkNanos(),
                        point.counts().minus(new RecordCounts(1, 0, 0))))
                .toList();
        ReplayMark changed = new ReplayMark(checkpoint.dataflowId(), checkpoint.timeNanos(), points);

        assertThat(store.runAudit(
                                simulator,
                                new AuditSnapshot(getCatalog(), List.of(changed), Map.of(), Map.of()),
                                AuditPeriod.UNBOUNDED)
                        .listProblems())
                .hasSize(2)
                .allMatch(problem -> problem.contains("the engine's counts differ from the log"));
    }

    @Test
    void usesMarksForTimeRangeAndAfterRetention() {
        long middleNanos = getNowNanos();
        simulator.runFor(600_000);
        runFeed(8000);
        AuditPeriod recent = new AuditPeriod(getNowNanos(), Long.MAX_VALUE);
        appendEvent(0, 5000);
        runFeed(5000);

        AuditReport report = runAudit(recent);
        assertThat(report.listProblems()).isEmpty();
        CountedRange range = report.partitions().getFirst().range();
        assertThat(range.counts().late()).isEqualTo(1);
        assertThat(runAudit(new AuditPeriod(Long.MIN_VALUE, middleNanos))
                        .partitions()
                        .getFirst()
                        .range()
                        .offsets())
                .isEqualTo(new OffsetRange(0, range.offsets().start()));

        simulator.awaitResult(client.deleteRecords(new LogPartition("events", 0), 60));
        assertThat(runAudit(AuditPeriod.UNBOUNDED).partitions().getFirst())
                .isEqualTo(report.partitions().getFirst());
        assertThat(runAudit(AuditPeriod.UNBOUNDED).formatText())
                .contains("WARNING: partition 0 of events is not audited in full");
        assertThat(runAudit(recent).warnings()).isEmpty();
    }

    @Test
    void appliesAnAdvanceThatFollowsTheFirstCatalogRead() {
        Catalog outdated = getCatalog();
        execute("ALTER TABLE events ADVANCE WATERMARK TO TIMESTAMP '2027-01-08 00:00:10' FORCE");
        runFeed(5000);

        AuditReport report = store.runAudit(simulator, readSnapshot(outdated), AuditPeriod.UNBOUNDED);

        assertThat(report.listProblems()).isEmpty();
        assertThat(report.partitions().getFirst().range().counts().late()).isGreaterThan(10);
    }

    @Test
    void omitsADataflowThatIsDeletedAfterTheFirstCatalogRead() {
        log.ensureTopic("others", 1);
        execute("""
                CREATE TABLE others (event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time)
                WITH ('topic' = 'others', 'format' = 'json')""");
        execute("CREATE QUERY dropped AS SELECT event_time FROM others");
        runFeed(3000);
        Catalog outdated = getCatalog();
        execute("DROP QUERY dropped");
        runFeed(30_000);

        AuditSnapshot snapshot = readSnapshot(outdated);

        assertThat(snapshot.checkpoints()).hasSize(outdated.dataflows().size() - 1);
        assertThat(store.runAudit(simulator, snapshot, AuditPeriod.UNBOUNDED).listProblems())
                .isEmpty();
    }

    @Test
    void warnsOfAFailedDataflow() {
        log.truncateRecords(new LogPartition("events", 0), 60);
        runFeed(2000);

        assertThat(runAudit(AuditPeriod.UNBOUNDED).warnings())
                .singleElement()
                .asString()
                .contains("has stopped reading events", "offset 61");
    }

    @Test
    void failsWhenTheSourceWasTruncatedAndHasGrownAgain() {
        log.truncateRecords(new LogPartition("events", 0), 40);
        for (int index = 0; index < 40; index++) {
            appendEvent(0, 0);
        }
        runFeed(2000);

        assertThat(runAudit(AuditPeriod.UNBOUNDED).listProblems())
                .singleElement()
                .asString()
                .contains("partition 0 of events", "truncated below offset");

        resumeAfterGap();
        assertThat(runAudit(AuditPeriod.UNBOUNDED).listProblems()).isEmpty();
    }

    @Test
    void failsWhenTimeRangeHasNoRecord() {
        assertThat(runAudit(new AuditPeriod(getNowNanos(), Long.MAX_VALUE)).formatText())
                .contains("FAILED: no checkpoint covers");
    }

    @Test
    void computesHashFromRowsOfTimeRangeOnly() {
        AuditPeriod period = new AuditPeriod(getNowNanos() - 3_000_000_000L, getNowNanos() - 2_000_000_000L);
        String expectedHash = runAudit(period).outputs().get("copy_a").formatHex();
        runFeed(3000);

        Map<String, OutputHash> outputs = runAudit(period).outputs();
        assertThat(outputs.get("copy_a").getRowCount()).isEqualTo(20);
        assertThat(outputs.get("copy_avro").getRowCount()).isEqualTo(20);
        assertThat(outputs.get("copy_a").formatHex()).isEqualTo(expectedHash);
        assertThat(outputs.get("copy_b").formatHex()).isEqualTo(expectedHash);
        assertThat(runAudit(AuditPeriod.UNBOUNDED).outputs().get("copy_a").formatHex())
                .isNotEqualTo(expectedHash);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "json     | name, event_time                    | name, event_time AS renamed",
                "avro     | name, event_time                    | name, event_time, 1 AS added",
                "protobuf | name, event_time                    | name",
                "avro     | CAST(7 AS BIGINT) AS id, event_time | event_time, CAST(7 AS BIGINT) AS id"
            })
    void keepsTheHashOfAFinalRangeAfterAReplacement(String format, String oldColumns, String newColumns) {
        execute("CREATE QUERY replaced WITH ('format' = '%s') AS SELECT %s FROM events".formatted(format, oldColumns));
        runFeed(5000);
        AuditPeriod period = new AuditPeriod(Long.MIN_VALUE, getNowNanos() - 2_000_000_000L);
        OutputHash expected = runAudit(period).outputs().get("replaced");

        execute("CREATE OR REPLACE QUERY replaced AS SELECT %s FROM events".formatted(newColumns));
        runFeed(3000);

        OutputHash actual = runAudit(period).outputs().get("replaced");
        assertThat(actual.getRowCount()).isPositive().isEqualTo(expected.getRowCount());
        assertThat(actual.formatHex()).isEqualTo(expected.formatHex());
    }

    @ParameterizedTest
    @CsvSource({"json, true", "avro, true", "protobuf, true", "avro, false"})
    void keepsTheHashOfAFinalRangeAfterAGap(String format, boolean replacedBeforeGap) {
        String replacement =
                "CREATE OR REPLACE QUERY replaced AS SELECT event_time AS renamed, CAST(7 AS BIGINT) AS id FROM events";
        execute("CREATE QUERY replaced WITH ('format' = '%s') AS SELECT CAST(7 AS BIGINT) AS id, event_time FROM events"
                .formatted(format));
        runFeed(3000);
        if (replacedBeforeGap) {
            execute(replacement);
        }
        runFeed(6000);
        AuditPeriod period = new AuditPeriod(getNowNanos() - 20_000_000_000L, getNowNanos() - 2_000_000_000L);
        OutputHash expected = runAudit(period).outputs().get("replaced");

        recreateSourceTopic();
        resumeAfterGap();
        if (!replacedBeforeGap) {
            execute(replacement);
            runFeed(3000);
        }

        OutputHash actual = runAudit(period).outputs().get("replaced");
        assertThat(actual.getRowCount()).isPositive().isEqualTo(expected.getRowCount());
        assertThat(actual.formatHex()).isEqualTo(expected.formatHex());
    }

    @Test
    void countsNoRecordOfARecreatedSourceTopic() {
        recreateSourceTopic();

        AuditReport report = runAudit(AuditPeriod.UNBOUNDED);
        assertThat(report.partitions()).isEmpty();
        assertThat(report.listProblems()).singleElement().asString().contains("created again");
        assertThatThrownBy(this::assertOutputEqualsReference).hasMessageContaining("created again");

        List.of("totals", "copy_a", "copy_b", "copy_avro").forEach(query -> execute("DROP QUERY " + query));
        assertThat(runAudit(AuditPeriod.UNBOUNDED).formatText()).contains("created again", "FAILED");
    }

    @Test
    void failsWhenAllRecordsOfTheTimeRangeAreLost() {
        AuditPeriod lost = new AuditPeriod(getNowNanos() - 4_000_000_000L, getNowNanos() - 2_000_000_000L);
        assertThat(runAudit(lost).listProblems()).isEmpty();

        recreateSourceTopic();
        resumeAfterGap();

        assertThat(runAudit(lost).formatText()).contains("FAILED: no checkpoint covers");
        assertThat(runAudit(new AuditPeriod(lost.endNanos(), getNowNanos())).listProblems())
                .isEmpty();
    }

    @Test
    void failsForALostRangeWhenALaterTableBeginsWithARejectedRecord() {
        AuditPeriod lost = new AuditPeriod(getNowNanos() - 4_000_000_000L, getNowNanos() - 2_000_000_000L);
        recreateSourceTopic();
        resumeAfterGap();
        createHistoryTable();
        log.appendRecord(new LogPartition("history", 0), null, ByteSlice.ofUtf8("{"), Map.of());
        execute("CREATE QUERY names WITH ('start' = 'earliest') AS SELECT name FROM history");
        runHistoryFeed(3000);

        assertThat(runAudit(lost).formatText()).contains("FAILED: no checkpoint covers");
        assertThat(runAudit(AuditPeriod.UNBOUNDED).listProblems()).isEmpty();
    }

    @Test
    void failsForARangeInAGapAlthoughAnotherTableHasRecords() {
        createHistoryTable();
        execute("CREATE QUERY names AS SELECT name FROM history");
        runHistoryFeed(3000);
        AuditPeriod earlier = new AuditPeriod(Long.MIN_VALUE, getNowNanos());
        runFeed(5000);
        cluster.getProcess("worker").kill();
        long startNanos = getNowNanos();
        appendHistory(0);
        runFeed(2000);
        AuditPeriod lost = new AuditPeriod(startNanos, getNowNanos() - 1_000_000_000L);
        cluster.startWorker("replacement", 1);
        recreateSourceTopic();
        resumeAfterGap();
        runHistoryFeed(3000);

        assertThat(runAudit(lost).listProblems()).singleElement().asString().contains("in a gap of events");
        assertThat(runAudit(earlier).listProblems()).isEmpty();
    }

    @Test
    void requiresALateRecordThatAStalledJoinHasCommitted() {
        commitLateHistoryInStalledJoin();

        assertAuditRequiresLateHistory(AuditPeriod.UNBOUNDED);
    }

    @Test
    void countsARecordAsUnauditedUntilItsSideOutputIsCommitted() {
        commitLateHistoryInStalledJoin();
        AuditSnapshot committed = readSnapshot(getCatalog());
        AuditSnapshot uncommitted = new AuditSnapshot(committed.catalog(), committed.checkpoints(), Map.of(), Map.of());

        AuditReport before = store.runAudit(simulator, uncommitted, AuditPeriod.UNBOUNDED);
        AuditReport after = store.runAudit(simulator, committed, AuditPeriod.UNBOUNDED);

        assertThat(before.listProblems()).isEmpty();
        assertThat(before.unauditedOffsetCount()).isEqualTo(after.unauditedOffsetCount() + 1);
    }

    @Test
    void assignsARowToOneRangeOrNamesItIfItsTimeIsNull() {
        String sparseTime = "CASE WHEN name = 'k0' THEN event_time END AS sparse_time";
        execute("CREATE QUERY two_times AS SELECT %s, event_time FROM events".formatted(sparseTime));
        execute("CREATE QUERY one_time AS SELECT %s FROM events".formatted(sparseTime));
        runFeed(6000);

        AuditReport report = runAudit(new AuditPeriod(getNowNanos() - 3_000_000_000L, getNowNanos() - 2_000_000_000L));

        assertThat(report.outputs().get("two_times").getRowCount()).isEqualTo(20);
        assertThat(report.outputs().get("one_time").getRowCount()).isEqualTo(10);
        assertThat(report.warnings()).singleElement().asString().contains("one_time", "no known time");
    }

    @Test
    void warnsOfAHashOfAShortenedTopic() {
        List<OffsetRange> stored = log.listOffsets("bullpen.results.copy_a");
        for (int index = 0; index < stored.size(); index++) {
            simulator.awaitResult(client.deleteRecords(
                    new LogPartition("bullpen.results.copy_a", index),
                    stored.get(index).end() / 2));
        }

        assertThat(runAudit(AuditPeriod.UNBOUNDED).warnings())
                .singleElement()
                .asString()
                .contains("copy_a", "no longer retained");
    }

    @ParameterizedTest
    @CsvSource({"0, 1000000", "7, 10", "0, -1"})
    void failsWhenSideOutputRecordHasNoSourceRecord(int partition, long offset) {
        String record = "{\"partition\":%d,\"offset\":%d}".formatted(partition, offset);
        log.appendRecord(LATE, null, ByteSlice.ofUtf8(record), Map.of());

        assertThat(runAudit(AuditPeriod.UNBOUNDED).listProblems())
                .singleElement()
                .asString()
                .contains("offset %d is unexpected".formatted(offset));
    }

    @Test
    void countsARecordThatTwoDataflowsReadOnce() {
        createHistoryTable();
        execute(
                "CREATE QUERY merged WITH ('start' = 'earliest') AS SELECT name FROM events UNION ALL SELECT name FROM history");
        advanceWatermark("events");
        advanceWatermark("history");

        assertThat(runAudit(AuditPeriod.UNBOUNDED).formatText())
                .contains("OK: each of %d source records".formatted(countRecords("events")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void coversRecordsThatWereFetchedTogetherWithLaterOnes(boolean bounded) {
        createHistoryTable();
        execute("CREATE QUERY names AS SELECT name FROM history");
        for (int minute = 0; minute < 40; minute++) {
            appendHistory(40 - minute);
            if (minute == (bounded ? 13 : 33)) {
                appendHistory(50);
            }
            if (minute % 10 == 9) {
                simulator.runFor(12_000);
            }
        }
        AuditPeriod period =
                new AuditPeriod(Long.MIN_VALUE, bounded ? getNowNanos() - 25 * 60_000_000_000L : Long.MAX_VALUE);

        assertAuditRequiresLateHistory(period);
    }

    @Test
    void coversRecordsThatOnlyAMergedDataflowHasRead() {
        createHistoryTable();
        for (int index = 0; index < 3000; index++) {
            appendHistory(index == 2 ? 4000 : 3000 - index);
        }
        execute("CREATE QUERY from_latest AS SELECT name FROM history");
        execute("CREATE QUERY from_earliest WITH ('start' = 'earliest') AS SELECT name FROM history");
        for (int index = 0;
                index < 3000 && getCatalog().listDataflows("history").size() > 1;
                index++) {
            appendHistory(0);
            simulator.runFor(100);
        }
        assertThat(getCatalog().listDataflows("history")).hasSize(1);

        assertAuditRequiresLateHistory(AuditPeriod.UNBOUNDED);
    }

    /** The first record of the new topic is invalid, so it has neither an event time nor a watermark. */
    private void recreateSourceTopic() {
        log.deleteTopic("events");
        log.ensureTopic("events", 2);
        log.appendRecord(new LogPartition("events", 1), null, ByteSlice.ofUtf8("{"), Map.of());
        runFeed(10_000);
        assertThat(getState("totals")).isEqualTo("failed");
    }

    private void resumeAfterGap() {
        execute("ALTER TABLE events RESUME AFTER GAP");
        runFeed(MAX_FUTURE_SKEW_MILLIS + 8000);
    }

    private void assertAuditRequiresLateHistory(AuditPeriod period) {
        assertThat(runAudit(period).listProblems()).isEmpty();
        LogPartition late = Namespace.DEFAULT.getLatePartition("history");
        simulator.awaitResult(client.deleteRecords(
                late, log.listOffsets(late.topic()).getFirst().end()));
        assertThat(runAudit(period).listProblems())
                .singleElement()
                .asString()
                .contains("is missing from bullpen.late.history");
    }

    private void createHistoryTable() {
        log.ensureTopic("history", 1);
        execute("""
                CREATE TABLE history (name VARCHAR, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time - INTERVAL '0.2' SECOND)
                WITH ('connector' = 'kafka', 'topic' = 'history', 'format' = 'json', 'idle-timeout' = '1h')
                """);
    }

    /** The join owns the side outputs of {@code history}, and takes no checkpoint while {@code events} is idle. */
    private void commitLateHistoryInStalledJoin() {
        createHistoryTable();
        execute("""
                CREATE QUERY joined WITH ('start' = 'earliest') AS SELECT h.name
                FROM history h ASOF LEFT JOIN events e ON h.name = e.name AND h.event_time >= e.event_time""");
        execute("CREATE QUERY names WITH ('start' = 'earliest') AS SELECT name FROM history");
        runHistoryFeed(5000);
        appendHistory(1);
        runHistoryFeed(5000);
        assertThat(countRecords("bullpen.late.history")).isEqualTo(1);
    }

    private void runHistoryFeed(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            appendHistory(0);
            simulator.runFor(100);
        }
    }

    private void appendHistory(long ageMinutes) {
        String row = "{\"name\":\"k\",\"event_time\":%d}".formatted(simulator.getEpochMillis() - ageMinutes * 60_000);
        log.appendRecord(new LogPartition("history", 0), null, ByteSlice.ofUtf8(row), Map.of());
    }

    private void advanceWatermark(String table) {
        execute("ALTER TABLE %s ADVANCE WATERMARK TO TIMESTAMP '2027-01-08 00:00:20' FORCE".formatted(table));
    }

    private long getNowNanos() {
        return simulator.getEpochMillis() * 1_000_000;
    }

    private AuditSnapshot readSnapshot(Catalog catalog) {
        return simulator.awaitResult(AuditSnapshot.readSnapshot(client, Namespace.DEFAULT, catalog));
    }

    private AuditReport runAudit(AuditPeriod period) {
        // Lets the last commits and the last checkpoint complete.
        simulator.runFor(3000);
        return store.runAudit(simulator, readSnapshot(getCatalog()), period);
    }
}

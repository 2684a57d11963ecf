package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.RecordCounts;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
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

class AuditTest extends ClusterFixture {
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

        assertThat(store.runAudit(simulator, new AuditSnapshot(getCatalog(), List.of(changed)), AuditPeriod.UNBOUNDED)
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
    void warnsOfAFailedDataflow() {
        log.truncateRecords(new LogPartition("events", 0), 60);
        runFeed(2000);

        assertThat(runAudit(AuditPeriod.UNBOUNDED).warnings())
                .singleElement()
                .asString()
                .contains("has stopped reading events", "offset 61");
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

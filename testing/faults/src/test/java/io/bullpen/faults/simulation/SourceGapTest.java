package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.SourceGap;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.expectation.ExpectedFailure;
import io.bullpen.lifecycle.schema.RowEdit;
import io.bullpen.reference.audit.AuditPeriod;
import io.bullpen.reference.audit.AuditSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SourceGapTest extends ClusterFixture {
    private static final String RESUME = "ALTER TABLE events RESUME AFTER GAP";
    private static final String COUNTS_TOPIC = "bullpen.results.counts";
    private static final LogPartition DAMAGED_PARTITION = new LogPartition("events", 1);
    private static final String REFILLED_ROW = "{\"name\":\"refill\"}";
    private static final int REFILL_COUNT = 1000;

    enum Loss {
        RETENTION,
        ALL_RECORDS_EXPIRED,
        TRUNCATION,
        RECREATED_TOPIC,
        DELETED_CHECKPOINTS
    }

    @BeforeEach
    void runUntilCheckpointed() {
        startCluster("off");
        runFeed(1000);
        // The feed continues during the statement, so that every second has 20 records.
        CompletableFuture<?> creation = cluster.executeStatement("""
                CREATE QUERY counts WITH ('partitions' = '1') AS SELECT COUNT(*) AS n
                FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND))
                GROUP BY window_start, window_end""");
        runFeedWithLateRecord(5000);
        assertThat(creation).isCompleted();
    }

    @ParameterizedTest
    @EnumSource
    void keepsPublishedResultsAndContinuesWithCompleteWindows(Loss loss) {
        failQueries(loss);
        int publishedCount = countRecords(COUNTS_TOPIC);

        CompletableFuture<?> statement = cluster.executeStatement(RESUME);
        runFeedWithLateRecord(MAX_FUTURE_SKEW_MILLIS + 8000);

        assertThat(statement).isCompleted();
        assertThat(getProgress("totals").formatState()).isEqualTo("running");
        assertThat(readValues(new LogPartition(COUNTS_TOPIC, 0)))
                .hasSizeGreaterThan(publishedCount + 5)
                .containsOnly("{\"n\":20}");
        assertThat(getCatalog().gaps()).singleElement().matches(gap -> gap.startNanos() <= gap.endNanos());
        assertOutputEqualsReference();
        AuditSnapshot snapshot =
                simulator.awaitResult(AuditSnapshot.readSnapshot(client, Namespace.DEFAULT, getCatalog()));
        assertThat(new SimulatedStore(log)
                        .runAudit(simulator, snapshot, AuditPeriod.UNBOUNDED)
                        .partitions())
                .isNotEmpty()
                .allMatch(audit -> audit.problems().isEmpty());
    }

    @Test
    void readsTheRetainedRecordsAfterTheGap() {
        failQueries(Loss.RETENTION);
        execute(RESUME);

        SourceGap gap = getCatalog().gaps().getFirst();
        assertThat(Duration.ofNanos(gap.endNanos() - gap.startNanos()).minusMillis(MAX_FUTURE_SKEW_MILLIS))
                .isBetween(Duration.ofSeconds(3), Duration.ofSeconds(6));
        assertThat(gap.cause()).contains(DAMAGED_PARTITION.toString());
        simulator.runFor(5000);
        assertThat(countRecords("bullpen.late.events")).isEqualTo(2);
    }

    @Test
    void keepsAStartThatFollowsTheGap() {
        execute("CREATE QUERY scheduled WITH ('start' = '2027-01-08 00:01:40') AS " + TOTALS);
        failQueries(Loss.RETENTION);
        execute(RESUME);
        runFeed(90_000);

        assertThat(readResults("scheduled")).contains("{\"name\":\"k0\",\"total\":1}");
        assertOutputEqualsReference();
    }

    @Test
    void verifierReportsAnExtraRowAfterTheGap() {
        failQueries(Loss.RETENTION);
        execute(RESUME);
        simulator.runFor(5000);
        log.appendRecord(new LogPartition(COUNTS_TOPIC, 0), null, ByteSlice.ofUtf8("{\"n\":1}"), Map.of());

        assertThatThrownBy(this::assertOutputEqualsReference).hasMessageContaining(COUNTS_TOPIC);
    }

    @Test
    void refusesATableWithoutFailedQueries() {
        assertThatThrownBy(() -> execute(RESUME)).hasMessageContaining("none of its queries has failed");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void keepsTheOutcomesOfRecordsThatSurviveATruncation(int partition) {
        String row =
                "{\"name\":\"accepted\",\"venue\":\"XNYS\",\"event_time\":%d}".formatted(simulator.getEpochMillis());
        log.appendRecord(new LogPartition("events", partition), null, ByteSlice.ofUtf8(row), Map.of());
        runFeed(1000);
        execute("ALTER TABLE events ADD COLUMN venue INT");
        simulator.runFor(5000);
        execute("ALTER TABLE events ADVANCE WATERMARK TO TIMESTAMP '2027-01-08 00:00:13'");
        appendEvent(partition, "late", 3000);
        runFeed(3000);
        long syncedOffset = log.listOffsets("events").get(1).end();
        runFeed(3000);
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        log.truncateRecords(DAMAGED_PARTITION, syncedOffset);
        cluster.listNodes().forEach(cluster::restartNode);
        runFeed(15_000);
        execute(RESUME);

        execute("CREATE QUERY replay WITH ('start' = 'earliest') AS SELECT name FROM events WHERE name NOT LIKE 'k%'");
        runFeed(8000);

        assertThat(readResults("totals")).noneMatch(result -> result.contains("late"));
        assertThat(readResults("replay")).containsExactly("{\"name\":\"accepted\"}");
    }

    @Test
    void keepsTheMeaningOfAQueryThatPrecedesAnAddedColumn() {
        execute("CREATE QUERY base AS SELECT *, 2 AS notional FROM events");
        execute("ALTER TABLE events ADD COLUMN notional INT");
        runFeed(3000);
        failQueries(Loss.RECREATED_TOPIC);
        execute(RESUME);

        execute("CREATE QUERY reader AS SELECT notional FROM base");
        runFeed(5000);

        assertThat(readResults("reader")).containsOnly("{\"notional\":2}");
    }

    @Test
    void startsWithAllPartitionsOfARecreatedTopic() {
        log.deleteTopic("events");
        log.ensureTopic("events", 3);
        for (int second = 0; second < 75; second++) {
            IntStream.range(0, 3).forEach(partition -> appendEvent(partition, 0));
            simulator.runFor(1000);
        }

        execute(RESUME);

        assertThat(getProgress("totals").progress().dataflow().startPoints()).hasSize(3);
        simulator.runFor(8000);
        assertThat(readResults("totals")).contains("{\"name\":\"k2\",\"total\":10}");
        assertThat(countRecords("bullpen.late.events")).isOne();
        assertOutputEqualsReference();
    }

    /** The only reader of the table has either failed, or begun to read its stream from the earliest record. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesAReferenceChangeToNoRowOfTheBacklog(boolean fails) {
        execute("DROP QUERY totals");
        execute("DROP QUERY counts");
        runFeed(5000);
        execute("CREATE TABLE fees (name VARCHAR PRIMARY KEY, fee BIGINT)");
        setFee(0);
        execute("CREATE QUERY joined WITH ('start' = 'earliest') AS SELECT fee FROM events JOIN fees USING (name)");
        if (fails) {
            runFeed(5000);
            log.deleteTopic("events");
            log.ensureTopic("events", 2);
            runFeed(MAX_FUTURE_SKEW_MILLIS + 10_000);
        }

        setFee(1);
        if (fails) {
            execute(RESUME);
        }
        runFeed(3000);
        simulator.runFor(5000);

        assertThat(readResults("joined")).filteredOn("{\"fee\":1}"::equals).hasSizeBetween(25, 32);
        assertOutputEqualsReference();
    }

    @Test
    void appliesAReferenceChangeToNoRowOfTheBacklogIfAnotherReaderIsIdle() {
        log.ensureTopic("quotes", 1);
        execute("""
                CREATE TABLE quotes (name VARCHAR, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time)
                WITH ('connector' = 'kafka', 'topic' = 'quotes', 'format' = 'json', 'idle-timeout' = 'off')""");
        execute("CREATE TABLE fees (name VARCHAR PRIMARY KEY, fee BIGINT)");
        setFee(0);
        execute("CREATE QUERY joined AS SELECT fee FROM events JOIN fees USING (name)");
        execute("CREATE QUERY quoted AS SELECT fee FROM quotes JOIN fees USING (name)");
        runFeed(5000);
        log.deleteTopic("events");
        log.ensureTopic("events", 2);
        runFeed(MAX_FUTURE_SKEW_MILLIS + 10_000);

        setFee(1);
        execute(RESUME);
        runFeed(3000);
        simulator.runFor(5000);

        assertThat(readResults("joined")).filteredOn("{\"fee\":1}"::equals).hasSizeBetween(25, 32);
        assertOutputEqualsReference();
    }

    /** The refill ends either below or above the offset that the queries had read. */
    @ParameterizedTest
    @ValueSource(ints = {600, 1000})
    void startsANewQueryAtNoMarkOfRecordsThatARestoredBrokerHasReplaced(int refillCount) {
        runFeed(70_000);
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        log.restoreBackup(DAMAGED_PARTITION, 10);
        IntStream.range(0, refillCount).forEach(_ -> appendEvent(DAMAGED_PARTITION.index(), "refill", 0));
        cluster.listNodes().forEach(cluster::restartNode);
        simulator.runFor(15_000);
        execute(RESUME);

        execute("""
                CREATE QUERY replay WITH ('start' = '2027-01-08 00:01:10')
                AS SELECT name FROM events WHERE name = 'refill'""");
        runFeed(10_000);

        assertThat(readResults("replay")).hasSize(refillCount);
    }

    /** The partitions have fewer offsets after the gap than the last statement before it had scanned. */
    @Test
    void startsAtLatestWithoutTheScanOfTruncatedRecords() {
        for (int index = 0; index < 5000; index++) {
            appendEvent(0, 0);
            appendEvent(1, 0);
        }
        runFeed(3000);
        execute("CREATE QUERY earlier AS SELECT name FROM events");
        cluster.getProcess("worker").kill();
        log.truncateRecords(new LogPartition("events", 0), 10);
        log.truncateRecords(DAMAGED_PARTITION, 10);
        cluster.restartNode("worker");
        runFeed(15_000);
        execute(RESUME);
        runFeed(MAX_FUTURE_SKEW_MILLIS + 5000);
        cluster.getProcess("worker").delayRequests("events", 8000);
        runFeed(5000);
        appendEvent(0, "backlog", 0);
        runFeed(1000);

        execute("CREATE QUERY later AS SELECT name FROM events");
        runFeed(8000);

        assertThat(readResults("later")).isNotEmpty().noneMatch(result -> result.contains("backlog"));
    }

    /** No worker runs between the truncation and the statement. */
    @Test
    void omitsNoRowSilentlyInAQueryThatPrecedesTheDetectionOfATruncation() {
        runFeed(5000);
        cluster.getProcess("worker").kill();
        simulator.runFor(10_000);
        log.truncateRecords(DAMAGED_PARTITION, 10);
        IntStream.range(0, 300).forEach(_ -> appendEvent(DAMAGED_PARTITION.index(), "new", 0));
        log.ensureTopic("quotes", 1);
        execute("""
                CREATE TABLE quotes (name VARCHAR, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time)
                WITH ('connector' = 'kafka', 'topic' = 'quotes', 'format' = 'json', 'idle-timeout' = '1 s')""");
        CompletableFuture<?> creation = cluster.executeStatement("""
                CREATE QUERY replay WITH ('start' = '2027-01-08 00:00:18')
                AS SELECT name FROM events WHERE name = 'new' UNION ALL SELECT name FROM quotes""");
        runFeed(2000);
        cluster.restartNode("worker");
        runFeed(30_000);

        assertThat(creation).isDone();
        if (!creation.isCompletedExceptionally()
                && !getProgress("replay").formatState().equals("failed")) {
            assertThat(readResults("replay").size()).as("rows of the new query").isEqualTo(300);
        }
    }

    @Test
    void reportsALateRecordAtATruncatedOffsetOnceAQueryReadsIt() {
        long syncedOffset = log.listOffsets("events").get(1).end();
        runFeed(5000);
        cluster.getProcess("worker").kill();
        log.truncateRecords(DAMAGED_PARTITION, syncedOffset);
        appendEvent(1, 60_000);
        cluster.restartNode("worker");
        runFeed(15_000);
        execute(RESUME);

        execute("CREATE QUERY replay WITH ('start' = 'earliest') AS SELECT name FROM events");
        runFeed(MAX_FUTURE_SKEW_MILLIS + 10_000);

        assertThat(countRecords("bullpen.late.events")).as("late records").isEqualTo(2);
        assertOutputEqualsReference();
        AuditSnapshot snapshot =
                simulator.awaitResult(AuditSnapshot.readSnapshot(client, Namespace.DEFAULT, getCatalog()));
        assertThat(new SimulatedStore(log)
                        .runAudit(simulator, snapshot, AuditPeriod.UNBOUNDED)
                        .partitions())
                .allMatch(audit -> audit.problems().isEmpty());
    }

    /** The row that makes the others late precedes the old read position, and the last of them follow it. */
    @Test
    void reportsEveryLateRecordOfARefill() {
        long syncedOffset = log.listOffsets("events").get(1).end();
        runFeed(5000);
        cluster.getProcess("worker").kill();
        log.truncateRecords(DAMAGED_PARTITION, syncedOffset);
        appendEvent(1, 0);
        IntStream.range(0, 100).forEach(_ -> appendEvent(1, 1000));
        cluster.restartNode("worker");
        runFeed(15_000);
        execute(RESUME);

        execute("CREATE QUERY replay WITH ('start' = 'earliest') AS SELECT name FROM events");
        runFeed(MAX_FUTURE_SKEW_MILLIS + 10_000);

        assertThat(countRecords("bullpen.late.events")).as("late records").isEqualTo(101);
        assertOutputEqualsReference();
    }

    @Test
    void appliesNoArrivalBoundOfReplacedRecordsToTheRefill() {
        long backupOffset = log.listOffsets("events").get(1).end();
        runFeed(1000);
        appendFutureRecord();

        restoreAndRefill(backupOffset);

        assertThat(readResults("replay"))
                .as("refilled rows")
                .containsOnly(REFILLED_ROW)
                .hasSize(REFILL_COUNT);
    }

    @Test
    void keepsTheArrivalBoundOfARecordThatSurvivesARestore() {
        appendFutureRecord();
        long backupOffset = log.listOffsets("events").get(1).end();
        runFeed(1000);

        restoreAndRefill(backupOffset);

        assertThat(readResults("replay")).containsOnly(REFILLED_ROW).hasSize(REFILL_COUNT);
    }

    /** A refilled record within the bound has the offset and the time that a surviving future record could have. */
    @Test
    @ExpectedFailure(bug = "N150", message = "refilled rows")
    void appliesNoArrivalBoundToARefillThatBeginsWithinIt() {
        long backupOffset = log.listOffsets("events").get(1).end();
        appendFutureRecord();

        restoreAndRefill(backupOffset);

        assertThat(readResults("replay")).as("refilled rows").hasSize(REFILL_COUNT);
    }

    /** Only a record that precedes {@code ADD COLUMN} is accepted with a value of another type. */
    @Test
    void appliesNoColumnAdditionOfReplacedRecordsToTheRefill() {
        long backupOffset = log.listOffsets("events").get(1).end();
        runFeed(1000);
        execute("ALTER TABLE events ADD COLUMN venue INT");

        restoreAndRefill(backupOffset);

        assertThat(readResults("replay")).hasSize(REFILL_COUNT - 1);
    }

    private void appendFutureRecord() {
        log.useCreateTime("events");
        long futureMillis = simulator.getEpochMillis() + MAX_FUTURE_SKEW_MILLIS + 5000;
        String row = "{\"name\":\"future\",\"event_time\":%d}".formatted(futureMillis);
        log.appendRecord(DAMAGED_PARTITION, futureMillis, null, ByteSlice.ofUtf8(row), Map.of());
        runFeed(5000);
        assertThat(getCatalog().getStream("events").arrivalBounds()).isNotEmpty();
    }

    /** Only the first new record has a {@code venue}. Then resumes the table, and creates the query {@code replay} of all records that the feed has not written. */
    private void restoreAndRefill(long backupOffset) {
        runFeed(70_000);
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        simulator.runFor(1000);
        log.restoreBackup(DAMAGED_PARTITION, backupOffset);
        String row = "{\"name\":\"refill\",\"venue\":\"XNYS\",\"event_time\":%d}".formatted(simulator.getEpochMillis());
        log.appendRecord(DAMAGED_PARTITION, null, ByteSlice.ofUtf8(row), Map.of());
        IntStream.range(1, REFILL_COUNT).forEach(_ -> appendEvent(DAMAGED_PARTITION.index(), "refill", 0));
        cluster.listNodes().forEach(cluster::restartNode);
        simulator.runFor(15_000);
        execute(RESUME);
        execute("CREATE QUERY replay WITH ('start' = 'earliest') AS SELECT name FROM events WHERE name NOT LIKE 'k%'");
        runFeed(10_000);
    }

    private void setFee(long fee) {
        RowEdit edit = RowEdit.of(true, List.of(), List.of(List.of("k0", fee)));
        simulator.awaitResult(
                cluster.editCatalog(editor -> editor.editRows("fees", _ -> edit, SimulatedCluster.USER, _ -> {})));
    }

    private void failQueries(Loss loss) {
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        runFeedWithLateRecord(5000);
        switch (loss) {
            case RETENTION -> {
                var _ = client.deleteRecords(DAMAGED_PARTITION, 95);
            }
            case ALL_RECORDS_EXPIRED -> log.expireRecords("events");
            case TRUNCATION -> log.truncateRecords(DAMAGED_PARTITION, 10);
            case RECREATED_TOPIC -> {
                log.deleteTopic("events");
                log.ensureTopic("events", 2);
            }
            case DELETED_CHECKPOINTS -> log.deleteTopic("bullpen.checkpoints.2");
        }
        cluster.listNodes().forEach(cluster::restartNode);
        runFeed(10_000);
        assertThat(getProgress("totals").formatState()).isEqualTo("failed");
        assertThat(getProgress("totals").explainState()).contains("RESUME AFTER GAP");
    }

    private void runFeedWithLateRecord(int durationMillis) {
        runFeed(durationMillis - 1000);
        appendEvent(1, 60_000);
        runFeed(1000);
    }

    private List<String> readValues(LogPartition partition) {
        List<String> values = new ArrayList<>();
        RecordCursor records = log.readCommitted(partition, 0).records();
        while (records.advance()) {
            values.add(records.getValue().decodeUtf8());
        }
        return values;
    }
}

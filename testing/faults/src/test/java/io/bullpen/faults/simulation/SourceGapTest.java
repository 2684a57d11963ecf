package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.SourceGap;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.expectation.ExpectedFailure;
import io.bullpen.faults.promise.SourceGapFixture;
import io.bullpen.lifecycle.schema.RowEdit;
import io.bullpen.reference.audit.AuditPeriod;
import io.bullpen.reference.audit.AuditSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SourceGapTest extends SourceGapFixture implements ClusterInternals {
    private static final String REFILLED_ROW = "{\"name\":\"refill\"}";

    @ParameterizedTest
    @EnumSource
    void keepsPublishedResultsAndContinuesWithCompleteWindows(Loss loss) {
        failQueries(loss);
        int publishedCount = countRecords(COUNTS_TOPIC);

        CompletableFuture<?> statement = cluster.executeStatement(RESUME);
        runFeedWithLateRecord(MAX_FUTURE_SKEW_MILLIS + 8000);

        assertThat(statement).isCompleted();
        assertThat(getState("totals")).isEqualTo("running");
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

    private void appendFutureRecord() {
        log.useCreateTime("events");
        long futureMillis = simulator.getEpochMillis() + MAX_FUTURE_SKEW_MILLIS + 5000;
        String row = "{\"name\":\"future\",\"event_time\":%d}".formatted(futureMillis);
        log.appendRecord(DAMAGED_PARTITION, futureMillis, null, ByteSlice.ofUtf8(row), Map.of());
        runFeed(5000);
        assertThat(getCatalog().getStream("events").arrivalBounds()).isNotEmpty();
    }

    private void setFee(long fee) {
        RowEdit edit = RowEdit.of(true, List.of(), List.of(List.of("k0", fee)));
        simulator.awaitResult(
                cluster.editCatalog(editor -> editor.editRows("fees", _ -> edit, SimulatedCluster.USER, _ -> {})));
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

package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourceGapTest extends SourceGapFixture {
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
        if (!creation.isCompletedExceptionally() && !getState("replay").equals("failed")) {
            assertThat(readResults("replay").size()).as("rows of the new query").isEqualTo(300);
        }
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

    /** Only a record that precedes {@code ADD COLUMN} is accepted with a value of another type. */
    @Test
    void appliesNoColumnAdditionOfReplacedRecordsToTheRefill() {
        long backupOffset = log.listOffsets("events").get(1).end();
        runFeed(1000);
        execute("ALTER TABLE events ADD COLUMN venue INT");

        restoreAndRefill(backupOffset);

        assertThat(readResults("replay")).hasSize(REFILL_COUNT - 1);
    }
}

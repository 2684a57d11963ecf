package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.expectation.ExpectedFailure;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryStartTest extends CatchUpFixture {
    private static final long DAY_MILLIS = 86_400_000;

    /** A feed with a positive {@code ageMillis} has yet to reach a start that the clock has passed. */
    @ParameterizedTest
    @ValueSource(longs = {0, 2 * DAY_MILLIS})
    void startsAtLatestBesideAQueryWithAFutureStart(long ageMillis) {
        startClusterWithoutQuery("off");
        runDelayedFeed(20, ageMillis);
        execute("CREATE QUERY scheduled WITH ('start' = '%s') AS %s"
                .formatted(formatTime(DAY_MILLIS - ageMillis), TOTALS));
        runDelayedFeed(20, ageMillis);

        for (String query : List.of("early", "later")) {
            execute("CREATE QUERY %s AS %s".formatted(query, TOTALS));
            runDelayedFeed(50, ageMillis);
            assertThat(countRecords("bullpen.results." + query)).isGreaterThan(50);
        }

        assertThat(getCatalog().dataflows()).hasSize(ageMillis == 0 ? 1 : 2);
        assertThat(countRecords("bullpen.results.scheduled")).isZero();
        assertOutputEqualsReference();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startsAboveTheNewestEventWhenTheClockIsSetBack(boolean usesCreateTime) {
        log.ensureTopic("events", 2);
        if (usesCreateTime) {
            log.useCreateTime("events");
        }
        startClusterWithoutQuery("off");
        runFeed(2000);
        execute("CREATE QUERY totals AS " + TOTALS);
        runFeed(2000);
        // The silent partition keeps the dataflow's cut below the newest event.
        simulator.runFor(10_000);
        long newestNanos = TimeUnit.MILLISECONDS.toNanos(simulator.getEpochMillis());
        appendEvent(0, 0);
        simulator.runFor(500);

        cluster.getProcess("coordinator").setClockErrorMillis(-300_000);
        execute("CREATE QUERY later AS " + TOTALS);

        assertThat(getProgress("later").entry().query().startNanos()).isGreaterThan(newestNanos);
    }

    @Test
    void switchesToARebuildOnAReplayedFeed() {
        startClusterWithoutQuery("off");
        runDelayedFeed(20, 2 * DAY_MILLIS);

        assertRebuildTakesEffect(2 * DAY_MILLIS);
    }

    @Test
    void switchesToARebuildWhileThePrimaryAwaitsItsStart() {
        startClusterWithoutQuery("off");
        runDelayedFeed(20, 2 * DAY_MILLIS);
        execute("CREATE QUERY scheduled WITH ('start' = '%s') AS SELECT name FROM events"
                .formatted(formatTime(-DAY_MILLIS)));

        assertRebuildTakesEffect(2 * DAY_MILLIS);
    }

    @Test
    void startsADataflowDuringASlowCreationOnAnotherTable() {
        startClusterWithoutQuery("off");
        createStream("remote");
        execute("CREATE QUERY names AS SELECT name FROM events");
        log.suspendLookups("remote", 60_000);

        var _ = cluster.executeStatement("CREATE QUERY remote_names AS SELECT name FROM remote");
        runFeed(5000);

        assertThat(readResults("names")).isNotEmpty();
    }

    @Test
    @ExpectedFailure(bug = "K30", message = "the duration of 10 concurrent statements")
    void completesConcurrentStatementsWithinThreeSlowCommits() {
        startCluster("off");
        runFeed(3000);
        cluster.getProcess("coordinator").delayCommits("", 1000);
        long startMillis = simulator.getElapsedMillis();

        simulator.awaitResult(CompletableFuture.allOf(IntStream.range(0, 10)
                .mapToObj(index ->
                        cluster.executeStatement("CREATE QUERY names%d AS SELECT name FROM events".formatted(index)))
                .toArray(CompletableFuture<?>[]::new)));

        assertThat(simulator.getElapsedMillis() - startMillis)
                .as("the duration of 10 concurrent statements")
                .isLessThan(3000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAStartTimeWhoseRecordsHaveExpired(boolean hasEarliestQuery) {
        startClusterWithoutQuery("off");
        runFeed(20_000);
        expireEvents(105);
        if (hasEarliestQuery) {
            execute("CREATE QUERY totals WITH ('start' = 'earliest') AS " + TOTALS);
            runFeed(3000);
        }
        String statement = """
                CREATE QUERY counts WITH ('start' = '2027-01-08 00:%s') AS SELECT COUNT(*) AS n
                FROM TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND) GROUP BY window_start, window_end""";

        // An expired row can be 'max-future-skew' ahead of the first retained record, which was appended before second
        // 13.
        assertThatThrownBy(() -> execute(statement.formatted("00:10")))
                .hasMessageContainingAll("retention", "2027-01-08 00:01:13");
        execute(statement.formatted("01:13"));
        runFeed(MAX_FUTURE_SKEW_MILLIS + 5000);

        assertThat(readResults("counts")).containsOnly("{\"n\":20}");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAnExpiredStartTimeIfManyRecordsPrecedeTheFirstRetainedRow(boolean areLaggingHeartbeats) {
        startClusterWithoutQuery("off");
        runFeed(10_000);
        for (int index = 0; index < 1000; index++) {
            log.appendRecord(
                    new LogPartition("events", index % 2),
                    null,
                    areLaggingHeartbeats ? null : ByteSlice.ofUtf8("no row"),
                    areLaggingHeartbeats
                            ? Map.of("bullpen.watermark", ByteSlice.ofUtf8("2027-01-08T00:00:05Z"))
                            : Map.of());
        }
        runFeed(10_000);
        expireEvents(100);

        assertThatThrownBy(() ->
                        execute("CREATE QUERY names WITH ('start' = '2027-01-08 00:00:10') AS SELECT name FROM events"))
                .hasMessageContaining("retention");
    }

    /** Partition 1 has no later record, so the checkpoint precedes the first retained row of partition 0. */
    @Test
    void refusesAnExpiredStartTimeAfterTheCheckpointOfAnEarliestQuery() {
        startClusterWithoutQuery("off");
        runFeed(5000);
        for (int index = 0; index < 150; index++) {
            appendEvent(0, 0);
            simulator.runFor(100);
        }
        simulator.awaitResult(client.deleteRecords(new LogPartition("events", 0), 150));
        execute("CREATE QUERY totals WITH ('start' = 'earliest') AS " + TOTALS);
        simulator.runFor(10_000);
        execute("DROP QUERY totals");
        simulator.runFor(10_000);

        assertThatThrownBy(() ->
                        execute("CREATE QUERY names WITH ('start' = '2027-01-08 00:00:10') AS SELECT name FROM events"))
                .hasMessageContaining("retention");
    }

    @Test
    void switchesToARebuildWhileThePrimaryIsBehind() {
        startCluster("off");
        runFeed(3000);
        delayOutput("totals", 40_000);
        runFeed(3000);
        execute("CREATE QUERY live WITH ('start' = 'earliest') AS SELECT name FROM events");
        runFeed(5000);

        execute("CREATE OR REPLACE QUERY live AS " + TOTALS);
        runFeed(15_000);

        assertThat(readResults("live")).as("rows of the new definition").anyMatch(row -> row.contains("total"));
        delayOutput("totals", 0);
        runFeed(45_000);
        assertThat(getCatalog().dataflows()).hasSize(1);
        assertOutputEqualsReference();
        assertThat(readResults("live")).hasSameSizeAs(readResults("totals"));
    }

    private void assertRebuildTakesEffect(long ageMillis) {
        execute("CREATE QUERY live AS SELECT name FROM events");
        runDelayedFeed(50, ageMillis);
        assertThat(readResults("live")).isNotEmpty();

        execute("CREATE OR REPLACE QUERY live AS " + TOTALS);
        assertThat(getProgress("live").entry().isRebuilding()).isTrue();
        runDelayedFeed(400, ageMillis);

        assertThat(readResults("live")).as("rows of the new definition").anyMatch(row -> row.contains("total"));
        assertOutputEqualsReference();
    }

    private void runDelayedFeed(int roundCount, long ageMillis) {
        for (int round = 0; round < roundCount; round++) {
            appendEvent(0, ageMillis);
            appendEvent(1, ageMillis);
            simulator.runFor(100);
        }
    }
}

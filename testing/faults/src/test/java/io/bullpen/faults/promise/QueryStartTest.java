package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.expectation.ExpectedFailure;
import io.bullpen.faults.fixture.CatchUpFixture;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryStartTest extends CatchUpFixture {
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
}

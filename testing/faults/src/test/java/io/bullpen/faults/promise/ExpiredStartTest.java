package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.expectation.ExpectedFailure;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The topic has one row per partition and second from two hours ago, so a whole window of ten minutes has 1,200 rows. */
class ExpiredStartTest extends ExpiredStartFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAStartInAnEmptyTopic(boolean usesCreateTime) {
        startTable(usesCreateTime);
        appendAndExpireRows();

        assertOnlyTheNamedStartIsAccepted();
    }

    @Test
    void refusesAStartInAnEmptyTopicThatARunningQueryHasRead() {
        startTable(true);
        execute("CREATE QUERY totals AS " + TOTALS);
        appendAndExpireRows();

        String accepted = parseAcceptedStart(catchThrowable(() -> createCounts(formatSecond(0))));
        createCounts(accepted);
        appendRows(EXPIRED_SECONDS, 1202);
        simulator.runFor(5000);

        assertThat(readResults("counts")).containsExactly(WHOLE_WINDOW);
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "true, 5000", "false, 1", "false, 5000"})
    void refusesAStartIfTheFirstRetainedRowsAreLate(boolean usesCreateTime, int lateCount) {
        startTable(usesCreateTime);
        appendAndExpireRows();
        appendRows(-30 - lateCount, -30);
        appendRows(EXPIRED_SECONDS, 602);

        assertOnlyTheNamedStartIsAccepted();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesToJoinADataflowThatBeganAfterTheExpiry(boolean changesLeader) {
        startTable(true);
        appendAndExpireRows();
        execute("CREATE QUERY totals WITH ('start' = 'earliest') AS " + TOTALS);
        if (changesLeader) {
            changeLeader();
        }

        assertOnlyTheNamedStartIsAccepted();
    }

    /** The checkpoints of that dataflow have a time before the start, and offsets after the expired rows. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesTheMarksOfADataflowThatBeganAtLateRows(boolean dropsQuery) {
        startTable(true);
        appendAndExpireRows();
        appendRows(-60, -30);
        execute("CREATE QUERY totals WITH ('start' = 'earliest') AS " + TOTALS);
        simulator.runFor(15_000);
        if (dropsQuery) {
            execute("DROP QUERY totals");
        }
        changeLeader();
        appendRows(EXPIRED_SECONDS, 602);

        assertOnlyTheNamedStartIsAccepted();
    }

    @Test
    void refusesAStartThatAnExpiredRowOfAFastClockReaches() {
        startTable(false);
        appendEvent(0, -30_000);
        runFeed(2000);
        expireEvents(10);

        assertThatThrownBy(() -> createCounts(formatTime(-500))).hasMessageContaining("retention");
    }

    @Test
    void namesATimeThatEveryStreamOfAJoinAccepts() {
        startTable(false);
        createStream("quotes");
        runFeed(1000);
        expireEvents(5);
        simulator.runFor(30_000);
        log.appendRecord(new LogPartition("quotes", 0), null, ByteSlice.ofUtf8("{}"), Map.of());
        log.expireRecords("quotes");
        String statement =
                "CREATE QUERY names WITH ('start' = '%s') AS SELECT name FROM events UNION ALL SELECT name FROM quotes";

        String accepted = parseAcceptedStart(catchThrowable(() -> execute(statement.formatted(formatSecond(0)))));

        execute(statement.formatted(accepted));
    }

    /** A retention of one hour has removed whole segments, and left rows that are older than that. */
    @Test
    void acceptsAStartWithinTheRetentionOfANewTable() {
        log.ensureTopic("events", 2);
        log.useCreateTime("events");
        log.declareRetention("events", Duration.ofHours(1).toMillis());
        appendRows(0, 5402);
        expireEvents(EXPIRED_SECONDS);
        startClusterWithoutQuery("off");
        String accepted = parseAcceptedStart(catchThrowable(() -> createCounts(formatSecond(0))));
        simulator.runFor(5000);

        createCounts(accepted);
        simulator.runFor(5000);

        assertThat(readResults("counts")).containsExactly(WHOLE_WINDOW, WHOLE_WINDOW);
    }

    @ParameterizedTest
    @ValueSource(strings = {"earliest", "latest"})
    void omitsTheWindowWhoseRowsADroppedQueryHasReadBeforeTheyExpired(String start) {
        startTable(true);
        execute("CREATE QUERY totals AS " + TOTALS);
        appendRows(0, EXPIRED_SECONDS);
        simulator.runFor(8000);
        execute("DROP QUERY totals");
        simulator.runFor(5000);
        log.expireRecords("events");

        createCounts(start);
        appendRows(EXPIRED_SECONDS, 1202);
        simulator.runFor(5000);

        assertThat(readResults("counts")).containsExactly(WHOLE_WINDOW);
    }

    @ParameterizedTest
    @CsvSource({"earliest, false", "earliest, true", "latest, false", "latest, true"})
    void omitsTheWindowsUpToThePresentInAnUnreadEmptyTopic(String start, boolean joinsDataflow) {
        startTable(true);
        appendAndExpireRows();
        if (joinsDataflow) {
            execute("CREATE QUERY totals AS " + TOTALS);
            simulator.runFor(5000);
        }

        createCounts(start);
        appendRows(EXPIRED_SECONDS, 602);
        simulator.runFor(Duration.ofMinutes(21).toMillis());
        appendRows(7200, 8402);
        simulator.runFor(5000);

        assertThat(readResults("counts")).containsExactly(WHOLE_WINDOW);
    }

    @Test
    void keepsTheWindowsWithinTheRetentionBesideAnEmptyPartition() {
        startTable(true);
        log.declareRetention("events", Duration.ofMinutes(105).toMillis());
        appendRows(0, EXPIRED_SECONDS);
        log.expireRecords("events");
        for (long second = 1000; second < 1802; second++) {
            appendRow(0, second);
        }

        createCounts("earliest");
        appendRow(1, 1802);
        simulator.runFor(5000);

        assertThat(readResults("counts")).containsExactly("{\"n\":600}");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 50})
    void omitsThePartialWindowAfterSomeLateFirstRows(int lateCount) {
        assertEarliestQueryOmitsThePartialWindow(lateCount);
    }

    @Test
    @ExpectedFailure(bug = "N225a", message = "windows of the query")
    void omitsThePartialWindowAfterManyLateFirstRows() {
        assertEarliestQueryOmitsThePartialWindow(200);
    }

    private void assertEarliestQueryOmitsThePartialWindow(int lateCount) {
        startTable(true);
        appendAndExpireRows();
        appendRows(-30 - lateCount, -30);
        appendRows(EXPIRED_SECONDS, 1202);

        createCounts("earliest");
        simulator.runFor(5000);

        assertThat(readResults("counts")).as("windows of the query").containsExactly(WHOLE_WINDOW);
    }

    private void changeLeader() {
        cluster.getProcess("coordinator").kill();
        cluster.startCoordinator("successor");
        simulator.runFor(10_000);
    }

    /** Requires that the start of the first window is refused, and that the error names the first accepted one, after the expired rows. */
    private void assertOnlyTheNamedStartIsAccepted() {
        String accepted = parseAcceptedStart(catchThrowable(() -> createCounts(formatSecond(0))));
        long acceptedSecond =
                LocalDateTime.parse(accepted.replace(' ', 'T')).toEpochSecond(ZoneOffset.UTC) - originMillis / 1000;
        assertThat(acceptedSecond).isGreaterThanOrEqualTo(EXPIRED_SECONDS);
        simulator.runFor(5000);
        assertThatThrownBy(() -> createCounts(formatSecond(acceptedSecond - 1))).hasMessageContaining(accepted);
        createCounts(accepted);
    }
}

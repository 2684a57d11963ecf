package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.expectation.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Producers that set each Kafka timestamp to an event time other than the present. Every complete window has 200 rows. */
class ReplayedFeedTest extends ReplayedFeedFixture {
    private static final String COMPLETE_WINDOW = "{\"n\":200}";

    private final long originMillis = simulator.getEpochMillis();
    private final long backfillMillis = originMillis - Duration.ofDays(3).toMillis();

    enum Interruption {
        TABLE_CREATION,
        OPTION_CHANGE,
        LEADER_CHANGE_WITHIN_TIMEOUT,
        LEADER_CHANGE,
        CLUSTER_RESTART
    }

    @ParameterizedTest
    @EnumSource(Interruption.class)
    void makesNoRecordOfAPausedBackfillLate(Interruption interruption) {
        if (interruption == Interruption.TABLE_CREATION) {
            appendRows(backfillMillis, 600);
        }
        startClusterWithoutQuery(interruption == Interruption.OPTION_CHANGE ? "off" : "2 s");
        execute(COUNTS);
        cluster.startCoordinator("standby");
        simulator.runFor(2000);
        if (interruption != Interruption.TABLE_CREATION) {
            appendRows(backfillMillis, 600);
        }
        simulator.runFor(interruption == Interruption.LEADER_CHANGE_WITHIN_TIMEOUT ? 700 : 5000);
        switch (interruption) {
            case TABLE_CREATION -> {}
            case OPTION_CHANGE -> execute("ALTER TABLE events SET ('idle-timeout' = '2 s')");
            case LEADER_CHANGE, LEADER_CHANGE_WITHIN_TIMEOUT ->
                cluster.getProcess("coordinator").kill();
            case CLUSTER_RESTART -> restartCluster(0);
        }
        simulator.runFor(40_000);

        appendRows(backfillMillis + 120_000, 600);
        simulator.runFor(10_000);

        assertThat(countRecords("bullpen.late.events")).isZero();
        assertThat(readResults("counts")).hasSize(12).containsOnly(COMPLETE_WINDOW);
        assertOutputEqualsReference();
    }

    /** The clock continues through the outage from the delay that the feed had, and does not jump to the end of the window. */
    @ParameterizedTest
    @ValueSource(longs = {0, 72})
    void closesALongWindowOnTimeAfterAnOutage(long ageHours) {
        startClusterWithoutQuery("2 s");
        execute(COUNTS.replace("'10' SECOND", "'10' MINUTE"));
        simulator.runFor(originMillis + 10_000 - simulator.getEpochMillis());
        appendRows(originMillis - Duration.ofHours(ageHours).toMillis(), 100);
        simulator.runFor(5000);
        restartCluster(300_000);

        simulator.runFor(originMillis + 599_000 - simulator.getEpochMillis());
        assertThat(readResults("counts")).isEmpty();
        simulator.runFor(4500);

        assertThat(readResults("counts")).containsExactly(COMPLETE_WINDOW);
    }

    @Test
    void releasesAnOuterJoinWhoseRowsPrecedeTheTable() {
        appendRows(backfillMillis, 1);
        startClusterWithoutQuery("2 s");
        execute("""
                CREATE QUERY unmatched WITH ('start' = 'earliest') AS SELECT l.name FROM events l LEFT JOIN events r
                ON r.event_time BETWEEN l.event_time + INTERVAL '1' MINUTE AND l.event_time + INTERVAL '1' HOUR AND l.name = r.name""");

        simulator.runFor(5500);

        assertThat(readResults("unmatched")).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"150000, 0", "150000, 20", "70000, 300", "150000, 1200"})
    void commitsNoPartialWindowIfALaggingProducerFollowsAGap(int lagMillis, int laggingRowCount) {
        resumeAfterGap(lagMillis, laggingRowCount);

        assertThat(readResults("counts"))
                .as("windows, including the retained backlog")
                .hasSizeGreaterThan(20);
    }

    @Test
    void commitsNoPartialWindowIfTheLaggingRowsExceedTheFirstScan() {
        resumeAfterGap(150_000, 12_000);
    }

    /** The future records have an unknown lead, so the dropped query's watermark stays an hour behind them. */
    @Test
    void readsTheFutureRecordsThatADroppedQueryHadPassed() {
        appendRows(originMillis - 3_600_000, 100);
        appendRows(originMillis + 30_000, 200);
        startClusterWithoutQuery("off");
        execute(COUNTS);
        simulator.runFor(100_000);
        execute("DROP QUERY counts PURGE");
        simulator.runFor(5000);

        execute(COUNTS.replace("earliest", "2027-01-07 23:50:00"));
        appendRows(simulator.getEpochMillis(), 1);

        assertOutputEqualsReference();
        assertThat(readResults("counts")).containsExactly(COMPLETE_WINDOW, COMPLETE_WINDOW);
    }

    @Test
    void closesTheWindowsOfFutureRecordsOnceTheirTimeHasPassed() {
        startClusterWithoutQuery("off");
        execute(COUNTS);
        appendRows(originMillis + 10_000, 350);

        simulator.runFor(120_000);

        assertThat(readResults("counts")).as("windows whose time has passed").hasSize(3);
        assertOutputEqualsReference();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20_000})
    void makesNoPunctualRecordLateAfterFutureRecords(int leaderClockErrorMillis) {
        startClusterWithoutQuery("off");
        execute(COUNTS);
        appendRows(originMillis + 10_000, 350);
        simulator.runFor(2000);
        cluster.getProcess("coordinator").setClockErrorMillis(leaderClockErrorMillis);

        simulator.runFor(originMillis + 24_000 - simulator.getEpochMillis());
        assertThat(readResults("counts")).containsExactly(COMPLETE_WINDOW);
        runLiveFeed(5000);

        assertThat(countRecords("bullpen.late.events")).isZero();
        assertOutputEqualsReference();
    }

    @Test
    @ExpectedFailure(bug = "N225a", message = "windows of deleted records")
    void omitsThePartialWindowOfDeletedFutureRecords() {
        startClusterWithoutQuery("off");
        appendRows(originMillis + 30_000, 50);
        simulator.runFor(3000);
        expireEvents(50);
        execute(COUNTS);
        simulator.runFor(originMillis + 35_000 - simulator.getEpochMillis());

        runLiveFeed(20_000);

        assertThat(readResults("counts")).as("windows of deleted records").containsOnly(COMPLETE_WINDOW);
    }

    /** Deletes the records up to a batch that is {@code lagMillis} late, and requires complete windows from there. */
    private void resumeAfterGap(int lagMillis, int laggingRowCount) {
        startClusterWithoutQuery("off");
        execute(COUNTS);
        simulator.runFor(originMillis + 10_000 - simulator.getEpochMillis());
        runLiveFeed(15_000);
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        runLiveFeed(200_000);
        int lostCount = (int) log.listOffsets("events").getFirst().end();
        long spanMillis = Math.min(100L * laggingRowCount, 120_000);
        for (int row = 0; row < laggingRowCount; row++) {
            appendRows(simulator.getEpochMillis() - lagMillis + spanMillis * row / laggingRowCount, 1);
        }
        runLiveFeed(200_000);
        expireEvents(lostCount);
        cluster.listNodes().forEach(cluster::restartNode);
        runLiveFeed(20_000);

        execute("ALTER TABLE events RESUME AFTER GAP");
        runLiveFeed(90_000);

        assertThat(readResults("counts")).as("windows after the gap").containsOnly(COMPLETE_WINDOW);
    }

    private void restartCluster(int outageMillis) {
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        simulator.runFor(outageMillis);
        cluster.listNodes().forEach(cluster::restartNode);
    }
}

package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.faults.fixture.CatchUpFixture;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryStartTest extends CatchUpFixture implements ClusterInternals {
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

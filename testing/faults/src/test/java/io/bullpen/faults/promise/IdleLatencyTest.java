package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A silent input adds at most its {@code 'idle-timeout'} to the latency. A reader here buffers 8,192 rows. */
class IdleLatencyTest extends IdleLatencyFixture {
    @Test
    void makesNoRecordLateThatIsWithinTheLatenessOfTheFollowingStream() {
        startClusterWithoutQuery("off");
        createCancels("10");
        execute("CREATE QUERY confirmed AS " + CONFIRMED);
        runFeed(20_000);

        appendCancel(9000);
        runFeed(3000);

        assertThat(countRecords("bullpen.results.confirmed")).isPositive();
        assertThat(countRecords("bullpen.late.cancels")).isZero();
    }

    @Test
    void doesNotPassAJoinedStreamThatReplaysOldRecords() {
        startClusterWithoutQuery("off");
        createCancels("0.2");
        execute("CREATE QUERY confirmed AS " + CONFIRMED);
        appendCancel(HOUR_MILLIS);
        // The replay has half the speed of the clock.
        for (int round = 0; round < 200; round++) {
            appendEvent(0, HOUR_MILLIS + 50L * round);
            appendEvent(1, HOUR_MILLIS + 50L * round);
            simulator.runFor(100);
        }

        appendCancel(HOUR_MILLIS + 10_000);

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.results.confirmed")).isGreaterThan(300);
        assertThat(countRecords("bullpen.late.cancels")).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {700, 20_000})
    void limitsNoThroughputOfAProducerWithAFastClock(int leadMillis) {
        log.ensureTopic("events", 2);
        log.useCreateTime("events");
        startClusterWithoutQuery("2 s");
        execute("CREATE QUERY counts AS " + formatCounts(1));
        runFeed(2000);

        assertLatencyIsBounded("counts", 15_000, durationMillis -> runDenseFeed(durationMillis, leadMillis));
        appendEvent(1, 0);
        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.late.events")).isZero();
    }

    /** Some transaction is always open, and hides the end of the partition. */
    @Test
    void limitsNoThroughputOfATransactionalProducer() {
        startClusterWithoutQuery("2 s");
        execute("CREATE QUERY counts AS " + formatCounts(1));
        runFeed(2000);

        assertLatencyIsBounded("counts", 15_000, 500, durationMillis -> {
            log.appendTransaction(new LogPartition("events", 0), ByteSlice.ofUtf8("aborted"), 500, false);
            runDenseFeed(durationMillis);
        });
    }

    @Test
    void limitsNoThroughputOfAJoinedStream() {
        startClusterWithoutQuery("2 s");
        createCancels("0.2");
        execute("CREATE QUERY confirmed AS " + CONFIRMED + " WHERE c.name IS NOT NULL");
        runFeed(4000);

        assertLatencyIsBounded("confirmed", 8000, this::runDenseFeed);
    }

    /** Each partition of the backlog has more rows than a reader buffers, and ends a minute after the previous one. */
    @Test
    void sharesOneTimeoutAmongThePartitionsThatEndWithinABackfill() {
        log.ensureTopic("events", 5);
        startClusterWithoutQuery("10 s");
        for (int partition = 0; partition < 5; partition++) {
            for (int row = 0; row < 10_000 * (partition + 1); row++) {
                appendEvent(partition, HOUR_MILLIS - 6L * row);
            }
        }
        execute("CREATE QUERY counts WITH ('start' = 'earliest') AS " + formatCounts(60));

        simulator.runFor(15_000);

        assertThat(measureLatencyMillis("counts")).isLessThan(HOUR_MILLIS - 220_000);
        assertOutputEqualsReference();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void closesAWindowThatEndedBeforeItsQueryWasCreated(boolean usesCreateTime) {
        log.ensureTopic("events", 2);
        if (usesCreateTime) {
            log.useCreateTime("events");
        }
        runFeed(3000);
        simulator.runFor(HOUR_MILLIS);
        startClusterWithoutQuery("2 s");
        execute("CREATE QUERY counts WITH ('start' = 'earliest') AS " + formatCounts(600));

        simulator.runFor(2000 + MAX_LATENCY_MILLIS);

        assertThat(readResults("counts")).containsExactly("{\"n\":60}");
    }

    /** The readers show that Kafka has had no outage, so the producers need no time to reconnect. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesTheTimeoutAfterAChangeOfLeader(boolean hasStandby) {
        startCluster("10 s");
        if (hasStandby) {
            cluster.startCoordinator("standby");
        }
        runFeedOfOnePartition(20_550);

        cluster.getProcess("coordinator").kill();
        if (!hasStandby) {
            cluster.restartNode("coordinator");
        }
        runFeedOfOnePartition(10_000 + BASE_LATENCY_MILLIS);

        assertLatencyIsBounded("totals", 15_000, this::runFeedOfOnePartition);
        assertOutputEqualsReference();
    }

    @Test
    void waitsForOneTimeoutAfterAPauseOfTheLeader() {
        startCluster("2 s");
        runFeedOfOnePartition(20_550);

        cluster.getProcess("coordinator").pause(3000);
        runFeedOfOnePartition(3000 + MAX_LATENCY_MILLIS);

        assertLatencyIsBounded("totals", 15_000, this::runFeedOfOnePartition);
    }

    @Test
    void continuesAPausedReplayFromItsOwnEventTime() {
        startCluster("2 s");
        simulator.runFor(2000);
        appendEvent(0, HOUR_MILLIS);
        simulator.runFor(10_000);
        assertThat(countRecords("bullpen.results.totals")).isOne();

        appendEvent(0, HOUR_MILLIS);

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.late.events")).isZero();
    }

    private void runFeedOfOnePartition(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 50) {
            appendEvent(0, 0);
            simulator.runFor(50);
        }
    }
}

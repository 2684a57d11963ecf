package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A silent input adds at most its {@code 'idle-timeout'} to the latency. A reader here buffers 8,192 rows. */
class IdleLatencyTest extends ClusterFixture {
    private static final int TIMEOUT_MILLIS = 2000;

    /** The lateness, the feed's interval, a commit and the age of the leader's status. */
    private static final int BASE_LATENCY_MILLIS = 1300;

    private static final int MAX_LATENCY_MILLIS = TIMEOUT_MILLIS + BASE_LATENCY_MILLIS;
    private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
    private static final String CONFIRMED = """
            SELECT e.name FROM events e LEFT JOIN cancels c
            ON e.name = c.name AND c.event_time BETWEEN e.event_time AND e.event_time + INTERVAL '1' SECOND""";

    enum Fault {
        NONE,
        WORKER_RESTART,
        STANDBY_TAKEOVER,
        LEADER_CHANGE,
        BROKER_OUTAGE
    }

    IdleLatencyTest() {
        super(1 << 24);
    }

    @ParameterizedTest
    @EnumSource(Fault.class)
    void followsAJoinedStreamWhateverTheAgeOfItsLastRecord(Fault fault) {
        startClusterWithoutQuery("off");
        createCancels("0.2");
        appendCancel(HOUR_MILLIS);
        runFeed(1000);
        execute("CREATE QUERY confirmed AS " + CONFIRMED);
        runFeed(5000);
        injectFault(fault, this::runFeed);

        assertLatencyIsBounded("confirmed", 10_000, this::runFeed);
        assertThat(countRecords("bullpen.results.confirmed")).isGreaterThan(200);
        appendCancel(0);
        runFeed(3000);
        assertThat(countRecords("bullpen.late.cancels")).isZero();
        assertOutputEqualsReference();
    }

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
    @EnumSource(
            value = Fault.class,
            names = {"NONE", "WORKER_RESTART", "STANDBY_TAKEOVER"})
    void limitsNoThroughput(Fault fault) {
        startClusterWithoutQuery("2 s");
        execute("CREATE QUERY counts AS " + formatCounts(1));
        runFeed(2000);
        injectFault(fault, this::runFeed);

        assertLatencyIsBounded("counts", 10_000, this::runDenseFeed);
        assertThat(countRecords("bullpen.late.events")).isZero();
        // The comparison would otherwise race with the advance that closes the last window.
        simulator.runFor(5000);
        assertOutputEqualsReference();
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
    @EnumSource(Fault.class)
    void closesTheLastWindowOfASilentStreamOnTime(Fault fault) {
        startClusterWithoutQuery("2 s");
        execute("CREATE QUERY counts AS " + formatCounts(600));
        runFeed(3000);
        simulator.runFor(10_000);
        injectFault(fault, simulator::runFor);
        appendEvent(0, "late", HOUR_MILLIS);

        simulator.runFor(600_000 - simulator.getElapsedMillis() - 1000);
        assertThat(readResults("counts")).isEmpty();
        simulator.runFor(1000 + MAX_LATENCY_MILLIS);

        assertThat(readResults("counts")).containsExactly("{\"n\":60}");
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

    private static String formatCounts(int windowSeconds) {
        return """
                SELECT COUNT(*) AS n FROM TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '%d' SECOND(3))
                GROUP BY window_start, window_end""".formatted(windowSeconds);
    }

    private void createCancels(String latenessSeconds) {
        log.ensureTopic("cancels", 1);
        execute("""
                CREATE TABLE cancels (name VARCHAR, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time - INTERVAL '%s' SECOND)
                WITH ('topic' = 'cancels', 'format' = 'json', 'idle-timeout' = '2 s')""".formatted(latenessSeconds));
    }

    private void appendCancel(long ageMillis) {
        String row = "{\"name\":\"other\",\"event_time\":%d}".formatted(simulator.getEpochMillis() - ageMillis);
        log.appendRecord(new LogPartition("cancels", 0), null, ByteSlice.ofUtf8(row), Map.of());
    }

    private void runFeedOfOnePartition(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 50) {
            appendEvent(0, 0);
            simulator.runFor(50);
        }
    }

    private void runDenseFeed(int durationMillis) {
        runDenseFeed(durationMillis, 0);
    }

    /** Appends 20,000 events per second to partition 0 alone, from a clock that is {@code leadMillis} fast. */
    private void runDenseFeed(int durationMillis, int leadMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 10) {
            long timeMillis = simulator.getEpochMillis() + leadMillis;
            var value = ByteSlice.ofUtf8("{\"name\":\"k0\",\"event_time\":%d}".formatted(timeMillis));
            for (int row = 0; row < 200; row++) {
                log.appendRecord(new LogPartition("events", 0), timeMillis, null, value, Map.of());
            }
            simulator.runFor(10);
        }
    }

    /** Runs {@code feed} through the fault, and until the producers' time to reconnect has ended. */
    private void injectFault(Fault fault, IntConsumer feed) {
        switch (fault) {
            case NONE -> {}
            case WORKER_RESTART -> {
                cluster.getProcess("worker").kill();
                feed.accept(8000);
                cluster.startWorker("worker", 2);
                feed.accept(5000);
            }
            case STANDBY_TAKEOVER -> {
                for (String table : getCatalog().streams().keySet()) {
                    execute("ALTER TABLE %s SET ('parallelism' = '2')".formatted(table));
                }
                cluster.startWorker("second", 2);
                feed.accept(10_000);
                assertThat(getCatalog().dataflows().values())
                        .allMatch(dataflow -> dataflow.listCopies().size() == 2);
                cluster.getProcess("worker").kill();
                feed.accept(5000);
            }
            case LEADER_CHANGE -> {
                cluster.startCoordinator("standby");
                feed.accept(2000);
                cluster.getProcess("coordinator").kill();
                feed.accept(20_000);
            }
            case BROKER_OUTAGE -> {
                log.suspendRequests(8000);
                feed.accept(35_000);
            }
        }
    }

    private void assertLatencyIsBounded(String query, int durationMillis, IntConsumer feed) {
        assertLatencyIsBounded(query, durationMillis, 0, feed);
    }

    private void assertLatencyIsBounded(String query, int durationMillis, int feedDelayMillis, IntConsumer feed) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            feed.accept(100);
            assertThat(measureLatencyMillis(query))
                    .as("the latency after %d ms", elapsedMillis)
                    .isLessThan(MAX_LATENCY_MILLIS + feedDelayMillis);
        }
    }

    private long measureLatencyMillis(String query) {
        return simulator.getEpochMillis()
                - TimeUnit.NANOSECONDS.toMillis(getProgress(query).progress().getCommittedNanos());
    }
}

package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.faults.promise.IdleLatencyFixture;
import java.util.function.IntConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A silent input adds at most its {@code 'idle-timeout'} to the latency. A reader here buffers 8,192 rows. */
class IdleLatencyTest extends IdleLatencyFixture implements ClusterInternals {
    enum Fault {
        NONE,
        WORKER_RESTART,
        STANDBY_TAKEOVER,
        LEADER_CHANGE,
        BROKER_OUTAGE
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
}

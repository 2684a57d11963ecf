package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.faults.fixture.ClusterFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A punctual producer buffers its records during an outage, and sends them a little after it. */
class IdleTimeoutTest extends ClusterFixture {
    private static final int RECONNECT_MILLIS = 2500;

    @ParameterizedTest
    @ValueSource(ints = {3500, 8000, 30_000})
    void doesNotCountAnOutageDuringWhichRequestsAreRetried(int outageMillis) {
        startCluster("4 s");
        runFeed(5000);
        simulator.runFor(1200);

        log.suspendRequests(outageMillis);
        resumeFeedAfter(outageMillis + RECONNECT_MILLIS);

        assertThat(countRecords("bullpen.late.events")).isZero();
    }

    @Test
    void doesNotCountTheTimeWithoutEnoughInSyncReplicas() {
        startCluster("4 s");
        runFeed(5000);

        log.markOutOfSync(9000);
        resumeFeedAfter(9000 + RECONNECT_MILLIS);

        assertThat(countRecords("bullpen.late.events")).isZero();
    }

    @Test
    void waitsForProducersAfterALackOfReplicasThatTheReadersCannotSee() {
        startCluster("4 s");
        runFeed(20_000);

        log.markOutOfSync(9000);
        resumeFeedAfter(9000 + 15_000);

        assertThat(countRecords("bullpen.late.events")).isZero();
    }

    @Test
    void doesNotCountAPauseOfTheCoordinator() {
        startCluster("4 s");
        runFeed(5000);
        simulator.runFor(1200);

        cluster.getProcess("coordinator").pause(6000);
        resumeFeedAfter(6000 + RECONNECT_MILLIS);

        assertThat(countRecords("bullpen.late.events")).isZero();
    }

    @Test
    void doesNotCountTheTimeDuringWhichTheReaderIsBehind() {
        startCluster("4 s");
        runFeed(5000);
        cluster.getProcess("worker").delayRequests("events", 9000);
        runFeed(1000);

        resumeFeedAfter(8000 + RECONNECT_MILLIS);

        assertThat(countRecords("bullpen.late.events")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"3500, 10000", "8000, 10000", "30000, 30000"})
    void waitsForTheBackoffOfAStockProducer(int outageMillis, int backoffMillis) {
        startCluster("4 s");
        runFeed(5000);

        log.suspendRequests(outageMillis);
        resumeFeedAfter(outageMillis + backoffMillis);

        assertThat(countRecords("bullpen.late.events")).isZero();
    }

    @Test
    void waitsForTheRequestTimeoutOfAProducerWhoseBrokerFellSilent() {
        startCluster("4 s");
        runFeed(5000);

        log.moveLeaders();
        resumeFeedAfter(61_000);

        assertThat(countRecords("bullpen.late.events")).isZero();
    }

    @Test
    void waitsForProducersAfterAnOutageThatNoLeaderSaw() {
        startCluster("4 s");
        runFeed(5000);

        cluster.getProcess("coordinator").kill();
        log.suspendRequests(5000);
        simulator.schedule(5000, () -> cluster.startCoordinator("coordinator"));
        resumeFeedAfter(15_000);

        assertThat(countRecords("bullpen.late.events")).isZero();
    }

    /** The readers had been able to reach Kafka for longer than producers need to reconnect. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForProducersAfterAnOutageThatOnlyTheReadersSaw(boolean restartsCoordinator) {
        startCluster("4 s");
        runFeed(20_000);

        log.suspendRequests(5000);
        if (restartsCoordinator) {
            cluster.getProcess("coordinator").kill();
            simulator.schedule(5000, () -> cluster.startCoordinator("coordinator"));
        }
        resumeFeedAfter(20_000);

        assertThat(countRecords("bullpen.late.events")).isZero();
    }

    @Test
    void waitsForTheRequestTimeoutIfTheCoordinatorFailedWithTheBroker() {
        startCluster("4 s");
        cluster.startCoordinator("standby");
        runFeed(5000);

        cluster.getProcess("coordinator").kill();
        log.moveLeaders();
        resumeFeedAfter(61_000);

        assertThat(countRecords("bullpen.late.events")).isZero();
    }

    @Test
    void advancesAfterOneTimeoutWithoutAnOutage() {
        startCluster("4 s");
        runFeed(5000);

        simulator.runFor(9000);

        assertThat(countRecords("bullpen.results.totals")).isEqualTo(100);
    }

    @Test
    void advancesOneTimeoutAfterProducersHaveHadTimeToReconnect() {
        startCluster("4 s");
        runFeed(5000);

        log.suspendRequests(8000);
        simulator.runFor(8000 + 21_000 + 9000);

        assertThat(countRecords("bullpen.results.totals")).isEqualTo(100);
    }

    private void resumeFeedAfter(int delayMillis) {
        simulator.runFor(delayMillis);
        for (int ageMillis = delayMillis; ageMillis > 0; ageMillis -= 100) {
            appendEvent(0, ageMillis);
            appendEvent(1, ageMillis);
        }
        runFeed(3000);
        assertOutputEqualsReference();
    }
}

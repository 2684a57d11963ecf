package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.GenerationState;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.faults.fixture.ClusterFixture;
import io.bullpen.simulation.SimulatedProcess;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The owners of the three tasks start on the workers "a" to "c", and their replicas on "d" to "f". */
class ReplicaTest extends ClusterFixture implements ClusterInternals {
    private static final int FOREVER_MILLIS = 600_000;
    private static final List<String> OWNERS = List.of("a", "b", "c");
    private static final List<String> REPLICAS = List.of("d", "e", "f");

    enum Fault {
        KILL,
        PAUSE,
        ISOLATION,
        LOG_OUTAGE,
        THROTTLED_PROCESS,
        SHARED_CORES,
        SLOW_CORES,
        SLOW_NETWORK,
        SLOW_SOURCE
    }

    @BeforeEach
    void startCopies() {
        cluster.getNetwork().setLinkTimeoutMillis(3000);
        startClusterWithoutQuery("off");
        cluster.stopNode("worker");
        Stream.concat(OWNERS.stream(), REPLICAS.stream()).forEach(this::startWorker);
        execute("ALTER TABLE events SET ('parallelism' = '6')");
        execute("CREATE QUERY totals AS " + TOTALS);
        runFeed(10_000);
        assertThat(listOwners()).isEqualTo(OWNERS);
        assertThat(listReplicas()).isEqualTo(REPLICAS);
        assertThat(countCopies()).isEqualTo(2);
    }

    @ParameterizedTest
    @EnumSource
    void promotesOnlyTheReplicaOfAFailedOwner(Fault fault) {
        int number = getGeneration().number();
        startWorker("g");

        injectFault("b", fault, FOREVER_MILLIS);

        assertThat(measureMaxDelayMillis(15_000)).isLessThan(2000);
        assertThat(listOwners()).containsExactly("a", "e", "c");
        assertThat(listReplicas()).startsWith("d", "f").hasSize(3);
        assertThat(getGeneration().number()).isEqualTo(number);
        assertOutputEqualsReference();
    }

    @ParameterizedTest
    @EnumSource
    void replacesTheSequencer(Fault fault) {
        int number = getGeneration().number();

        injectFault("a", fault, FOREVER_MILLIS);

        assertThat(measureMaxDelayMillis(10_000)).isLessThan(2000);
        assertThat(listOwners()).containsExactly("d", "b", "c");
        assertThat(listReplicas()).startsWith("e", "f");
        assertThat(getGeneration().number()).isEqualTo(number);
        assertCheckpointsContinue();
        execute("CREATE QUERY names AS SELECT name FROM events");
        runFeed(3000);
        assertOutputEqualsReference();
    }

    @ParameterizedTest
    @EnumSource
    void staysCurrentWithAFaultAmongBothTheOwnersAndTheReplicas(Fault fault) {
        int number = getGeneration().number();

        injectFault("b", fault, FOREVER_MILLIS);
        injectFault("f", fault, FOREVER_MILLIS);

        assertThat(measureMaxDelayMillis(15_000)).isLessThan(2000);
        assertThat(getGeneration().number()).isEqualTo(number);
        assertOutputEqualsReference();
    }

    @ParameterizedTest
    @EnumSource(names = {"KILL", "PAUSE", "ISOLATION"})
    void promotesAllReplicasWhenAllOwnersFail(Fault fault) {
        int number = getGeneration().number();

        OWNERS.forEach(worker -> injectFault(worker, fault, FOREVER_MILLIS));

        assertThat(measureMaxDelayMillis(10_000)).isLessThan(2000);
        assertThat(listOwners()).isEqualTo(REPLICAS);
        assertThat(getGeneration().number()).isEqualTo(number);
        assertCheckpointsContinue();
        assertOutputEqualsReference();
    }

    @Test
    void survivesOneFailureAfterAnother() {
        int number = getGeneration().number();

        for (int round = 0; round < 6; round++) {
            String worker = listOwners().get(round % 2);
            cluster.getProcess(worker).kill();
            assertThat(measureMaxDelayMillis(3000)).isLessThan(2000);
            startWorker(worker);
            assertThat(measureMaxDelayMillis(6000)).isLessThan(2000);
            assertThat(countCopies()).isEqualTo(2);
        }

        assertThat(getGeneration().number()).isEqualTo(number);
        simulator.runFor(3000);
        assertThat(describeQuery("totals")
                        .progress()
                        .countRows(describeQuery("totals").entry().query().id()))
                .isEqualTo(countRecords("bullpen.results.totals"));
        assertOutputEqualsReference();
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "d", "e"})
    void staysCurrentWhileALinkOfTheSequencerIsCut(String peer) {
        int number = getGeneration().number();

        cluster.getNetwork().cutLink("a", peer, FOREVER_MILLIS);

        assertThat(measureMaxDelayMillis(15_000)).isLessThan(2000);
        assertThat(getGeneration().number()).isEqualTo(number);
        assertCheckpointsContinue();
        assertOutputEqualsReference();
    }

    /** The leader hears from all workers, so only their reports of silent peers show the fault. */
    @ParameterizedTest
    @CsvSource({"a, true", "a, false", "b, true", "b, false"})
    void replacesAnOwnerWhoseMessagesAreDelayedAndNotItsPeers(String worker, boolean outgoing) {
        for (String peer : Stream.concat(OWNERS.stream(), REPLICAS.stream()).toList()) {
            cluster.getNetwork().delayLink(outgoing ? worker : peer, outgoing ? peer : worker, 1500, 1000);
        }

        assertThat(measureMaxDelayMillis(6000)).isLessThan(2000);
        assertThat(listOwners())
                .isEqualTo(OWNERS.stream()
                        .map(owner -> owner.equals(worker) ? REPLICAS.get(OWNERS.indexOf(owner)) : owner)
                        .toList());
        assertOutputEqualsReference();
    }

    @Test
    void restartsEveryWorkerInTurnWithoutANewGeneration() {
        int number = getGeneration().number();

        for (String worker : Stream.concat(OWNERS.stream(), REPLICAS.stream()).toList()) {
            cluster.stopNode(worker);
            assertThat(measureMaxDelayMillis(4000)).isLessThan(1500);
            assertThat(cluster.getProcess(worker).isAlive()).isFalse();
            startWorker(worker);
            assertThat(measureMaxDelayMillis(5000)).isLessThan(1500);
        }

        assertThat(getGeneration().number()).isEqualTo(number);
        assertOutputEqualsReference();
    }

    @Test
    void replacesOnlyTheTaskWhoseOwnerAndReplicaAreBothSlow() {
        int number = getGeneration().number();
        startWorker("g");
        runFeed(1000);

        List.of("b", "e").forEach(worker -> injectFault(worker, Fault.THROTTLED_PROCESS, FOREVER_MILLIS));
        runFeed(15_000);

        assertThat(measureMaxDelayMillis(3000)).isLessThan(2000);
        assertThat(listOwners()).containsExactly("a", "g", "c");
        assertThat(listReplicas()).containsExactly("d", "f");
        assertThat(getGeneration().number()).isEqualTo(number);
        assertOutputEqualsReference();
    }

    @Test
    void restartsWhenBothCopiesOfATaskAreLost() {
        int number = getGeneration().number();

        List.of("b", "e").forEach(worker -> cluster.getProcess(worker).kill());
        runFeed(6000);

        assertOutputIsCurrent("totals");
        assertThat(getGeneration().number()).isGreaterThan(number);
        assertOutputEqualsReference();
    }

    @Test
    void completesAPromotionUnderTheNextLeader() {
        int number = getGeneration().number();
        cluster.startCoordinator("successor");
        runFeed(2000);
        cluster.getProcess("b").kill();
        assertThat(simulator.runUntil(() -> getGeneration().getState() instanceof GenerationState.Promoting, 3000))
                .isTrue();

        cluster.getProcess("coordinator").kill();
        runFeed(8000);

        assertOutputIsCurrent("totals");
        assertThat(getGeneration().number()).isEqualTo(number);
        assertOutputEqualsReference();
    }

    private void startWorker(String name) {
        cluster.startWorker(name, 2);
        cluster.getProcess(name).getCpu().setActionMicros(500);
    }

    private void injectFault(String worker, Fault fault, int durationMillis) {
        SimulatedProcess process = cluster.getProcess(worker);
        switch (fault) {
            case KILL -> process.kill();
            case PAUSE -> process.pause(durationMillis);
            case ISOLATION ->
                cluster.listNodes().forEach(peer -> cluster.getNetwork().cutLink(worker, peer, durationMillis));
            case LOG_OUTAGE -> process.disconnectLog(durationMillis);
            case THROTTLED_PROCESS -> process.getCpu().throttleProcess(270, 300, durationMillis);
            case SHARED_CORES -> process.getCpu().shareCores(0.1, durationMillis);
            case SLOW_CORES -> process.getCpu().slowCores(0.1, durationMillis);
            case SLOW_NETWORK ->
                cluster.listNodes().forEach(peer -> cluster.getNetwork().delayLink(worker, peer, 150, durationMillis));
            case SLOW_SOURCE -> process.delayRequests("events", durationMillis);
        }
    }

    private void assertCheckpointsContinue() {
        long checkpointNanos = getStatus().findLatestCheckpoint(getDataflow()).timeNanos();
        runFeed(3000);
        assertThat(getStatus().findLatestCheckpoint(getDataflow()).timeNanos()).isGreaterThan(checkpointNanos);
    }

    /** Returns the greatest age of the newest result, less the allowed lateness. The feed has 20 events per second, each with a result. */
    private long measureMaxDelayMillis(int durationMillis) {
        long maxMillis = 0;
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            runFeedWithCurrentOutput("totals", 100);
            int missingCount = countRecords("events") - countRecords("bullpen.results.totals");
            maxMillis = Math.max(maxMillis, TimeUnit.SECONDS.toMillis(missingCount) / 20 - 200);
        }
        return maxMillis;
    }

    private long countCopies() {
        return getStatus().countCurrentCopies(getDataflow());
    }

    private List<String> listOwners() {
        return getGeneration().tasks().stream()
                .map(Generation.TaskSlot::workerId)
                .toList();
    }

    private List<String> listReplicas() {
        return getGeneration().replication().replicas().stream()
                .map(replica -> replica.slot().workerId())
                .toList();
    }

    private ClusterStatus getStatus() {
        return cluster.findLeader().orElseThrow().getStatus();
    }

    private DataflowEntry getDataflow() {
        return getProgress("totals").progress().dataflow();
    }

    private Generation getGeneration() {
        return getDataflow().generation();
    }
}

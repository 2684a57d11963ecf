package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Namespace;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.coordinator.Coordinator;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.simulation.Simulator;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that the cluster makes progress while a fault lasts. The random scenario checks that only afterwards. */
class AvailabilityTest {
    private static final int FEED_MILLIS = 300_000;
    private static final List<String> COORDINATORS = List.of("coordinator-1", "coordinator-2");
    private static final List<String> WORKERS = List.of("worker-1", "worker-2", "worker-3");

    private final Simulator simulator = new Simulator(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(simulator, TaskSettings.forHeap(1 << 28, Path.of("unused")));

    /** The first coordinator starts alone, so it leads. */
    @BeforeEach
    void startCluster() {
        SimulatedFeed feed = new SimulatedFeed(simulator, cluster.getLog(), SimulatedFeed.TOPIC);
        WORKERS.forEach(name -> cluster.startWorker(name, 1));
        for (String name : COORDINATORS) {
            cluster.startCoordinator(name);
            simulator.runFor(2000);
        }
        new SimulatedClient(simulator, cluster, List.of(SimulatedFeed.TOPIC)).createSchema();
        simulator.awaitResult(cluster.executeStatement("CREATE QUERY amounts AS SELECT amount FROM events"));
        feed.scheduleRecords(FEED_MILLIS / 50, FEED_MILLIS);
        simulator.runFor(10_000);
    }

    @Test
    void continuesOutputWithoutCoordinators() {
        COORDINATORS.forEach(name -> cluster.getProcess(name).kill());
        simulator.runFor(60_000);

        assertThat(countRowsDuring(5000)).isPositive();
    }

    @Test
    void replacesLeaderThatReachesNoWorker() {
        WORKERS.forEach(name -> cluster.getNetwork().cutLink(name, COORDINATORS.getFirst(), FEED_MILLIS));
        simulator.runFor(20_000);

        assertThat(countRowsDuring(5000)).isPositive();
        assertThat(cluster.findLeader().orElseThrow().getStatus().workers())
                .allMatch(worker -> worker.state() == ClusterStatus.State.ACTIVE);
    }

    @Test
    void replacesLeaderThatCannotReachTheBrokerOfAWriter() {
        cluster.getProcess(COORDINATORS.getFirst()).delayRequests("bullpen.output.", FEED_MILLIS);
        listAssignedWorkers().stream()
                .limit(1)
                .forEach(name -> cluster.getProcess(name).kill());
        simulator.runFor(25_000);

        assertThat(countRowsDuring(5000)).isPositive();
    }

    @Test
    void cancelsTheFencingOfAFormerLeader() {
        Coordinator first = cluster.findLeader().orElseThrow();
        killWorkerWithSlowFencing(100_000);
        simulator.runFor(8000);
        assertThat(cluster.getProcess(COORDINATORS.getFirst()).countFencings()).isPositive();

        assertThat(simulator.runUntil(() -> !first.isLeader(), 20_000)).isTrue();

        assertThat(cluster.getProcess(COORDINATORS.getFirst()).countFencings()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {30_000, 200_000})
    void recoversAlthoughEveryCoordinatorFencesSlowly(int fencingMillis) {
        int generation = getGeneration();
        killWorkerWithSlowFencing(fencingMillis);

        assertThat(simulator.runUntil(
                        () -> cluster.findLeader().isPresent()
                                && getGeneration() > generation
                                && getDataflow().generation().active(),
                        6L * fencingMillis))
                .as("activation of the next generation")
                .isTrue();
    }

    @Test
    void replacesLeaderThatHasNeverHeardFromAWorker() {
        WORKERS.forEach(name -> cluster.getNetwork().cutLink(name, COORDINATORS.getFirst(), FEED_MILLIS));
        cluster.getProcess(COORDINATORS.getFirst()).kill();
        cluster.restartNode(COORDINATORS.getFirst());
        simulator.runFor(20_000);

        assertThat(countRowsDuring(5000)).isPositive();
    }

    @Test
    void changesLeadersEverLessOftenWhileNoWorkerRuns() {
        WORKERS.forEach(name -> cluster.getProcess(name).kill());
        simulator.runFor(300_000);
        Coordinator earlier = cluster.findLeader().orElseThrow();
        simulator.runUntil(() -> !earlier.isLeader() && cluster.findLeader().isPresent(), 100_000);
        Coordinator leader = cluster.findLeader().orElseThrow();

        assertThat(simulator.runUntil(() -> !leader.isLeader(), 60_000)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void recordsStatementsWhileTheLeaderCannotConnectToWorkers(int cutCount) {
        WORKERS.subList(0, cutCount)
                .forEach(name -> cluster.getNetwork().cutLink(COORDINATORS.getFirst(), name, FEED_MILLIS));
        simulator.runFor(20_000);

        CompletableFuture<?> statement =
                cluster.executeStatement("ALTER TABLE events ADVANCE WATERMARK TO TIMESTAMP '2020-01-01'");

        assertThat(countRowsDuring(5000)).isPositive();
        assertThat(statement).isCompleted();
    }

    @Test
    void endsASecondProcessWithTheIdOfARunningWorker() {
        int generation = getGeneration();
        cluster.startWorker("duplicate", WORKERS.getFirst(), 1);

        assertThatThrownBy(() -> simulator.runFor(10_000))
                .hasMessage("node duplicate failed")
                .hasStackTraceContaining("has the ID worker-1");
        assertThat(countRowsDuring(5000)).isPositive();
        assertThat(getGeneration()).isEqualTo(generation);
    }

    @Test
    void endsAPausedWorkerThatHasBeenReplaced() {
        cluster.getProcess(WORKERS.getFirst()).pause(10_000);
        simulator.runFor(500);
        cluster.startWorker("replacement", WORKERS.getFirst(), 1);

        assertThatThrownBy(() -> simulator.runFor(20_000)).hasMessage("node worker-1 failed");
        assertThat(countRowsDuring(5000)).isPositive();
    }

    @Test
    void keepsLeaderThatOnlyTheStandbyCannotReach() {
        Coordinator leader = cluster.findLeader().orElseThrow();
        cluster.getNetwork().cutLink(COORDINATORS.getLast(), COORDINATORS.getFirst(), FEED_MILLIS);

        assertThat(simulator.runUntil(() -> !leader.isLeader(), 60_000)).isFalse();
    }

    @Test
    void replacesKilledLeaderBeforeTheFullLeaseTimeout() {
        // The host of an exited process closes its connections at once.
        cluster.getNetwork().setLinkTimeoutMillis(1);
        cluster.getProcess(COORDINATORS.getFirst()).kill();

        assertThat(simulator.runUntil(() -> cluster.findLeader().isPresent(), 2300))
                .isTrue();
    }

    /** A renewal can wait behind the statement's commit, and the two together outlast the lease. */
    @ParameterizedTest
    @ValueSource(ints = {0, 500, 1000, 1500, 2000, 2500})
    void answersStatementsWhileCommitsTakeLongerThanLeaseRenewals(int delayMillis) {
        cluster.getProcess(COORDINATORS.getFirst()).delayCommits("", 2000);
        simulator.runFor(60_000 + delayMillis);

        CompletableFuture<?> statement = cluster.executeStatement("CREATE TABLE other (id INT PRIMARY KEY)");
        simulator.runFor(15_000);

        assertThat(statement).isCompleted();
        assertThat(cluster.findLeader().orElseThrow().getCatalog().leader().nodeId())
                .isEqualTo(COORDINATORS.getFirst());
    }

    @Test
    void stopsRetryingALinkThatStaysBroken() {
        simulator.awaitResult(
                cluster.executeStatement("ALTER TABLE events SET ('parallelism' = '3', 'replicas' = '1')"));
        simulator.runFor(10_000);
        cluster.getNetwork().cutLink(WORKERS.getFirst(), WORKERS.getLast(), FEED_MILLIS);
        simulator.runFor(60_000);
        int generation = getGeneration();

        simulator.runFor(150_000);

        assertThat(getGeneration() - generation)
                .as("restarts after the first minute")
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void excludesOnlyTheWorkerThatReachesNoOther(int index) {
        simulator.awaitResult(
                cluster.executeStatement("ALTER TABLE events SET ('parallelism' = '2', 'replicas' = '1')"));
        simulator.runFor(20_000);
        String isolated = listAssignedWorkers().stream().sorted().toList().get(index);
        List<String> others =
                WORKERS.stream().filter(name -> !name.equals(isolated)).toList();
        for (String other : others) {
            cluster.getNetwork().cutLink(isolated, other, FEED_MILLIS);
            cluster.getNetwork().cutLink(other, isolated, FEED_MILLIS);
        }

        simulator.runFor(60_000);

        assertThat(listAssignedWorkers()).hasSameElementsAs(others);
    }

    @Test
    void usesBothWorkersOnceTheirLinkIsRepaired() {
        simulator.awaitResult(
                cluster.executeStatement("ALTER TABLE events SET ('parallelism' = '3', 'replicas' = '1')"));
        simulator.runFor(10_000);
        cluster.getNetwork().cutLink(WORKERS.getFirst(), WORKERS.getLast(), 100_000);
        simulator.runFor(95_000);
        assertThat(listAssignedWorkers()).hasSize(WORKERS.size() - 1);

        simulator.runFor(25_000);

        assertThat(listAssignedWorkers()).hasSameElementsAs(WORKERS);
    }

    @Test
    void recoversBeforeOpenTransactionOfAnotherDataflowExpires() {
        simulator.awaitResult(cluster.executeStatement("""
        CREATE TABLE times (event_time TIMESTAMP(3) NOT NULL, WATERMARK FOR event_time AS event_time - INTERVAL '1' SECOND)
        WITH ('connector' = 'kafka', 'topic' = 'events', 'format' = 'json')"""));
        simulator.awaitResult(cluster.executeStatement("CREATE QUERY all_times AS SELECT event_time FROM times"));
        LogPartition partition = new LogPartition(Namespace.DEFAULT.getResultTopic("all_times"), 0);
        // The first records of the topic are in a transaction that is still open.
        assertThat(simulator.runUntil(
                        () -> cluster.getLog()
                                        .listOffsets(partition.topic())
                                        .getFirst()
                                        .end()
                                > 0,
                        20_000))
                .isTrue();

        WORKERS.forEach(name -> cluster.getProcess(name).kill());
        WORKERS.forEach(cluster::restartNode);

        assertThat(countRowsDuring(5000)).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"1200, 300", "2600, 1400", "5000, 5000"})
    void boundsRestartsByRepeatedlyPausedWorker(int pauseMillis, int runMillis) {
        int firstGeneration = getGeneration();
        for (int elapsedMillis = 0; elapsedMillis < 250_000; elapsedMillis += pauseMillis + runMillis) {
            simulator.schedule(
                    elapsedMillis, () -> cluster.getProcess(WORKERS.getFirst()).pause(pauseMillis));
        }
        simulator.runFor(230_000);

        assertThat(countRowsDuring(10_000)).isPositive();
        assertThat(getGeneration() - firstGeneration).isLessThanOrEqualTo(16);
    }

    private void killWorkerWithSlowFencing(int fencingMillis) {
        COORDINATORS.forEach(name -> cluster.getProcess(name).setFencingDuration("bullpen.output.", fencingMillis));
        cluster.getProcess(listAssignedWorkers().iterator().next()).kill();
    }

    private Set<String> listAssignedWorkers() {
        return getDataflow().generation().listWorkerIds();
    }

    private int getGeneration() {
        return getDataflow().proposeGeneration().number();
    }

    private DataflowEntry getDataflow() {
        return cluster.findLeader()
                .orElseThrow()
                .getCatalog()
                .dataflows()
                .sequencedValues()
                .getFirst();
    }

    private int countRowsDuring(int durationMillis) {
        LogPartition partition = new LogPartition(Namespace.DEFAULT.getResultTopic("amounts"), 0);
        long startOffset =
                cluster.getLog().listOffsets(partition.topic()).getFirst().end();
        simulator.runFor(durationMillis);
        RecordCursor records =
                cluster.getLog().readCommitted(partition, startOffset).records();
        int rowCount = 0;
        while (records.advance()) {
            rowCount++;
        }
        return rowCount;
    }
}

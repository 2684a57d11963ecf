package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Generation;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.data.Column;
import io.bullpen.faults.fixture.ClusterFixture;
import io.bullpen.session.status.ActivityViews;
import io.bullpen.session.value.ResultTable;
import io.bullpen.simulation.SimulatedCpu;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The active copy starts on the workers "a" and "b". A standby starts on "c" and "d", if they exist. */
class SlowWorkerTest extends ClusterFixture implements ClusterInternals {
    private static final int ACTION_MICROS = 500;
    private static final int FOREVER_MILLIS = 600_000;

    enum Cause {
        THROTTLED_PROCESS,
        SHARED_CORES,
        SLOW_CORES,
        SLOW_NETWORK
    }

    SlowWorkerTest() {
        super(createGridSettings());
    }

    @ParameterizedTest
    @EnumSource
    void takesOverFromASlowWorkerAndReplacesTheStandbyWithoutIt(Cause cause) {
        startCopies("a", "b", "c", "d", "e");
        slowWorker("b", cause, FOREVER_MILLIS);

        assertThat(measureMaxDelayMillis(20_000)).isLessThan(2000);
        assertThat(listCopies()).containsExactly(Set.of("c", "d"), Set.of("a", "e"));
        assertThat(listSlowWorkers()).containsExactly("b");
        assertOutputEqualsReference();
    }

    @ParameterizedTest
    @EnumSource
    void replacesAStandbyWithASlowWorkerBeforeAKill(Cause cause) {
        startCopies("a", "b", "c", "d", "e");
        int activeNumber = getGeneration().number();
        slowWorker("d", cause, FOREVER_MILLIS);
        assertThat(measureMaxDelayMillis(10_000)).isLessThan(2000);

        assertThat(getGeneration().number()).isEqualTo(activeNumber);
        cluster.getProcess("a").kill();
        assertThat(measureMaxDelayMillis(3000)).isLessThan(2000);
        assertThat(listCopies().getFirst()).containsExactly("c", "e");
        assertOutputEqualsReference();
    }

    @ParameterizedTest
    @EnumSource
    void movesOffASlowWorkerWithoutAStandbyAndReturnsAfterItsProbation(Cause cause) {
        startCopies("a", "b");
        slowWorker("b", cause, 30_000);
        runFeed(10_000);
        assertThat(measureMaxDelayMillis(28_000)).isLessThan(2000);

        assertThat(listCopies()).containsExactly(Set.of("a"));
        assertThat(measureMaxDelayMillis(15_000)).isLessThan(2000);
        assertThat(listCopies()).containsExactly(Set.of("a", "b"));
        assertOutputEqualsReference();
    }

    /** The standby hears from that sequencer too rarely to know that it is current. */
    @Test
    void takesOverFromASlowSequencer() {
        startCopies("a", "b", "c", "d");
        getCpu("a").setActionMicros(500_000);
        runFeed(500);
        getCpu("a").shareCores(0.1, FOREVER_MILLIS);

        runFeed(5000);
        assertThat(listCopies().getFirst()).containsExactly("c", "d");
    }

    @Test
    void takesOverOnceFromACopyWithOneSlowLink() {
        startCopies("a", "b", "c", "d");
        int standbyNumber = getGeneration().lastNumber();
        cluster.getNetwork().delayLink("a", "b", 300, FOREVER_MILLIS);

        assertThat(measureMaxDelayMillis(30_000)).isLessThan(2000);
        assertThat(getGeneration().number()).isEqualTo(standbyNumber);
        assertThat(listSlowWorkers()).isEmpty();
        assertOutputEqualsReference();
    }

    @Test
    void doesNotGrowOntoAnIdleWorkerThatIsSlow() {
        startCopies("a", "b", "c", "d", "e");
        slowWorker("e", Cause.THROTTLED_PROCESS, FOREVER_MILLIS);
        execute("ALTER TABLE events SET ('parallelism' = '10')");
        assertThat(measureMaxDelayMillis(20_000)).isLessThan(2000);

        assertThat(listCopies()).containsExactly(Set.of("a", "b", "c", "d"));
    }

    @Test
    void readmitsAWorkerThatIsSlowAtIntervalsLessAndLessOften() {
        startCopies("a", "b");
        List<Integer> generationsByMinute = new ArrayList<>();
        for (int minute = 0; minute < 4; minute++) {
            int previousNumber = getGeneration().lastNumber();
            for (int episode = 0; episode < 2; episode++) {
                slowWorker("b", Cause.THROTTLED_PROCESS, 4000);
                runFeed(30_000);
            }
            generationsByMinute.add(getGeneration().lastNumber() - previousNumber);
        }

        assertThat(generationsByMinute.getFirst()).isPositive();
        assertThat(generationsByMinute.subList(2, 4)).containsOnly(0);
        assertThat(listCopies()).containsExactly(Set.of("a"));
    }

    @Test
    void keepsAWorkerWhoseTasksHaveMoreWork() {
        startCopies("a", "b", "c", "d");
        getCpu("b").setActionMicros(8 * ACTION_MICROS);

        assertPlacementIsStable();
        assertThat(getWorker("b").performance().utilization()).isGreaterThan(0.5);
    }

    @Test
    void showsTheWorkerWhoseTasksFinishLast() {
        startCopies("a", "b");
        getCpu("b").setActionMicros(8 * ACTION_MICROS);
        runFeed(10_000);
        var workers = simulator.awaitResult(cluster.findLeader().orElseThrow().readActivity(/* includesSteps= */ true));

        ResultTable steps = new ActivityViews(getCatalog(), workers).listSteps(_ -> true);
        List<String> names = steps.columns().stream().map(Column::name).toList();
        assertThat(steps.rows())
                .filteredOn(row -> "commit".equals(row.get(names.indexOf("phase"))))
                .hasSizeGreaterThan(20);
        assertThat(steps.rows())
                .filteredOn(row -> "b".equals(row.get(names.indexOf("last_worker"))))
                .hasSizeGreaterThan(steps.rows().size() * 2 / 3);
    }

    @Test
    void keepsASlowerMachineThatHasLittleToDo() {
        startCopies("a", "b", "c", "d");
        getCpu("b").setActionMicros(ACTION_MICROS / 10);
        getCpu("b").slowCores(0.3, FOREVER_MILLIS);

        assertPlacementIsStable();
    }

    @Test
    void blamesNoWorkerIfAllAreThrottled() {
        startCopies("a", "b", "c", "d");
        cluster.listNodes().forEach(node -> getCpu(node).throttleProcess(270, 400, FOREVER_MILLIS));

        assertPlacementIsStable();
    }

    /** The idle workers would be as slow with tasks, and no longer seem fast once they measure that. */
    @Test
    void blamesNoBusyWorkerOnAnOverloadedMachine() {
        startCopies("a", "b");
        execute("ALTER TABLE events SET ('replicas' = '1')");
        List.of("c", "d", "e").forEach(worker -> cluster.startWorker(worker, 2));
        cluster.listNodes().forEach(node -> getCpu(node).shareCores(0.1, FOREVER_MILLIS));

        assertPlacementIsStable();
    }

    @Test
    void readmitsAWorkerThatIsNoSlowerThanItsIdlePeersWouldBe() {
        startCopies("a", "b", "c", "d", "e");
        slowWorker("b", Cause.SHARED_CORES, FOREVER_MILLIS);
        runFeed(10_000);
        assertThat(listSlowWorkers()).containsExactly("b");

        for (String node : cluster.listNodes()) {
            getCpu(node).setActionMicros(ACTION_MICROS / 50);
            getCpu(node).shareCores(0.5, FOREVER_MILLIS);
        }
        runFeed(20_000);
        assertThat(listSlowWorkers()).isEmpty();
    }

    @Test
    void blamesNoWorkerForASlowBroker() {
        startCopies("a", "b", "c", "d");
        log.delayBroker(200, FOREVER_MILLIS);

        assertPlacementIsStable();
    }

    @Test
    void movesNothingAfterOnePause() {
        startCopies("a", "b");
        cluster.getProcess("b").pause(1500);

        assertPlacementIsStable();
    }

    @Test
    void namesASlowWorkerThatTheOthersCannotReplace() {
        startCopies("a");
        cluster.startWorker("large", 8);
        getCpu("large").setActionMicros(4 * ACTION_MICROS);
        execute("ALTER TABLE events SET ('parallelism' = '10')");
        runFeed(10_000);
        getCpu("large").shareCores(0.35, FOREVER_MILLIS);
        runFeed(20_000);

        assertThat(listCopies()).containsExactly(Set.of("a", "large"));
        assertThat(explainState("totals"))
                .startsWith("worker large at large runs at 35% of the speed of the other workers");
    }

    @Test
    void keepsACurrentStandbyOnASlowWorkerIfThereIsNoOther() {
        startCopies("a", "b", "c", "d");
        slowWorker("d", Cause.SLOW_NETWORK, FOREVER_MILLIS);
        assertThat(measureMaxDelayMillis(20_000)).isLessThan(2000);

        assertThat(listSlowWorkers()).containsExactly("d");
        assertThat(listCopies()).containsExactly(Set.of("a", "b"), Set.of("c", "d"));
    }

    @Test
    void movesAStandbyThatLagsForAnUnknownCause() {
        startCopies("a", "b", "c", "d", "e", "f");
        cluster.getProcess("c").delayRequests("events", FOREVER_MILLIS);
        assertThat(measureMaxDelayMillis(15_000)).isLessThan(2000);

        assertThat(listCopies()).containsExactly(Set.of("a", "b"), Set.of("e", "f"));
    }

    private void startCopies(String... workers) {
        cluster.getNetwork().setLinkTimeoutMillis(1);
        startClusterWithoutQuery("off");
        cluster.stopNode("worker");
        for (String worker : workers) {
            cluster.startWorker(worker, 2);
            getCpu(worker).setActionMicros(ACTION_MICROS);
        }
        execute("ALTER TABLE events SET ('parallelism' = '4')");
        execute("CREATE QUERY totals AS " + TOTALS);
        runFeed(10_000);
        assertThat(listCopies()).hasSize(workers.length < 4 ? 1 : 2);
    }

    private void slowWorker(String worker, Cause cause, int durationMillis) {
        switch (cause) {
            case THROTTLED_PROCESS -> getCpu(worker).throttleProcess(270, 300, durationMillis);
            case SHARED_CORES -> getCpu(worker).shareCores(0.1, durationMillis);
            case SLOW_CORES -> getCpu(worker).slowCores(0.1, durationMillis);
            case SLOW_NETWORK ->
                cluster.listNodes().forEach(peer -> cluster.getNetwork().delayLink(worker, peer, 150, durationMillis));
        }
    }

    private void assertPlacementIsStable() {
        Generation expected = getGeneration();
        for (int second = 0; second < 30; second++) {
            runFeed(1000);
            assertThat(listSlowWorkers()).isEmpty();
        }
        assertThat(getGeneration()).isEqualTo(expected);
    }

    /** Returns the greatest age of the newest result, less the allowed lateness. */
    private long measureMaxDelayMillis(int durationMillis) {
        long maxMillis = 0;
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            runFeedWithCurrentOutput("totals", 100);
            // The feed has 20 events per second, and each one has a result.
            int missingCount = countRecords("events") - countRecords("bullpen.results.totals");
            maxMillis = Math.max(maxMillis, TimeUnit.SECONDS.toMillis(missingCount) / 20 - 200);
        }
        return maxMillis;
    }

    private SimulatedCpu getCpu(String node) {
        return cluster.getProcess(node).getCpu();
    }

    private ClusterStatus.WorkerStatus getWorker(String id) {
        return cluster.findLeader().orElseThrow().getStatus().workers().stream()
                .filter(worker -> worker.id().equals(id))
                .findFirst()
                .orElseThrow();
    }

    private List<String> listSlowWorkers() {
        return cluster.findLeader().orElseThrow().getStatus().workers().stream()
                .filter(worker -> worker.state() == ClusterStatus.State.SLOW)
                .map(ClusterStatus.WorkerStatus::id)
                .toList();
    }

    private Generation getGeneration() {
        return getProgress("totals").progress().dataflow().generation();
    }

    private List<Set<String>> listCopies() {
        return getGeneration().listCopies().stream()
                .map(Generation::listWorkerIds)
                .toList();
    }
}

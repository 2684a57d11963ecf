package io.bullpen.cluster.adaptation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.TaskDemand;
import io.bullpen.environment.Scope;
import io.bullpen.simulation.SimulatedProcess;
import io.bullpen.simulation.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Closes the loop between the estimator and a model of a dataflow whose throughput is proportional to its tasks. */
class DemandEstimatorTest {
    private final Simulator simulator = new Simulator(1);
    private final Scope clock = new SimulatedProcess(simulator).createScope();
    private final List<Integer> taskCounts = new ArrayList<>();
    private DemandEstimator estimator = new DemandEstimator(clock);
    private IntSummaryStatistics workerThreads = new IntSummaryStatistics(250, 4, 4, 1000);
    private TaskDemand demand = estimator.createInitial(TaskDemand.INITIAL_TASK_COUNT);
    private double estimatedNanos = 800;
    private double actualNanos = 800;
    private double rate = 2e6;
    private double maxThroughput = Double.MAX_VALUE;
    private double stateShares;
    private double unreadCount;
    private double acceptedCount;
    private double busyMillis;
    private double committedNanos;

    @Test
    void startsWithTheModelsCostAtTheAssumedPeakEvenIfTheFeedIsQuiet() {
        rate = 100;
        runFor(Duration.ofMinutes(10));
        estimatedNanos = 6000;
        runFor(Duration.ofMinutes(10));

        assertThat(taskCounts).containsExactly(8, 64);
    }

    @Test
    void startsWithMoreTasksOnWorkersWithOneThread() {
        workerThreads = new IntSummaryStatistics(200, 1, 1, 200);
        actualNanos = 3 * estimatedNanos;
        runFor(Duration.ofMinutes(30));

        assertThat(taskCounts).containsExactly(32);
    }

    @Test
    void keepsItsFirstCountWhenTheFirstSampleRaisesTheEstimateSlightly() {
        workerThreads = new IntSummaryStatistics(4, 4, 4, 16);
        estimatedNanos = 950;
        runFor(Duration.ofSeconds(15));
        estimatedNanos = 1100;
        runFor(Duration.ofMinutes(10));

        assertThat(taskCounts).containsExactly(16);
    }

    @ParameterizedTest
    @CsvSource({"16, 64", "8, 32", "2, 32"})
    void doublesALargeFirstCountOnWorkersThatWouldBeIdle(int workerCount, int expectedTaskCount) {
        workerThreads = new IntSummaryStatistics(workerCount, 8, 8, 8L * workerCount);
        estimatedNanos = actualNanos = 2400;
        runFor(Duration.ofMinutes(4));

        assertThat(taskCounts).containsExactly(expectedTaskCount);
    }

    @ParameterizedTest
    @CsvSource({"100, 32", "8, 32", "4, 16", "2, 8"})
    void spreadsLargeResultsOverAtMostHalfOfTheWorkers(int workerCount, int expectedTaskCount) {
        workerThreads = new IntSummaryStatistics(workerCount, 8, 8, 8L * workerCount);
        estimator.setResultRows(3.2);
        runFor(Duration.ofMinutes(10));

        assertThat(taskCounts).containsExactly(expectedTaskCount);
    }

    @Test
    void leavesNoRoomForAStandbyIfABacklogNeedsItsThreads() {
        workerThreads = new IntSummaryStatistics(4, 4, 4, 16);
        unreadCount = 1e9;
        runFor(Duration.ofSeconds(20));

        assertThat(taskCounts).containsExactly(8, 32);
    }

    @Test
    void reservesTheThreadsForTheAssumedLoadUntilALightOneHasBeenMeasured() {
        runFor(Duration.ofMinutes(5));
        assertThat(demand.minTaskCount()).isEqualTo(4);

        rate = 100_000;
        runFor(Duration.ofSeconds(50));
        assertThat(demand.minTaskCount()).isEqualTo(4);

        runFor(Duration.ofSeconds(20));
        assertThat(demand.minTaskCount()).isZero();
    }

    @Test
    void correctsTheModelBeforeABacklogForms() {
        actualNanos = 3000;
        runFor(Duration.ofMinutes(30));

        assertThat(taskCounts).containsExactly(8, 32);
    }

    @Test
    void keepsThePeakThroughAWeekendAndALeaderChangeButNotForever() {
        actualNanos = 6000;
        runFor(Duration.ofMinutes(30));
        rate = 100;
        estimator = new DemandEstimator(clock);
        runFor(Duration.ofDays(4));
        assertThat(taskCounts).containsExactly(8, 16, 64);

        simulator.runFor(Duration.ofDays(120).toMillis());
        runFor(Duration.ofMinutes(10));
        assertThat(demand.taskCount()).isEqualTo(8);
    }

    @Test
    void shrinksOnlyAfterADelayWhenQueriesAreDropped() {
        estimatedNanos = actualNanos = 6000;
        runFor(Duration.ofMinutes(10));
        estimatedNanos = actualNanos = 800;
        runFor(Duration.ofMinutes(4));
        assertThat(taskCounts).containsExactly(128, 64);

        runFor(Duration.ofMinutes(2));
        assertThat(taskCounts).containsExactly(128, 64, 8);
    }

    @Test
    void ignoresTheWarmUp() {
        actualNanos = 3000;
        runFor(Duration.ofMinutes(2));
        actualNanos = 800;
        runFor(Duration.ofMinutes(10));

        assertThat(taskCounts).containsExactly(8);
    }

    @Test
    void addsTasksForHistoryAndReturnsThem() {
        unreadCount = 1e9;
        runFor(Duration.ofMinutes(10));

        assertThat(taskCounts).containsExactly(8, 16, 32, 8);
    }

    @Test
    void addsNoTasksForSlowBrokersOrAPausedSource() {
        runFor(Duration.ofMinutes(5));
        maxThroughput = 1e6;
        runFor(Duration.ofMinutes(5));
        maxThroughput = 0;
        runFor(Duration.ofMinutes(5));

        assertThat(taskCounts).containsExactly(8);
    }

    @Test
    void addsNoTasksWhileEveryThreadWaitsForHalfOfTheTime() {
        rate = 6e6;
        maxThroughput = 5e6;
        runFor(Duration.ofMinutes(2));

        assertThat(taskCounts).containsExactly(8);
    }

    @Test
    void addsNoTasksForABurstThatDrainsSoon() {
        runFor(Duration.ofMinutes(5));
        rate = 25e6;
        runFor(Duration.ofSeconds(5));
        rate = 2e6;
        runFor(Duration.ofMinutes(1));

        assertThat(taskCounts).containsExactly(8);
    }

    @Test
    void stopsAddingTasksThatDoNotRaiseThroughput() {
        rate = 20e6;
        maxThroughput = 10e6;
        runFor(Duration.ofMinutes(2));

        assertThat(taskCounts).containsExactly(8, 16);
    }

    @Test
    void addsTasksBeforeStateExceedsTheirMemory() {
        for (stateShares = 1; stateShares < 100; stateShares *= 1.1) {
            runFor(Duration.ofSeconds(10));
            assertThat(stateShares).isLessThan(demand.taskCount());
        }
        assertThat(taskCounts).containsExactly(8, 16, 32, 64, 128, 256);
    }

    private void runFor(Duration duration) {
        int seconds = DemandEstimator.WINDOW_MILLIS / 1000;
        for (long elapsedSeconds = 0; elapsedSeconds < duration.toSeconds(); elapsedSeconds += seconds) {
            demand = estimator.reviseDemand(demand, estimatedNanos, workerThreads, !taskCounts.isEmpty());
            if (taskCounts.isEmpty() || taskCounts.getLast() != demand.taskCount()) {
                taskCounts.add(demand.taskCount());
            }
            simulator.runFor(DemandEstimator.WINDOW_MILLIS);
            unreadCount += rate * seconds;
            double readCount =
                    Math.min(unreadCount, seconds * Math.min(maxThroughput, demand.taskCount() * 1e9 / actualNanos));
            unreadCount -= readCount;
            acceptedCount += readCount;
            busyMillis += readCount * actualNanos / 1e6;
            committedNanos += readCount / rate * 1e9;
            estimator.addSample(new LoadSample(
                    clock.getElapsedMillis(),
                    taskCounts.size(),
                    demand.taskCount(),
                    (long) busyMillis,
                    (long) committedNanos,
                    (long) acceptedCount,
                    (long) unreadCount,
                    stateShares,
                    readCount * actualNanos / 1e9 / seconds / demand.taskCount()));
        }
    }
}

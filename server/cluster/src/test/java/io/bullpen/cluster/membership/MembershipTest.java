package io.bullpen.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.OutputPositions;
import io.bullpen.catalog.RowCounts;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.data.Position;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest extends MembershipFixture {
    private static final Generation.TaskSlot SLOT_OF_A = new Generation.TaskSlot("a", 1, "a", 1);

    @Test
    void suspectsNoWorkerThatWarmsUpWithoutRecordsUntilItIsLost() {
        var warming = new Generation.TaskSlot("a", 1, "a", 1);
        var ready = new Generation.TaskSlot("b", 1, "b", 1);
        runHeartbeats(1000);
        membership.onHeartbeat(createHeartbeat("a", 1, /* draining= */ false, /* warming= */ true, List.of()), 0, true);

        simulator.runFor(1000);
        assertThat(membership.isUnresponsive(ready, 3)).isTrue();
        assertThat(membership.isUnresponsive(warming, 3)).isFalse();

        simulator.runFor(2000);
        assertThat(membership.isUnresponsive(warming, 3)).isTrue();
    }

    @Test
    void awaitsAnUnknownWorkerOnlyAtTheStartOfATerm() {
        assertThat(membership.isAwaited(SLOT_OF_A)).isTrue();
        simulator.runFor(4000);
        assertThat(membership.isAwaited(SLOT_OF_A)).isFalse();
        assertThat(membership.isLost(SLOT_OF_A)).isTrue();
    }

    @Test
    void losesAWorkerAfterTwoSecondsWithoutAHeartbeat() {
        runHeartbeats(1000);
        failuresByWorker.remove("a");
        runHeartbeats(1800);
        assertThat(membership.isLost(SLOT_OF_A)).isFalse();

        runHeartbeats(300);
        assertThat(membership.isLost(SLOT_OF_A)).isTrue();
        assertThat(listUsableWorkers()).containsExactly("b", "c");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void lengthensItsTimeoutOnlyWhileSeveralWorkersAreLate(boolean severalLate) {
        runHeartbeats(1000);
        withholdHeartbeats(List.of("a", "b"), 1500);
        runHeartbeats(1000);
        withholdHeartbeats(List.of(severalLate ? "c" : "b"), 1500);
        runHeartbeats(1000);

        withholdHeartbeats(List.of("a"), 5000);
        assertThat(membership.isLost(SLOT_OF_A)).isEqualTo(!severalLate);

        runHeartbeats(30_000);
        withholdHeartbeats(List.of("a"), 2200);
        assertThat(membership.isLost(SLOT_OF_A)).isTrue();
    }

    @Test
    void listsAFailedWorkerButNotOneThatWasStopped() {
        runHeartbeats(1000);
        failuresByWorker.keySet().retainAll(List.of("c"));
        membership.onHeartbeat(createHeartbeat("b", 1, /* draining= */ true, List.of()), 0, true);
        runHeartbeats(3000);

        assertThat(membership.sampleStatus().workers())
                .map(worker -> worker.id() + " " + worker.state())
                .containsExactly("a FAILED", "c ACTIVE");
    }

    @Test
    void doesNotCountAPauseOfTheLeaderAgainstWorkers() {
        runHeartbeats(1000);
        simulator.runFor(10_000);
        assertThat(membership.hasLostAllWorkers()).isTrue();

        membership.discountPause(10_000);
        assertThat(listUsableWorkers()).containsExactly("a", "b", "c");
    }

    @Test
    void losesTheSlotsOfARestartedProcessAndWaitsForItToSettle() {
        runHeartbeats(1000);
        assertThat(membership.isSettled()).isTrue();
        membership.onHeartbeat(createHeartbeat("a", 2, false, List.of()), 0, true);

        assertThat(membership.isLost(SLOT_OF_A)).isTrue();
        assertThat(membership.isSettled()).isFalse();
    }

    @Test
    void keepsTheTasksOfADrainingWorkerButGivesItNoMore() {
        runHeartbeats(1000);
        membership.onHeartbeat(createHeartbeat("a", 1, true, List.of()), 0, true);

        assertThat(membership.isLost(SLOT_OF_A)).isFalse();
        assertThat(listUsableWorkers()).containsExactly("b", "c");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void losesAWorkerThatCannotReadTheCatalogOnlyWhileTheLeaderCan(boolean leaderConnected) {
        for (int second = 0; second < 6; second++) {
            membership.onHeartbeat(createHeartbeat("a", 1, false, List.of()), 7, leaderConnected);
            simulator.runFor(1000);
        }

        assertThat(membership.isLost(SLOT_OF_A)).isEqualTo(leaderConnected);
    }

    @Test
    void doublesTheExclusionFromTheSecondFailureAndForgetsOldOnes() {
        runHeartbeats(1000);
        assertThat(Stream.generate(this::measureExclusionMillis).limit(4)).containsExactly(0L, 4000L, 8000L, 16_000L);

        runHeartbeats(31_000);
        assertThat(measureExclusionMillis()).isZero();
    }

    @Test
    void usesOneExcludedWorkerIfThereIsNoOther() {
        runHeartbeats(1000);
        for (String id : List.of("b", "a", "c")) {
            membership.findFailures(1, createGeneration(1)).countLinkFailure(id);
            runHeartbeats(100);
        }

        assertThat(listUsableWorkers()).containsExactly("b");
    }

    @Test
    void attributesLinkFailuresToTheWorkerThatMostReportsName() {
        var failure = new NodeMessage.GenerationFailure(1, 1, "the link failed", false, List.of("c"));
        failuresByWorker.putAll(Map.of("a", List.of(failure), "b", List.of(failure)));
        runHeartbeats(1000);

        assertThat(membership.findFailures(1, createGeneration(1)).findMostInvolved())
                .isEqualTo("c");
        assertThat(membership.findFailures(1, createGeneration(1)).hasBrokenLink())
                .isTrue();
        assertThat(membership.findFailures(1, createGeneration(2)).getFailuresByWorker())
                .isEmpty();
    }

    private void withholdHeartbeats(List<String> workerIds, int durationMillis) {
        workerIds.forEach(failuresByWorker::remove);
        runHeartbeats(durationMillis);
        workerIds.forEach(id -> failuresByWorker.put(id, List.of()));
    }

    private long measureExclusionMillis() {
        runHeartbeats(1000);
        membership.countFailure("a");
        long startMillis = simulator.getElapsedMillis();
        while (!listUsableWorkers().contains("a")) {
            runHeartbeats(HEARTBEAT_MILLIS);
        }
        return simulator.getElapsedMillis() - startMillis;
    }

    private List<String> listUsableWorkers() {
        return membership.listUsableSlots().stream()
                .map(Generation.TaskSlot::workerId)
                .toList();
    }

    private static Generation createGeneration(int number) {
        var start = new Generation.Recovery(
                number,
                Checkpoint.createInitial(Position.BEGINNING, List.of()),
                OutputPositions.NONE,
                Map.of(),
                Map.of(),
                RowCounts.ZERO);
        return new Generation(number, /* active= */ true, List.of(), start);
    }
}

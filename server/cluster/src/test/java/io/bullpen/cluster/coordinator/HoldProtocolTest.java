package io.bullpen.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.DataflowChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Merge;
import io.bullpen.catalog.OutputPositions;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.catalog.RowCounts;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.data.Position;
import io.bullpen.dataflow.protocol.RecentOutcomes;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.simulation.SimulatedProcess;
import io.bullpen.simulation.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Dataflows 1 and 2 read table "t", and dataflow 3 another. Each has two tasks. */
class HoldProtocolTest {
    private static final ClusterControl.Hold FIRST_DATAFLOW =
            new ClusterControl.Hold.Steps(dataflow -> dataflow.id() == 1);

    private final Simulator simulator = new Simulator(1);
    private final List<TaskId> requestedTasks = new ArrayList<>();
    private Catalog catalog =
            Catalog.EMPTY.apply(List.of(createDataflow(1, "t"), createDataflow(2, "t"), createDataflow(3, "other")));
    private boolean workerBehind;
    private HoldProtocol protocol;

    @Test
    void holdsNothingAtOnce() {
        assertThat(requestHold(new ClusterControl.Hold.Nothing()))
                .isCompletedWithValue(OptionalLong.of(Long.MIN_VALUE));
        assertThat(requestedTasks).isEmpty();
    }

    @Test
    void cutsAtTheLatestTimeThatASelectedSequencerReports() {
        var cut = requestHold(new ClusterControl.Hold.Steps(dataflow -> dataflow.id() < 3));
        assertThat(requestedTasks).containsExactly(new TaskId(1, 1, 0), new TaskId(2, 1, 0));

        sendReply(new TaskId(1, 1, 0), catalog.version(), 70);
        assertThat(cut).isNotDone();
        sendReply(new TaskId(2, 1, 0), catalog.version(), 40);
        assertThat(cut).isCompletedWithValue(OptionalLong.of(70));
    }

    @Test
    void holdsTheReadersOfEveryTaskOfATable() {
        assertThat(requestHold(new ClusterControl.Hold.Readers("t"))).isNotDone();
        assertThat(requestedTasks)
                .containsExactly(new TaskId(1, 1, 0), new TaskId(1, 1, 1), new TaskId(2, 1, 0), new TaskId(2, 1, 1));
    }

    @ParameterizedTest
    @CsvSource({"90, 50, 90", "50, 90, 90", "5, 5, 10"})
    void cutsAboveCommittedOutputAndMergesWhileTheSequencerReplays(
            long committedNanos, long mergeNanos, long expectedNanos) {
        catalog = catalog.apply(List.of(
                createDataflow(1, "t", Position.atTime(committedNanos)),
                new DataflowChange.AddMerge(new Merge(2, mergeNanos, null)).forDataflow(1)));
        var cut = requestHold(FIRST_DATAFLOW);
        sendReply(new TaskId(1, 1, 0), catalog.version(), 10);

        assertThat(cut).isCompletedWithValue(OptionalLong.of(expectedNanos));
    }

    /** A replica has read the records up to the last step, at time 70, and has left since. */
    @ParameterizedTest
    @CsvSource({"69, false", "70, true"})
    void holdsReadersOnlyOnceTheyHavePassedTheStepsOfARemovedReplica(long watermarkNanos, boolean expectedHeld) {
        catalog = catalog.apply(List.of(
                new DataflowChange.AddReplicas(Map.of(1, new Generation.TaskSlot("other", 1, "other", 1)))
                        .forDataflow(3),
                new DataflowChange.RemoveReplicas(List.of(2)).forDataflow(3)));
        var cut = requestHold(new ClusterControl.Hold.Readers("other"));
        var partition = new TaskStatus.PartitionStatus(
                "other", 0, 5, 9, watermarkNanos, 0, 0, RecentOutcomes.NONE, null, null, List.of(), null);

        sendReply(new TaskId(3, 1, 0), catalog.version(), 70);
        protocol.onReply(
                new NodeMessage.HoldReply(new TaskId(3, 1, 1), catalog.version(), Long.MIN_VALUE, List.of(partition)));

        assertThat(cut).isCompletedWithValue(expectedHeld ? OptionalLong.of(70) : OptionalLong.empty());
    }

    @Test
    void ignoresRepliesForOtherVersionsAndGenerations() {
        var cut = requestHold(FIRST_DATAFLOW);
        sendReply(new TaskId(1, 1, 0), catalog.version() - 1, 10);
        sendReply(new TaskId(1, 0, 0), catalog.version(), 10);

        assertThat(cut).isNotDone();
    }

    @ParameterizedTest
    @CsvSource({"false, 10", "true, 50"})
    void resendsUntilATimeoutThatIsLongerWhileAWorkerLacksTheVersion(boolean behind, int expectedSendCount) {
        workerBehind = behind;

        assertThat(simulator.awaitResult(requestHold(FIRST_DATAFLOW))).isEmpty();
        assertThat(requestedTasks).hasSize(expectedSendCount);
    }

    @Test
    void cannotHoldADataflowBetweenGenerations() {
        catalog = catalog.apply(List.of(new DataflowChange.ProposeGeneration().forDataflow(1)));

        assertThat(HoldProtocol.canHold(catalog, FIRST_DATAFLOW)).isFalse();
        assertThat(HoldProtocol.canHold(catalog, new ClusterControl.Hold.Readers("other")))
                .isTrue();
    }

    private static DataflowEntry createDataflow(int id, String table, Position... committedPositions) {
        var slot = new Generation.TaskSlot("worker", 1, "worker", 1);
        var recovery = new Generation.Recovery(
                1,
                Checkpoint.createInitial(Position.atTime(0), List.of()),
                new OutputPositions(List.of(committedPositions), Map.of()),
                Map.of(),
                Map.of(),
                RowCounts.ZERO);
        return new DataflowEntry(id, new QueryGroup(List.of(table), 0), 0, List.of(), true)
                .withGeneration(new Generation(1, true, List.of(slot, slot), recovery));
    }

    private CompletableFuture<OptionalLong> requestHold(ClusterControl.Hold hold) {
        protocol = new HoldProtocol(
                catalog,
                hold,
                "leader",
                (_, message) -> requestedTasks.add(((NodeMessage.HoldRequest) message).task()),
                _ -> workerBehind);
        return protocol.requestHold(new SimulatedProcess(simulator).createThread());
    }

    private void sendReply(TaskId task, long catalogVersion, long cutNanos) {
        protocol.onReply(new NodeMessage.HoldReply(task, catalogVersion, cutNanos, List.of()));
    }
}

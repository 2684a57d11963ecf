package io.bullpen.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.catalog.SlotChanges;
import io.bullpen.catalog.StreamTiming;
import io.bullpen.catalog.TaskDemand;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every worker has two threads. */
class SlotAllocatorTest {
    private Catalog catalog = Catalog.EMPTY;
    private List<String> workerIds = List.of("a", "b", "c");

    @Test
    void keepsAStandbyOffTheWorkersOfTheActiveCopy() {
        createTable(1, null);
        assertThat(startDataflow(1, /* primary= */ true)).containsExactly("a");
        assertThat(addStandby(1)).containsExactly("b");
        assertThat(addStandby(1)).isEmpty();
    }

    @Test
    void runsAsManyOfTheRequestedCopiesAsTheWorkersAllow() {
        createTable(2, 4);
        startDataflow(1, /* primary= */ true);
        assertThat(addStandby(1)).containsExactly("b", "b");
        assertThat(addStandby(1)).containsExactly("c", "c");
        assertThat(addStandby(1)).isEmpty();
    }

    @Test
    void putsCatchUpDataflowsOnIdleWorkersAndThenBesideAStandby() {
        createTable(2, null);
        startDataflow(1, /* primary= */ true);
        addStandby(1);
        assertThat(startDataflow(2, /* primary= */ false)).containsExactly("c", "c");
        assertThat(startDataflow(3, /* primary= */ false)).containsExactly("b", "b");
    }

    @Test
    void givesTheThreadsOfAnAutomaticStandbyToAnotherPrimaryDataflow() {
        workerIds = List.of("a", "b");
        createTable(2, null);
        startDataflow(1, /* primary= */ true);
        addStandby(1);
        assertThat(createAllocator(1).isReplica(getGeneration(1).standbys().getFirst()))
                .isTrue();

        assertThat(startDataflow(2, /* primary= */ true)).containsExactly("b", "b");

        assertThat(createAllocator(1).isReplica(getGeneration(1).standbys().getFirst()))
                .isFalse();
    }

    @Test
    void movesOnlyTheNewerOfTwoDataflowsToAnAddedWorker() {
        workerIds = List.of("b");
        createTable(2, null);
        startDataflow(1, /* primary= */ true);
        startDataflow(2, /* primary= */ true);

        workerIds = List.of("a", "b");

        assertThat(createAllocator(1).isWellPlaced(getGeneration(1))).isTrue();
        assertThat(createAllocator(2).isWellPlaced(getGeneration(2))).isFalse();
    }

    @Test
    void dividesTheWorkersAmongGroupsThatNeedMoreThanAllOfThem() {
        workerIds = IntStream.range(0, 40).mapToObj(Integer::toString).toList();
        createTable(null, null);
        catalog = catalog.apply(List.of(
                catalog.getPlan(1).withDemand(new TaskDemand(128, 0, 0, 0)),
                catalog.getPlan(2).withDemand(new TaskDemand(256, 0, 0, 0)),
                new DataflowEntry(2, new QueryGroup(List.of("t"), 1), 0, List.of(), /* primary= */ true)));

        List<String> firstWorkerIds = startDataflow(1, /* primary= */ true);

        assertThat(firstWorkerIds).hasSize(40);
        assertThat(listWorkersByShard(createAllocator(2).chooseRestartSlots()))
                .hasSize(40)
                .doesNotContainAnyElementsOf(firstWorkerIds);
    }

    @ParameterizedTest
    @CsvSource({"8, , 8", "4, , 4", "0, , 4", "8, 2, 4"})
    void halvesTheDemandForAStandbyOnlyIfItsMinimumAllowsItOrReplicasAreRequired(
            int minTaskCount, @Nullable Integer replicaCount, int expectedShardCount) {
        workerIds = List.of("a", "b", "c", "d");
        createTable(null, replicaCount);
        catalog = catalog.apply(List.of(catalog.getPlan(1).withDemand(new TaskDemand(8, minTaskCount, 0, 0))));

        assertThat(startDataflow(1, /* primary= */ true)).hasSize(expectedShardCount);
    }

    @Test
    void givesTwoDataflowsDifferentThreadsOfOneWorker() {
        workerIds = List.of("a", "b");
        createTable(3, 1);
        assertThat(startDataflow(1, /* primary= */ true)).containsExactly("a", "a", "b");

        createTable(1, 1);
        assertThat(startDataflow(2, /* primary= */ true)).containsExactly("b");
        assertThat(createAllocator(2).isWellPlaced(getGeneration(2))).isTrue();
    }

    @Test
    void keepsTheShardsAfterALossIfTheyDivideEvenly() {
        workerIds = List.of("a", "b", "c", "d");
        createTable(8, 1);
        startDataflow(1, /* primary= */ true);

        workerIds = List.of("a", "b", "c");
        assertThat(createAllocator(1).chooseRestartSlots())
                .extracting(Generation.TaskSlot::shardCount)
                .containsExactly(3, 3, 2);
        workerIds = List.of("a");
        assertThat(createAllocator(1).getShardCount()).isEqualTo(2);
        workerIds = List.of("a", "b", "c");
        createTable(7, 1);
        assertThat(createAllocator(1).getShardCount()).isEqualTo(6);
    }

    @Test
    void dividesTheKeysAgainIfTheShardsOfALostWorkerWouldOverloadAnother() {
        workerIds = IntStream.range(0, 10).mapToObj(Integer::toString).toList();
        createTable(20, 1);
        startDataflow(1, /* primary= */ true);

        workerIds = workerIds.subList(0, 9);
        assertThat(createAllocator(1).getShardCount()).isEqualTo(18);
    }

    private void createTable(Integer parallelism, Integer replicaCount) {
        catalog = catalog.apply(List.of(MembershipFixture.createStream()
                .withTiming(new StreamTiming(Map.of(), null, null, parallelism, replicaCount))));
    }

    private List<String> startDataflow(int id, boolean primary) {
        catalog = catalog.apply(List.of(
                new DataflowEntry(id, new QueryGroup(List.of("t"), 0), 0, List.of(), primary),
                new DataflowChange.ProposeGeneration().forDataflow(id)));
        List<Generation.TaskSlot> slots = createAllocator(id).chooseRestartSlots();
        var activation = new DataflowChange.ActivateGeneration(
                toChanges(slots), getGeneration(id).recovery());
        catalog = catalog.apply(List.of(activation.forDataflow(id)));
        return listWorkersByShard(slots);
    }

    private List<String> addStandby(int id) {
        List<Generation.TaskSlot> slots =
                createAllocator(id).chooseReplicaSlots(Set.of()).orElse(List.of());
        var addition = new DataflowChange.AddStandby(
                toChanges(slots), getGeneration(id).recovery().checkpoint());
        catalog = catalog.apply(List.of(addition.forDataflow(id)));
        return listWorkersByShard(slots);
    }

    private static List<String> listWorkersByShard(List<Generation.TaskSlot> slots) {
        assertThat(slots).extracting(Generation.TaskSlot::workerId).doesNotHaveDuplicates();
        return slots.stream()
                .flatMap(slot -> Collections.nCopies(slot.shardCount(), slot.workerId()).stream())
                .toList();
    }

    private SlotChanges toChanges(List<Generation.TaskSlot> slots) {
        return SlotChanges.computeChanges(catalog.listAssignedSlots(), slots);
    }

    private SlotAllocator createAllocator(int id) {
        List<Generation.TaskSlot> usable = workerIds.stream()
                .map(worker -> new Generation.TaskSlot(worker, 1, worker, 2))
                .toList();
        return new SlotAllocator(catalog, catalog.dataflows().get(id), usable);
    }

    private Generation getGeneration(int id) {
        return catalog.dataflows().get(id).generation();
    }
}

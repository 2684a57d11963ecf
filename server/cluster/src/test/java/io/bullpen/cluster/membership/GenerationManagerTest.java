package io.bullpen.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.DataflowChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.data.Position;
import io.bullpen.dataflow.protocol.StepJournal;
import io.bullpen.dataflow.protocol.SuspensionReport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GenerationManagerTest extends MembershipFixture implements GenerationPreparer {
    private final GenerationManager manager = new GenerationManager(term, membership, this, (_, _) -> {}, () -> {});
    private final List<Integer> preparedIds = new ArrayList<>();
    private final List<Integer> deletedIds = new ArrayList<>();
    private CompletableFuture<Void> positionsReadable = CompletableFuture.allOf();
    private Catalog catalog = Catalog.EMPTY;

    @BeforeEach
    void startTwoDataflows() {

        catalog = catalog.apply(List.of(createStream(), createDataflow(1), createDataflow(2)));
        runHeartbeats(2000);
        preparedIds.clear();
    }

    @Test
    void defersTheFirstGenerationWhileQueriesAreBeingCreated() {
        CompletableFuture<Void> creation = new CompletableFuture<>();
        manager.deferNewDataflows(createDataflow(3).getGroup(), creation);
        catalog = catalog.apply(List.of(createDataflow(3)));
        runHeartbeats(10_000);
        assertThat(getGeneration(3)).isNull();

        creation.complete(null);
        runHeartbeats(500);
        assertThat(listWorkers(3)).containsExactly("a", "b", "c");
    }

    @Test
    void recordsAGenerationBeforeItFencesAndActivatesItAfterwards() {
        positionsReadable = new CompletableFuture<>();
        failuresByWorker.remove("b");
        runHeartbeats(5000);
        assertThat(getGeneration(1).number()).isEqualTo(2);
        assertThat(getGeneration(1).active()).isFalse();

        positionsReadable.complete(null);
        runHeartbeats(200);
        assertThat(catalog.isActive(1, 2)).isTrue();
        assertThat(listWorkers(1)).containsExactly("a", "c");
    }

    @Test
    void completesAGenerationThatAnotherLeaderProposed() {
        catalog = catalog.apply(List.of(new DataflowChange.ProposeGeneration().forDataflow(1)));
        runHeartbeats(200);

        assertThat(preparedIds).containsExactly(1);
        assertThat(catalog.isActive(1, 2)).isTrue();
    }

    @Test
    void fencesAFailedDataflowWhileARemovalWaitsForPositions() {
        positionsReadable = new CompletableFuture<>();
        CompletableFuture<Catalog> removal = new CompletableFuture<>();
        manager.requestRemoval(2, _ -> true, removal);
        runHeartbeats(500);
        failGeneration("a commit failed", false, null);
        assertThat(preparedIds).containsExactly(2, 1);
        assertThat(removal).isNotDone();

        positionsReadable.complete(null);
        runHeartbeats(500);
        assertThat(removal.getNow(null).dataflows()).containsOnlyKeys(1);
        assertThat(deletedIds).containsExactly(2);
    }

    @Test
    void restartsADataflowThatIsNeededAgainDuringItsRemoval() {
        CompletableFuture<Catalog> removal = new CompletableFuture<>();
        manager.requestRemoval(2, _ -> preparedIds.isEmpty(), removal);
        runHeartbeats(500);

        assertThat(removal).isCompleted();
        assertThat(catalog.isActive(2, 2)).isTrue();
        assertThat(deletedIds).isEmpty();
    }

    @Test
    void stopsADataflowAfterAPermanentFailure() {
        failGeneration("records are gone", true, null);
        runHeartbeats(60_000);

        assertThat(catalog.dataflows().get(1).error()).isEqualTo("records are gone");
        assertThat(catalog.isActive(1, 2)).isTrue();
        assertThat(listWorkers(1)).isEmpty();
    }

    @Test
    void doublesTheTimeBetweenStartsFromTheThirdFailure() {
        List<Long> intervalSeconds = new ArrayList<>();
        for (int count = 1; count <= 8; count++) {
            long startMillis = simulator.getElapsedMillis();
            failGeneration("topic late is missing", false, "late");
            assertThat(getGeneration(1).active())
                    .as("the failed writers are fenced at once")
                    .isTrue();
            assertThat(manager.describeFailures().containsKey(1)).isEqualTo(count >= 3);
            while (!getGeneration(1).active() || listWorkers(1).isEmpty()) {
                runHeartbeats(HEARTBEAT_MILLIS);
            }
            intervalSeconds.add((simulator.getElapsedMillis() - startMillis + 200) / 1000);
        }

        assertThat(intervalSeconds).containsExactly(0L, 0L, 2L, 4L, 8L, 16L, 32L, 32L);
        assertThat(manager.describeFailures().get(1)).contains("8 times", "topic late is missing");
        assertThat(catalog.isActive(2, 1)).as("no worker was excluded").isTrue();
    }

    @Test
    void excludesAWorkerWhoseTasksFailTwice() {
        failGeneration("the disk is full", false, null);
        failGeneration("the disk is full", false, null);

        assertThat(listWorkers(1)).containsOnly("b", "c");
    }

    @Override
    public CompletableFuture<Preparation> prepareGeneration(
            Catalog proposed, DataflowEntry dataflow, List<NodeMessage.GenerationFailure> failures) {
        assertThat(getGeneration(dataflow.id()).active()).isFalse();
        preparedIds.add(dataflow.id());
        return positionsReadable.thenApply(
                _ -> new Preparation(dataflow.generation().recovery(), null, _ -> List.of()));
    }

    @Override
    public CompletableFuture<Preparation> prepareIsolation(Catalog current, DataflowEntry dataflow) {
        throw new AssertionError("no task has reported a refusal");
    }

    @Override
    public CompletableFuture<Preparation> prepareStops(
            Catalog catalog, DataflowEntry dataflow, List<NodeMessage.GenerationFailure> failures) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Preparation> preparePromotion(Catalog current, DataflowEntry dataflow) {
        throw new AssertionError("no task has a replica");
    }

    @Override
    public CompletableFuture<List<String>> listUnwritableTopics(Catalog current, DataflowEntry dataflow) {
        throw new AssertionError("no task has reported a slow commit");
    }

    @Override
    public CompletableFuture<Checkpoint> readCheckpoint(DataflowEntry dataflow) {
        return CompletableFuture.completedFuture(
                dataflow.generation().recovery().checkpoint());
    }

    @Override
    public CompletableFuture<Void> deleteStorage(int dataflowId) {
        deletedIds.add(dataflowId);
        return CompletableFuture.allOf();
    }

    @Override
    void onHeartbeats() {
        catalog = catalog.apply(manager.pollChanges(catalog));
    }

    private static DataflowEntry createDataflow(int id) {
        return new DataflowEntry(id, new QueryGroup(List.of("t"), 0), 0, List.of(), id == 1);
    }

    /** Lets worker "a" report a failure of the current generation of dataflow 1, and waits up to 1 s for the next. */
    private void failGeneration(String message, boolean permanent, String topic) {
        failuresByWorker.put(
                "a",
                List.of(new NodeMessage.GenerationFailure(
                        1, getGeneration(1).number(), message, permanent, List.of(), topic, List.of(), false)));
        int failedNumber = getGeneration(1).number();
        // The next generation waits for what each worker has kept of the failed one.
        int writerNumber = getGeneration(1).getWriterNumber(0);
        var report = new SuspensionReport(
                1, writerNumber, writerNumber, new StepJournal(0, List.of(), List.of()), Position.BEGINNING, List.of());
        getGeneration(1)
                .tasks()
                .forEach(slot -> manager.onSuspension(new NodeMessage.Suspension(
                        new NodeMessage.WorkerIdentity(slot.workerId(), slot.incarnation(), slot.address(), 1),
                        report)));
        long endMillis = simulator.getElapsedMillis() + 1000;
        while (simulator.getElapsedMillis() < endMillis
                && (getGeneration(1).number() == failedNumber
                        || !getGeneration(1).active())) {
            runHeartbeats(HEARTBEAT_MILLIS);
        }
    }

    private Generation getGeneration(int dataflowId) {
        return catalog.dataflows().get(dataflowId).generation();
    }

    private List<String> listWorkers(int dataflowId) {
        return getGeneration(dataflowId).tasks().stream()
                .map(Generation.TaskSlot::workerId)
                .toList();
    }
}

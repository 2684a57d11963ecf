package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Namespace;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.coordinator.Coordinator;
import io.bullpen.faults.fixture.ClusterFixture;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The table {@code other} reads the same topic as {@code events}, in a dataflow of its own. */
class RecoveryTest extends ClusterFixture implements ClusterInternals {
    @BeforeEach
    void startTwoDataflows() {
        startCluster("off");
        cluster.startWorker("second", 1);
        execute("""
                CREATE TABLE other (name VARCHAR, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time - INTERVAL '0.2' SECOND)
                WITH ('topic' = 'events', 'format' = 'json')""");
        execute("CREATE QUERY names AS SELECT name FROM other");
        runFeed(5000);
    }

    /** The simulated log aborts the killed worker's transaction after 15 s. */
    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void fencesAFailedWriterWhileTheRemovalOfADataflowWaitsForIt(int removedId) {
        int remainingId = 6 - removedId;
        pauseWorkerInTransaction(getCatalog().dataflows().get(remainingId));

        CompletableFuture<?> removal = getLeader().removeDataflow(removedId, _ -> true);
        runFeed(5000);

        assertThat(removal).isCompleted();
        assertThat(getCatalog().dataflows()).containsOnlyKeys(remainingId);
        assertOutputIsCurrent(
                getCatalog().listQueries(remainingId).getFirst().query().name());
        assertOutputEqualsReference();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP QUERY names",
                "CREATE QUERY added AS SELECT name FROM events",
                "CREATE OR REPLACE QUERY names AS SELECT UPPER(name) AS name FROM other"
            })
    void keepsAnUnrelatedQueryCurrentAfterAStatementDuringItsRecovery(String sql) {
        pauseWorkerInTransaction(getProgress("totals").progress().dataflow());

        CompletableFuture<?> statement = cluster.executeStatement(sql);
        runFeed(5000);

        assertThat(statement).isCompleted();
        runFeedWithCurrentOutput("totals", 3000);
        assertOutputEqualsReference();
    }

    @Test
    void createsATableBeforeTheBrokersListItsTopic() {
        simulator.schedule(500, () -> log.ensureTopic("recent", 1));

        CompletableFuture<?> statement = cluster.executeStatement("""
                CREATE TABLE recent (event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time - INTERVAL '0.2' SECOND)
                WITH ('topic' = 'recent', 'format' = 'json')""");
        runFeedWithCurrentOutput("totals", 3000);

        assertThat(statement).isCompleted();
        assertThat(getCatalog().streams()).containsKey("recent");
    }

    @Test
    void recoversWhileAStatementWaitsForItsChanges() {
        CompletableFuture<List<CatalogChange>> changes = new CompletableFuture<>();
        CompletableFuture<?> statement =
                getLeader().updateCatalog(new ClusterControl.Hold.Nothing(), (_, _) -> changes);
        cluster.getProcess("second").kill();
        runFeed(5000);

        assertOutputIsCurrent("totals");
        assertOutputIsCurrent("names");
        changes.complete(List.of());
        simulator.awaitResult(statement);
    }

    @Test
    void backsOffAndNamesTheCauseOfRepeatedFailures() {
        log.deleteTopic("bullpen.late.events");
        appendEvent(0, 5000);
        int unrelatedGeneration = getGenerationNumber("names");
        runFeed(70_000);

        assertThat(getState("totals")).isEqualTo("failing");
        assertThat(explainState("totals")).contains("times in a row", "bullpen.late.events");
        assertThat(getGenerationNumber("totals")).isLessThan(18);
        assertThat(getGenerationNumber("names")).isEqualTo(unrelatedGeneration);
        assertOutputIsCurrent("names");

        log.ensureTopic("bullpen.late.events", 1);
        runFeed(40_000);
        assertOutputIsCurrent("totals");
        assertOutputEqualsReference();
    }

    /** The writer is not fenced, so the simulated log aborts its transaction after 15 s. */
    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void recoversDuringAnOpenTransactionOfAnotherDataflow(int blockedId) {
        String query =
                getCatalog().listQueries(6 - blockedId).getFirst().query().name();
        int generation = getGenerationNumber(query);
        log.openTransaction("slow writer", Namespace.DEFAULT.getPositionPartition(blockedId));
        cluster.getProcess("worker").kill();
        runFeed(5000);

        assertThat(getGenerationNumber(query)).isGreaterThan(generation);
        assertOutputIsCurrent(query);
        runFeed(15_000);
        assertOutputEqualsReference();
    }

    private void pauseWorkerInTransaction(DataflowEntry dataflow) {
        cluster.getProcess("second").pause(60_000);
        int task = dataflow.generation().tasks().stream()
                .map(Generation.TaskSlot::workerId)
                .toList()
                .indexOf("second");
        log.openTransaction(
                Namespace.DEFAULT.getOutputWriterId(
                        dataflow.id(), dataflow.generation().number(), task),
                Namespace.DEFAULT.getPositionPartition(dataflow.id()));
    }

    private Coordinator getLeader() {
        return cluster.findLeader().orElseThrow();
    }

    private int getGenerationNumber(String query) {
        return getProgress(query).progress().dataflow().generation().number();
    }
}

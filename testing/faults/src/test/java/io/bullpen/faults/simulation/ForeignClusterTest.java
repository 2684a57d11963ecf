package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Namespace;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.coordinator.Coordinator;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.cluster.worker.Worker;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.faults.fixture.ClusterFixture;
import io.bullpen.lifecycle.supervision.LifecycleSupervisor;
import io.bullpen.session.SqlEngine;
import io.bullpen.simulation.SimulatedLog;
import io.bullpen.simulation.SimulatedProcess;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A copy of a running cluster's catalog names the addresses of the original's nodes. */
class ForeignClusterTest extends ClusterFixture implements ClusterInternals {
    private final SimulatedLog copiedLog = new SimulatedLog(simulator);

    @BeforeEach
    void copyRunningCluster() {
        startCluster("off");
        runFeed(2000);
        LogPartition catalog = Namespace.DEFAULT.getCatalogPartition();
        copiedLog.ensureTopic(catalog.topic(), 1);
        copiedLog.ensureTopic(Namespace.DEFAULT.getSharedPositionPartition().topic(), 1);
        // A coordinator that finds no lease at all would lead at once.
        LogPartition lease = Namespace.DEFAULT.getLeasePartition();
        copiedLog.ensureTopic(lease.topic(), 1);
        copiedLog.appendRecord(lease, null, null, Map.of());
        RecordCursor records = log.readCommitted(catalog, 0).records();
        while (records.advance()) {
            copiedLog.appendRecord(catalog, records.getKey(), records.getValue(), records.listHeaders());
        }
    }

    @Test
    void admitsNoWorkerOfCopy(@TempDir Path spillDirectory) {
        NodeEnvironment environment = createCopiedEnvironment("copied-worker");
        TaskSettings settings = TaskSettings.forHeap(64 << 20, spillDirectory);
        new Worker(
                        "copied-worker",
                        "",
                        environment,
                        1,
                        _ -> environment.scheduler(),
                        new SimulatedProcess(simulator).getCpu(),
                        settings,
                        0)
                .start();

        runFeed(5000);

        assertThat(cluster.findLeader().orElseThrow().getStatus().workers())
                .extracting(ClusterStatus.WorkerStatus::id)
                .containsExactly("worker");
    }

    @Test
    void forwardsNoConnectionFromCopyToOriginal() {
        Coordinator copy = startCopiedCoordinator("copied-coordinator");
        simulator.runFor(2000);

        assertThat(copy.getCatalog().leader()).isEqualTo(getCatalog().leader());
        assertThatThrownBy(createEngine(copy)::findForwardingAddress).hasMessageContaining("connect again");
    }

    @Test
    void forwardsConnectionsToLeaderOfSameLog() {
        Coordinator copy = startCopiedCoordinator("copied-coordinator");
        assertThat(simulator.runUntil(copy::isLeader, 20_000)).isTrue();
        simulator.runFor(30_000);
        Coordinator standby = startCopiedCoordinator("copied-standby");

        simulator.runFor(2000);

        assertThat(createEngine(standby).findForwardingAddress()).contains("copied-coordinator");
    }

    @Test
    void neverNamesItselfAsTheLeaderOfAStandby() {
        Coordinator copy = startCopiedCoordinator("copied-coordinator");
        assertThat(simulator.runUntil(() -> copy.findVerifiedLeader().isPresent(), 20_000))
                .isTrue();
        assertThat(copy.isLeader()).isTrue();
    }

    @Test
    void reportsWhetherAStandbyHasLoadedTheCatalog() {
        Coordinator copy = startCopiedCoordinator("copied-coordinator");
        assertThat(copy.hasLoadedCatalog()).isFalse();

        simulator.runFor(2000);

        assertThat(copy.isLeader()).isFalse();
        assertThat(copy.hasLoadedCatalog()).isTrue();
    }

    @Test
    void holdsNoTaskOfOriginal() {
        Coordinator copy = startCopiedCoordinator("copied-coordinator");
        assertThat(simulator.runUntil(copy::isLeader, 20_000)).isTrue();

        var _ = copy.updateCatalog(
                new ClusterControl.Hold.Steps(_ -> true), (_, _) -> CompletableFuture.completedFuture(List.of()));
        simulator.runFor(2000);

        assertThat(cluster.getNetwork().takeTraffic())
                .noneMatch(link -> link.sender().equals("copied-coordinator")
                        && link.receiver().equals("worker"));
    }

    @Test
    void admitsNoWorkerOfClusterThatHadItsAddress() {
        cluster.getProcess("coordinator").kill();
        Coordinator copy = startCopiedCoordinator("coordinator");

        simulator.runFor(10_000);

        assertThat(copy.isLeader()).isTrue();
        assertThat(copy.getStatus().workers()).isEmpty();
    }

    /** Another cluster's broker at the same address has a catalog topic with another ID. */
    @Test
    void exitsWhenCatalogTopicIsReplaced() {
        String topic = Namespace.DEFAULT.getCatalogPartition().topic();
        log.deleteTopic(topic);
        log.ensureTopic(topic, 1);

        assertThatThrownBy(() -> simulator.runFor(20_000)).rootCause().hasMessageContaining("another cluster");
    }

    @Test
    void exitsWhenCatalogTopicIsAnOlderCopy() {
        log.truncateRecords(Namespace.DEFAULT.getCatalogPartition(), 2);

        assertThatThrownBy(() -> simulator.runFor(20_000)).rootCause().hasMessageContaining("older copy");
    }

    @Test
    void exitsWhenAnOlderCopyOfTheCatalogHasGrownBeyondItsOffset() {
        LogPartition catalog = Namespace.DEFAULT.getCatalogPartition();
        long endOffset = log.listOffsets(catalog.topic()).getFirst().end();
        RecordCursor first = log.readCommitted(catalog, 0).records();
        assertThat(first.advance()).isTrue();

        log.restoreBackup(catalog, 2);
        for (long offset = 2; offset <= endOffset; offset++) {
            log.appendRecord(catalog, first.getKey(), first.getValue(), first.listHeaders());
        }

        assertThatThrownBy(() -> simulator.runFor(20_000)).rootCause().hasMessageContaining("older copy");
    }

    /** The snapshot of an older copy that has grown can give the number of a running generation to other workers. */
    @Test
    void stopsATaskWhoseGenerationHasOtherWorkers() {
        DataflowEntry dataflow = getProgress("totals").progress().dataflow();
        Generation running = dataflow.generation();
        var foreign = new Generation(
                running.number(),
                true,
                running.tasks().stream()
                        .map(slot -> new Generation.TaskSlot("other", 1, "other", slot.shardCount()))
                        .toList(),
                running.recovery());
        cluster.getProcess("coordinator").kill();
        CatalogLog catalogLog = new CatalogLog(
                client, Namespace.DEFAULT, new Scope(new SimulatedProcess(simulator).createThread(), _ -> {}), _ -> {});
        long version = simulator
                .awaitResult(CatalogLog.readCatalog(client, Namespace.DEFAULT))
                .version();
        var transaction = new CatalogLog.Transaction(version + 1, List.of(dataflow.withGeneration(foreign)));
        simulator.awaitResult(catalogLog
                .openWriter(Namespace.DEFAULT)
                .thenCompose(writer -> writer.commit(List.of(catalogLog.encodeTransaction(transaction)))));
        simulator.runFor(2000);
        int resultCount = countRecords("bullpen.results.totals");

        runFeed(3000);

        assertThat(countRecords("bullpen.results.totals")).isEqualTo(resultCount);
    }

    @Test
    void keepsTheIdOfAWorkerWhoseDuplicateReachesANewLeaderFirst() {
        cluster.getProcess("coordinator").kill();
        cluster.startWorker("duplicate", "worker", 1);
        cluster.startCoordinator("successor");
        assertThat(simulator.runUntil(() -> cluster.findLeader().isPresent(), 20_000))
                .isTrue();
        cluster.getProcess("worker").pause(700);
        simulator.runFor(1700);

        assertThat(cluster.findLeader().orElseThrow().getStatus().workers())
                .extracting(ClusterStatus.WorkerStatus::address)
                .containsExactly("worker");
    }

    private SqlEngine createEngine(Coordinator coordinator) {
        return new SqlEngine(coordinator, client, Namespace.DEFAULT, InstantSource.system());
    }

    private Coordinator startCopiedCoordinator(String address) {
        NodeEnvironment environment = createCopiedEnvironment(address);
        Coordinator coordinator = new Coordinator(
                address, address, environment, new LifecycleSupervisor(environment), environment.scheduler());
        coordinator.start();
        return coordinator;
    }

    private NodeEnvironment createCopiedEnvironment(String address) {
        SimulatedProcess process = new SimulatedProcess(simulator);
        return new NodeEnvironment(
                process.createThread(),
                cluster.getNetwork().createTransport(process, address),
                copiedLog.connect(process),
                /* blobs= */ null,
                Namespace.DEFAULT,
                failure -> {
                    throw new AssertionError("node " + address + " failed", failure);
                });
    }
}

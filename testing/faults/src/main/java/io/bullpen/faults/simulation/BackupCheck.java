package io.bullpen.faults.simulation;

import io.bullpen.catalog.Backup;
import io.bullpen.catalog.Namespace;
import io.bullpen.dataflow.checkpoint.CheckpointStorage;
import io.bullpen.environment.BlobStore;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogException;
import io.bullpen.lifecycle.backup.BackupRestorer;
import io.bullpen.lifecycle.backup.BackupWriter;
import io.bullpen.simulation.SimulatedBlobStore;
import io.bullpen.simulation.SimulatedLog;
import io.bullpen.simulation.SimulatedProcess;
import io.bullpen.simulation.Simulator;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes a backup during the faults of a scenario, and later replaces the cluster by a restored one. */
final class BackupCheck {
    private static final int BACKUP_TIMEOUT_MILLIS = 120_000;
    private static final int RETRY_DELAY_MILLIS = 1000;

    /** Exceeds the timeout of the transactions that the killed nodes leave open. */
    private static final int OUTAGE_MILLIS = 70_000;

    private final Simulator simulator;
    private final SimulatedCluster cluster;
    private final @Nullable SimulatedBlobStore stateStore;
    private final CompletableFuture<Backup> backup = new CompletableFuture<>();
    private SimulatedBlobStore backupStore;

    private interface Command {
        CompletableFuture<Backup> start(CheckpointStorage storage, BlobStore backup, Scope scope);
    }

    BackupCheck(Simulator simulator, SimulatedCluster cluster, @Nullable SimulatedBlobStore stateStore) {
        this.simulator = simulator;
        this.cluster = cluster;
        this.stateStore = stateStore;
        backupStore = new SimulatedBlobStore(simulator);
    }

    /** A lost response of the log ends the command, which a user then repeats with an empty location. */
    void startBackup() {
        CompletableFuture<Backup> attempt = new CompletableFuture<>();
        startCommand((from, to, scope) -> new BackupWriter(from, to, scope).writeBackup(), attempt);
        var _ = attempt.whenComplete((written, failure) -> {
            if (failure == null) {
                backup.complete(written);
            } else if (failure instanceof LogException lost && lost.getReason() == LogException.Reason.UNAVAILABLE) {
                backupStore = new SimulatedBlobStore(simulator);
                simulator.schedule(RETRY_DELAY_MILLIS, this::startBackup);
            } else {
                backup.completeExceptionally(failure);
            }
        });
    }

    /** Kills all nodes, deletes all topics but the sources, restores the backup and starts the nodes. */
    void replaceCluster() {
        if (!simulator.runUntil(backup::isDone, BACKUP_TIMEOUT_MILLIS)) {
            throw new AssertionError("the backup does not end");
        }
        var _ = backup.join();
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        simulator.runFor(OUTAGE_MILLIS);
        SimulatedLog log = cluster.getLog();
        simulator
                .awaitResult(log.connect(new SimulatedProcess(simulator)).listTopics("bullpen."))
                .forEach(log::deleteTopic);
        CompletableFuture<Backup> restore = new CompletableFuture<>();
        startCommand((to, from, scope) -> new BackupRestorer(to, from, scope, false).restoreBackup(), restore);
        simulator.awaitResult(restore);
        cluster.listNodes().forEach(cluster::restartNode);
    }

    private void startCommand(Command command, CompletableFuture<Backup> result) {
        SimulatedProcess process = new SimulatedProcess(simulator);
        var storage = new CheckpointStorage(
                cluster.getLog().connect(process),
                Namespace.DEFAULT,
                stateStore == null ? null : stateStore.connect(process));
        Scope scope = new Scope(process.createThread(), result::completeExceptionally);
        scope.execute(() -> scope.whenDone(command.start(storage, backupStore.connect(process), scope), written -> {
            scope.close();
            result.complete(written);
        }));
    }
}

package io.bullpen.faults.simulation;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.GenerationState;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.TaskCopy;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.simulation.Simulator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Gives a scenario spare workers, aims faults at the copies of its dataflows, and checks the invariants of standbys. */
final class StandbyFaults {
    private static final int MAX_FAULT_MILLIS = 3000;
    private static final int MAX_TAKEOVER_FAULT_DELAY_MILLIS = 200;
    private static final int RECOVERY_TIMEOUT_MILLIS = 600_000;

    private final Simulator simulator;
    private final SimulatedCluster cluster;
    private final SimulatedClient client;
    private final RandomGenerator random;
    private final Map<TaskId, List<Object>> assignmentsByCopy = new HashMap<>();

    private int remainingTakeoverFaults;

    StandbyFaults(Simulator simulator, SimulatedCluster cluster, SimulatedClient client) {
        this.simulator = simulator;
        this.cluster = cluster;
        this.client = client;
        random = simulator.getRandom();
    }

    void addSpareWorkers() {
        for (int index = random.nextInt(1, 4); index > 0; index--) {
            cluster.startWorker("worker-spare-" + index, random.nextInt(1, 4));
        }
        remainingTakeoverFaults = random.nextInt(3);
        changeCopies();
    }

    void injectFault() {
        int durationMillis = random.nextInt(1, MAX_FAULT_MILLIS);
        switch (random.nextInt(8)) {
            case 0 -> changeCopies();
            case 1 -> drawWorker(/* active= */ true).ifPresent(cluster::stopNode);
            case 2, 3 -> {
                // A standby lags, or misses the last steps, when it is needed.
                drawWorker(/* active= */ false).ifPresent(standby -> delayWorker(standby, durationMillis));
                simulator.schedule(random.nextInt(durationMillis), () -> failActiveWorker(durationMillis));
            }
            default -> failActiveWorker(durationMillis);
        }
    }

    /** Checks that no generation number is used for two assignments, and may disturb a takeover or a promotion that has been proposed. */
    void onCatalog(Catalog catalog) {
        for (DataflowEntry dataflow : catalog.dataflows().values()) {
            List<Generation> copies = dataflow.listRunningGenerations();
            for (Generation generation : copies) {
                for (TaskCopy copy : generation.listTaskCopies()) {
                    TaskId id = TaskId.of(dataflow.id(), copy);
                    List<Object> assignment =
                            List.of(generation.number(), generation.tasks().size(), copy.slot());
                    if (!assignmentsByCopy.computeIfAbsent(id, _ -> assignment).equals(assignment)) {
                        throw new AssertionError(id + " was assigned twice");
                    }
                }
            }
            if (!copies.isEmpty()
                    && remainingTakeoverFaults > 0
                    && (!copies.getFirst().active()
                            || copies.getFirst().getState() instanceof GenerationState.Promoting)) {
                remainingTakeoverFaults--;
                simulator.schedule(
                        random.nextInt(MAX_TAKEOVER_FAULT_DELAY_MILLIS), () -> disturbTakeover(copies.getFirst()));
            }
        }
    }

    void killLeader() {
        cluster.findLeader()
                .map(leader -> leader.getCatalog().leader())
                .ifPresent(leader -> killNode(leader.nodeId(), MAX_FAULT_MILLIS));
    }

    void stopFaults() {
        remainingTakeoverFaults = 0;
    }

    /** Checks that standbys write nothing, and that they catch up once the faults have ended. */
    void checkStandbys() {
        for (int waitedMillis = 0; !streamStandbyTasks().allMatch(StandbyFaults::isCurrent); waitedMillis += 1000) {
            if (waitedMillis > RECOVERY_TIMEOUT_MILLIS) {
                throw new AssertionError("a standby does not catch up");
            }
            simulator.runFor(1000);
        }
        if (streamStandbyTasks()
                .anyMatch(task ->
                        task.metrics().getOrDefault(TaskMetric.COMMITS, 0L) > 0 || task.lastCheckpoint() != null)) {
            throw new AssertionError("a standby has committed output or a checkpoint");
        }
    }

    private static boolean isCurrent(TaskStatus task) {
        return Objects.requireNonNull(task.standby()).isCurrent();
    }

    private Stream<TaskStatus> streamStandbyTasks() {
        return cluster.findLeader().stream()
                .flatMap(leader -> leader.getStatus().workers().stream())
                .flatMap(worker -> worker.tasks().stream())
                .filter(task -> task.standby() != null);
    }

    private void changeCopies() {
        var _ = cluster.executeStatement("ALTER TABLE events SET ('parallelism' = '%d', 'replicas' = '%s')"
                .formatted(random.nextInt(1, 5), List.of("auto", "2", "3").get(random.nextInt(3))));
    }

    private void failActiveWorker(int durationMillis) {
        drawWorker(/* active= */ true).ifPresent(worker -> {
            switch (random.nextInt(3)) {
                case 0 -> killNode(worker, durationMillis);
                case 1 -> cluster.getProcess(worker).pause(durationMillis);
                default -> {
                    // A zombie, which keeps committing and keeps sending steps to its successor.
                    cluster.listNodes().stream()
                            .filter(name -> name.startsWith("coordinator"))
                            .forEach(name -> cluster.getNetwork().cutLink(worker, name, durationMillis));
                    cluster.getProcess(worker)
                            .delayRequests(
                                    Namespace.DEFAULT.getCatalogPartition().topic(), durationMillis);
                }
            }
        });
    }

    private void delayWorker(String worker, int durationMillis) {
        switch (random.nextInt(3)) {
            case 0 -> cluster.getProcess(worker).delayRequests(SimulatedFeed.TOPIC, durationMillis);
            case 1 -> cluster.getProcess(worker).delayRequests("bullpen.", durationMillis);
            default ->
                drawWorker(/* active= */ true)
                        .ifPresent(active -> cluster.getNetwork().cutLink(active, worker, durationMillis));
        }
    }

    private void disturbTakeover(Generation successor) {
        switch (random.nextInt(4)) {
            case 0 -> killNode(successor.listOwners().getLast().slot().workerId(), MAX_FAULT_MILLIS);
            case 1 -> killLeader();
            case 2 -> client.changePlans();
            default -> client.issueStatement();
        }
    }

    private void killNode(String name, int durationMillis) {
        cluster.getProcess(name).kill();
        simulator.schedule(durationMillis, () -> cluster.restartNode(name));
    }

    private Optional<String> drawWorker(boolean active) {
        List<String> workers = cluster.findLeader().stream()
                .flatMap(leader -> leader.getCatalog().dataflows().values().stream())
                .flatMap(dataflow -> dataflow.listCopies().stream())
                .filter(copy -> copy.active() == active)
                .flatMap(copy -> copy.listWorkerIds().stream())
                .toList();
        return workers.isEmpty() ? Optional.empty() : Optional.of(workers.get(random.nextInt(workers.size())));
    }
}

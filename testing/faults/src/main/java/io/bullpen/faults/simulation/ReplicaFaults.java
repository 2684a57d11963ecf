package io.bullpen.faults.simulation;

import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.TaskCopy;
import io.bullpen.simulation.Simulator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Gives a scenario enough equal workers in two or three zones for a replica of each task, and fails or slows several workers at once. */
final class ReplicaFaults {
    private static final int MAX_FAULT_MILLIS = 4000;
    private static final int THREAD_COUNT = 3;

    private final Simulator simulator;
    private final SimulatedCluster cluster;
    private final RandomGenerator random;

    ReplicaFaults(Simulator simulator, SimulatedCluster cluster) {
        this.simulator = simulator;
        this.cluster = cluster;
        random = simulator.getRandom();
    }

    /** The dataflow gets {@code taskCount} tasks, of which the last has one to three shards. */
    void addWorkers(int taskCount) {
        int zoneCount = random.nextInt(2, 4);
        int copyCount = random.nextInt(4) == 0 ? 3 : 2;
        for (int index = copyCount * taskCount + random.nextInt(2); index > 0; index--) {
            cluster.setZone("worker-zoned-" + index, "zone-" + index % zoneCount);
            cluster.startWorker("worker-zoned-" + index, THREAD_COUNT);
        }
        var _ = cluster.executeStatement("ALTER TABLE events SET ('parallelism' = '%d', 'replicas' = '%d')"
                .formatted(taskCount * THREAD_COUNT - random.nextInt(THREAD_COUNT), copyCount));
    }

    void injectFault() {
        List<TaskCopy> copies = cluster.findLeader().stream()
                .flatMap(leader -> leader.getCatalog().dataflows().values().stream())
                .flatMap(dataflow -> dataflow.listRunningGenerations().stream())
                .filter(generation -> !generation.replication().replicas().isEmpty())
                .flatMap(generation -> generation.listTaskCopies().stream())
                .toList();
        if (copies.isEmpty()) {
            return;
        }
        String worker = copies.get(random.nextInt(copies.size())).slot().workerId();
        String other = copies.get(random.nextInt(copies.size())).slot().workerId();
        List<String> affected = switch (random.nextInt(4)) {
            case 0 ->
                cluster.listNodes().stream()
                        .filter(node -> node.equals(worker)
                                || (!cluster.getZone(node).isEmpty()
                                        && cluster.getZone(node).equals(cluster.getZone(worker))))
                        .toList();
            case 1 -> Stream.of(worker, other).distinct().toList();
            default -> List.of(worker);
        };
        int durationMillis = random.nextInt(100, MAX_FAULT_MILLIS);
        switch (random.nextInt(7)) {
            case 0 -> affected.forEach(node -> pauseOrKill(node, durationMillis, /* kills= */ true));
            case 1 -> affected.forEach(node -> pauseOrKill(node, durationMillis, /* kills= */ false));
            case 2 -> cutOff(affected, durationMillis);
            case 3 -> cluster.getNetwork().cutLink(worker, other, durationMillis);
            case 4 ->
                affected.forEach(node -> cluster.getProcess(node).delayRequests(SimulatedFeed.TOPIC, durationMillis));
            case 5 ->
                affected.forEach(node -> cluster.getProcess(node).getCpu().throttleProcess(270, 300, durationMillis));
            default ->
                affected.forEach(node -> cluster.listNodes()
                        .forEach(peer ->
                                cluster.getNetwork().delayLink(node, peer, random.nextInt(20, 400), durationMillis)));
        }
    }

    /** The workers fail one after the other, so that some do so during the promotion of another. */
    private void pauseOrKill(String node, int durationMillis, boolean kills) {
        simulator.schedule(random.nextInt(kills ? 100 : 800), () -> {
            if (kills) {
                cluster.getProcess(node).kill();
                simulator.schedule(durationMillis, () -> {
                    if (!cluster.getProcess(node).isAlive()) {
                        cluster.startWorker(node, THREAD_COUNT);
                    }
                });
            } else {
                cluster.getProcess(node).pause(durationMillis);
            }
        });
    }

    /** The workers do not learn that they are replaced. If they have a copy of every task, they go on alone until they are fenced. */
    private void cutOff(List<String> workers, int durationMillis) {
        for (String worker : workers) {
            cluster.listNodes().stream().filter(node -> !workers.contains(node)).forEach(node -> {
                cluster.getNetwork().cutLink(worker, node, durationMillis);
                cluster.getNetwork().cutLink(node, worker, durationMillis);
            });
            cluster.getProcess(worker)
                    .delayRequests(Namespace.DEFAULT.getCatalogPartition().topic(), durationMillis);
        }
    }
}

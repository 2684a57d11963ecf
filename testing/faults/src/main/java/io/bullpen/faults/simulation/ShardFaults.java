package io.bullpen.faults.simulation;

import io.bullpen.catalog.Catalog;
import io.bullpen.simulation.SimulatedProcess;
import io.bullpen.simulation.Simulator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Removes and adds the workers of dataflows without a standby, so that single shards move, and disturbs each phase of that. */
final class ShardFaults {
    private static final int MAX_FAULT_MILLIS = 3000;
    private static final int MAX_PHASE_DELAY_MILLIS = 300;

    private final Simulator simulator;
    private final SimulatedCluster cluster;
    private final SimulatedClient client;
    private final RandomGenerator random;

    private int remainingPhaseFaults;

    ShardFaults(Simulator simulator, SimulatedCluster cluster, SimulatedClient client) {
        this.simulator = simulator;
        this.cluster = cluster;
        this.client = client;
        random = simulator.getRandom();
    }

    /** Gives the dataflow several workers, several queries and no standby. */
    void prepareCluster() {
        for (int index = random.nextInt(2, 4); index > 0; index--) {
            cluster.startWorker("worker-shards-" + index, random.nextInt(1, 4));
        }
        var _ = cluster.executeStatement("ALTER TABLE events SET ('replicas' = '1')");
        if (random.nextBoolean()) {
            // A stop or a return then keeps the number of shards.
            var _ = cluster.executeStatement(
                    "ALTER TABLE events SET ('parallelism' = '%d')".formatted(random.nextInt(2, 6)));
        }
        client.createQueries(random.nextInt(2, 7));
        remainingPhaseFaults = random.nextInt(4);
    }

    void injectFault() {
        List<String> workers = cluster.listNodes().stream()
                .filter(name -> name.startsWith("worker"))
                .toList();
        String worker = workers.get(random.nextInt(workers.size()));
        SimulatedProcess process = cluster.getProcess(worker);
        int durationMillis = random.nextInt(1, MAX_FAULT_MILLIS);
        switch (random.nextInt(10)) {
            case 0, 1 -> process.kill();
            case 2 -> process.pause(2L * durationMillis);
            case 3, 7, 8 -> cluster.stopNode(worker);
            // Scenario adds workers too, and two live processes cannot have one address.
            case 4 -> cluster.startWorker("worker-added-" + workers.size() + "-shards", random.nextInt(1, 3));
            case 5 -> {
                // The survivors have results that no writer has committed.
                cluster.getProcess(workers.get(random.nextInt(workers.size())))
                        .delayCommits("bullpen.output", durationMillis);
                simulator.schedule(random.nextInt(durationMillis), process::kill);
            }
            case 6 -> {
                // The survivors are in the middle of an upload.
                workers.forEach(name -> cluster.getProcess(name).delayCommits("bullpen.state", durationMillis));
                simulator.schedule(random.nextInt(durationMillis), process::kill);
            }
            default -> {
                var _ = client.reloadReferenceTable();
                simulator.schedule(random.nextInt(MAX_PHASE_DELAY_MILLIS), process::kill);
            }
        }
        simulator.schedule(2L * durationMillis, () -> cluster.restartNode(worker));
    }

    /** May add a fault or a statement to a move that is being prepared, has been proposed, or is repeating steps. */
    void onCatalog(Catalog catalog) {
        boolean moving = catalog.dataflows().values().stream()
                .flatMap(dataflow -> Stream.ofNullable(dataflow.generation()))
                .anyMatch(generation -> generation.number() > 1
                        && (!generation.active() || generation.recovery().resumption() != null));
        if (moving && remainingPhaseFaults > 0 && random.nextInt(3) == 0) {
            remainingPhaseFaults--;
            simulator.schedule(
                    random.nextInt(MAX_PHASE_DELAY_MILLIS),
                    random.nextInt(3) == 0 ? client::issueStatement : this::injectFault);
        }
    }

    void stopFaults() {
        remainingPhaseFaults = 0;
    }
}

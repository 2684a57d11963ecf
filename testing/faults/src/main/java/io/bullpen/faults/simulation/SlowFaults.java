package io.bullpen.faults.simulation;

import io.bullpen.simulation.SimulatedCpu;
import io.bullpen.simulation.Simulator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;

/** Slows a node, its links, one link or a broker, either for many seconds or in several short episodes. */
final class SlowFaults {
    private static final int MAX_DURATION_MILLIS = 20_000;
    private static final int MAX_EPISODE_MILLIS = 2000;
    private static final int MAX_ACTION_MICROS = 500;
    private static final int MAX_DELAY_MILLIS = 400;

    private final Simulator simulator;
    private final SimulatedCluster cluster;
    private final RandomGenerator random;

    /** Makes the tasks of all running workers take CPU time, in different amounts. */
    SlowFaults(Simulator simulator, SimulatedCluster cluster) {
        this.simulator = simulator;
        this.cluster = cluster;
        random = simulator.getRandom();
        cluster.listNodes().forEach(node -> getCpu(node).setActionMicros(random.nextInt(50, MAX_ACTION_MICROS)));
    }

    void injectFault() {
        IntConsumer fault = drawFault();
        int durationMillis = random.nextInt(MAX_EPISODE_MILLIS, MAX_DURATION_MILLIS);
        if (random.nextBoolean()) {
            fault.accept(durationMillis);
            return;
        }
        int episodeMillis = random.nextInt(200, MAX_EPISODE_MILLIS);
        int periodMillis = episodeMillis + random.nextInt(200, MAX_EPISODE_MILLIS);
        for (int startMillis = 0; startMillis < durationMillis; startMillis += periodMillis) {
            simulator.schedule(startMillis, () -> fault.accept(episodeMillis));
        }
    }

    /** Returns a fault that takes its duration in milliseconds. */
    private IntConsumer drawFault() {
        List<String> nodes = cluster.listNodes();
        String node = nodes.get(random.nextInt(nodes.size()));
        String peer = nodes.get(random.nextInt(nodes.size()));
        double speed = random.nextDouble(0.03, 0.5);
        int delayMillis = random.nextInt(20, MAX_DELAY_MILLIS);
        return switch (random.nextInt(6)) {
            case 0 -> millis -> getCpu(node).shareCores(speed, millis);
            case 1 -> millis -> getCpu(node).slowCores(speed, millis);
            case 2 ->
                millis -> getCpu(node).throttleProcess(delayMillis, (long) (delayMillis / (1 - speed)) + 1, millis);
            case 3 ->
                millis -> nodes.forEach(other -> cluster.getNetwork().delayLink(node, other, delayMillis, millis));
            case 4 -> millis -> cluster.getNetwork().delayLink(node, peer, delayMillis, millis);
            default -> millis -> cluster.getLog().delayBroker(delayMillis, millis);
        };
    }

    private SimulatedCpu getCpu(String node) {
        return cluster.getProcess(node).getCpu();
    }
}

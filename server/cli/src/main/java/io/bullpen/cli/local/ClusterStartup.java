package io.bullpen.cli.local;

import io.bullpen.broker.LoopbackPorts;
import io.bullpen.cli.common.CommandException;
import io.bullpen.console.HealthReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt to start the missing nodes of a cluster. If it fails or is interrupted, it kills those it started. */
final class ClusterStartup {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterStartup.class);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** A killed process keeps its ports until the operating system has freed its memory. */
    private static final Duration PORT_TIMEOUT = Duration.ofSeconds(5);

    private final ClusterTopology topology;
    private final LocalCluster.Lifetime lifetime;
    private final Rollback rollback;
    private final List<NodeProcess> started = new CopyOnWriteArrayList<>();
    private boolean canceled;

    /** Runs once the nodes of a failed attempt have exited. */
    interface Rollback {
        void restoreTopology() throws IOException;
    }

    ClusterStartup(ClusterTopology topology, LocalCluster.Lifetime lifetime, Rollback rollback) {
        this.rollback = rollback;
        this.topology = topology;
        this.lifetime = lifetime;
    }

    /** Starts each of {@code phases} when the one before is ready, then waits for a leader that knows the new workers, and for their warm-up. */
    void startNodes(List<List<NodeProcess>> phases) throws IOException, InterruptedException {
        Thread shutdownHook = new Thread(this::killStartedNodes);
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        try {
            checkPortsFree(phases.stream().flatMap(List::stream).toList());
            for (List<NodeProcess> phase : phases) {
                startMissingNodes(phase);
                awaitCondition("the nodes did not start", this::checkNodesReady);
            }
            awaitCondition(
                    "the workers did not join a leading coordinator", () -> checkNodesReady() && checkWorkersJoined());
            Polling.waitUntil(TIMEOUT, () -> streamHealth().noneMatch(HealthReport::warming));
        } catch (IOException | InterruptedException | RuntimeException failure) {
            killStartedNodes();
            throw failure;
        }
        if (lifetime == LocalCluster.Lifetime.UNTIL_STOPPED) {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        }
    }

    /** A port in use may belong to another cluster, whose remaining nodes would connect to a broker that starts here. */
    private static void checkPortsFree(List<NodeProcess> processes) throws IOException, InterruptedException {
        List<Integer> ports = processes.stream()
                .filter(process -> !process.isRunning())
                .flatMap(process -> process.node().listPorts().stream())
                .toList();
        for (int port : ports) {
            if (!Polling.waitUntil(PORT_TIMEOUT, () -> LoopbackPorts.isFree(port))) {
                throw new CommandException("cannot listen on %s:%d; free the port, or choose another --base-port"
                        .formatted(LocalNode.HOST, port));
            }
        }
    }

    private synchronized void startMissingNodes(List<NodeProcess> processes) throws IOException {
        for (NodeProcess process : processes) {
            if (!canceled && !process.isRunning()) {
                process.startProcess(topology, lifetime);
                started.add(process);
            }
        }
    }

    private synchronized void killStartedNodes() {
        try {
            if (!canceled) {
                canceled = true;
                NodeProcess.killAll(started);
                if (lifetime == LocalCluster.Lifetime.UNTIL_STOPPED) {
                    rollback.restoreTopology();
                }
            }
        } catch (IOException | InterruptedException failure) {
            LOGGER.error("Could not confirm that the nodes have exited and the earlier options are restored", failure);
        }
    }

    private boolean checkNodesReady() throws IOException {
        boolean ready = true;
        for (NodeProcess process : started) {
            ready &= process.checkReady();
        }
        return ready;
    }

    private boolean checkWorkersJoined() {
        List<String> workerIds = started.stream()
                .map(NodeProcess::node)
                .filter(node -> node.role() == Role.WORKER)
                .map(LocalNode::getId)
                .toList();
        return streamHealth()
                .anyMatch(health -> health.leader() && health.workers().containsAll(workerIds));
    }

    private Stream<HealthReport> streamHealth() {
        return topology.listNodes(Role.COORDINATOR).stream()
                .flatMap(node -> topology.access().tryFetchHealth(node).stream());
    }

    private static void awaitCondition(String failure, Polling.Condition condition)
            throws IOException, InterruptedException {
        if (!Polling.waitUntil(TIMEOUT, condition)) {
            throw new CommandException(
                    "%s within %d s; see */node.log in the data directory".formatted(failure, TIMEOUT.toSeconds()));
        }
    }
}

package io.bullpen.cluster.worker;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.cluster.protocol.RoundTrips;
import io.bullpen.dataflow.protocol.TaskId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges heartbeats with the other workers of its copies of replicated dataflows. The transport needs seconds to
 * fail a silent link, because that restarts a generation. A takeover costs so little that a suspicion is enough.
 */
final class PeerMonitor {
    /** The tasks of a larger copy form a grid, in which most pairs of workers have no link. */
    private static final int MAX_WORKER_COUNT = 32;

    private final NodeEnvironment environment;
    private final Map<String, Peer> peersByAddress = new TreeMap<>();

    /** The peers by their tasks, for the transport's threads. */
    private volatile Map<TaskId, Peer> peersByTask = Map.of();

    private final class Peer {
        /** A heartbeat can wait behind rows on the same link, which then show that the link works. */
        volatile long taskMessageMillis = Long.MIN_VALUE;

        final RoundTrips roundTrips = new RoundTrips();
        long heardMillis = getElapsedMillis();

        /** The peer's clock in its last heartbeat. */
        @Nullable
        Long sentMillis;
    }

    PeerMonitor(NodeEnvironment environment) {
        this.environment = environment;
    }

    /** Watches the other workers of each generation in which {@code workerId} has a task with a second copy. Returns true if there is such a generation. */
    boolean watchCopies(Catalog catalog, String workerId) {
        List<Generation> generations = catalog.dataflows().values().stream()
                .filter(dataflow -> dataflow.listCopies().size() > 1)
                .flatMap(dataflow -> dataflow.listRunningGenerations().stream())
                .filter(generation -> generation.listTaskCopies().stream()
                        .anyMatch(copy -> copy.slot().workerId().equals(workerId)))
                .toList();
        Set<String> addresses = generations.stream()
                .filter(generation -> generation.listWorkerIds().size() <= MAX_WORKER_COUNT)
                .flatMap(generation -> generation.listTaskCopies().stream())
                .map(copy -> copy.slot().address())
                .filter(address -> !address.equals(environment.transport().getAddress()))
                .collect(Collectors.toSet());
        peersByAddress.keySet().retainAll(addresses);
        addresses.forEach(address -> peersByAddress.putIfAbsent(address, new Peer()));
        watchTasks(catalog);
        return !generations.isEmpty();
    }

    private void watchTasks(Catalog catalog) {
        Map<TaskId, Peer> peers = new HashMap<>();
        for (DataflowEntry dataflow : catalog.dataflows().values()) {
            dataflow.listRunningGenerations().stream()
                    .flatMap(generation -> generation.listTaskCopies().stream())
                    .forEach(copy -> Optional.ofNullable(
                                    peersByAddress.get(copy.slot().address()))
                            .ifPresent(peer -> peers.put(TaskId.of(dataflow.id(), copy), peer)));
        }
        peersByTask = peers;
    }

    /** Any thread may call it. */
    void onTaskMessage(TaskId sender) {
        Peer peer = peersByTask.get(sender);
        if (peer != null) {
            peer.taskMessageMillis = getElapsedMillis();
        }
    }

    void sendHeartbeats() {
        long nowMillis = getElapsedMillis();
        peersByAddress.forEach((address, peer) -> environment.sendMessage(
                address,
                new NodeMessage.PeerHeartbeat(
                        environment.transport().getAddress(),
                        nowMillis,
                        peer.sentMillis == null ? null : peer.sentMillis + nowMillis - peer.heardMillis)));
    }

    void onHeartbeat(NodeMessage.PeerHeartbeat heartbeat) {
        Peer peer = peersByAddress.get(heartbeat.address());
        if (peer != null) {
            peer.heardMillis = getElapsedMillis();
            peer.sentMillis = heartbeat.elapsedMillis();
            if (heartbeat.echoMillis() != null) {
                peer.roundTrips.addRoundTrip(peer.heardMillis - heartbeat.echoMillis());
            }
        }
    }

    long findMaxRoundTripMillis() {
        return peersByAddress.values().stream()
                .mapToLong(peer -> peer.roundTrips.getMillis())
                .max()
                .orElse(0);
    }

    /** Includes the peers that have not timed out yet, so the first timeout finds the leader with the reports of all workers. */
    List<NodeMessage.SilentPeer> listSilentPeers(int intervalMillis) {
        List<NodeMessage.SilentPeer> silentPeers = new ArrayList<>();
        peersByAddress.forEach((address, peer) -> {
            long silenceMillis = getElapsedMillis() - Math.max(peer.heardMillis, peer.taskMessageMillis);
            if (silenceMillis > 3L * intervalMillis / 2) {
                silentPeers.add(new NodeMessage.SilentPeer(address, silenceMillis > 3L * intervalMillis));
            }
        });
        return silentPeers;
    }

    private long getElapsedMillis() {
        return environment.scheduler().getElapsedMillis();
    }
}

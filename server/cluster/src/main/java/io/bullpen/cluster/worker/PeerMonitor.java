package io.bullpen.cluster.worker;

import io.bullpen.catalog.Generation;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.cluster.protocol.NodeMessage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Exchanges heartbeats with the other workers of its copies of replicated dataflows. The transport needs seconds to
 * fail a silent link, because that restarts a generation. A takeover costs so little that a suspicion is enough.
 */
final class PeerMonitor {
    /** The tasks of a larger copy form a grid, in which most pairs of workers have no link. */
    private static final int MAX_WORKER_COUNT = 32;

    private final NodeEnvironment environment;
    private final Map<String, Long> heardMillisByAddress = new TreeMap<>();

    PeerMonitor(NodeEnvironment environment) {
        this.environment = environment;
    }

    void watchCopies(List<Generation> copies) {
        Set<String> addresses = copies.stream()
                .filter(copy -> copy.listWorkerIds().size() <= MAX_WORKER_COUNT)
                .flatMap(copy -> copy.tasks().stream())
                .map(Generation.TaskSlot::address)
                .filter(address -> !address.equals(environment.transport().getAddress()))
                .collect(Collectors.toSet());
        heardMillisByAddress.keySet().retainAll(addresses);
        addresses.forEach(address -> heardMillisByAddress.putIfAbsent(address, getElapsedMillis()));
    }

    void sendHeartbeats() {
        var heartbeat = new NodeMessage.PeerHeartbeat(environment.transport().getAddress());
        heardMillisByAddress.keySet().forEach(address -> environment.sendMessage(address, heartbeat));
    }

    void onHeartbeat(String address) {
        heardMillisByAddress.replace(address, getElapsedMillis());
    }

    /** Returns true if three heartbeats in a row are missing from one peer. */
    boolean hasSilentPeer(int intervalMillis) {
        return heardMillisByAddress.values().stream()
                .anyMatch(millis -> getElapsedMillis() - millis > 3L * intervalMillis);
    }

    private long getElapsedMillis() {
        return environment.scheduler().getElapsedMillis();
    }
}

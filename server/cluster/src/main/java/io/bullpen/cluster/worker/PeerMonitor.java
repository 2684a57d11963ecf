package io.bullpen.cluster.worker;

import io.bullpen.catalog.Generation;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.cluster.protocol.RoundTrips;
import java.util.List;
import java.util.Map;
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

    private final class Peer {
        final RoundTrips roundTrips = new RoundTrips();
        long heardMillis = getElapsedMillis();

        /** The peer's clock in its last heartbeat. */
        @Nullable
        Long sentMillis;
    }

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
        peersByAddress.keySet().retainAll(addresses);
        addresses.forEach(address -> peersByAddress.putIfAbsent(address, new Peer()));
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

    /** Returns true if three heartbeats in a row are missing from one peer. */
    boolean hasSilentPeer(int intervalMillis) {
        return peersByAddress.values().stream()
                .anyMatch(peer -> getElapsedMillis() - peer.heardMillis > 3L * intervalMillis);
    }

    private long getElapsedMillis() {
        return environment.scheduler().getElapsedMillis();
    }
}

package io.bullpen.cluster.membership;

import io.bullpen.catalog.Generation;
import io.bullpen.cluster.protocol.NodeMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The links on which the workers of one generation receive nothing, although the leader hears from both ends. A cut link is the only
 * silent one of its ends. A worker that lacks CPU time or bandwidth is an end of several, so replacing its peers would not help.
 */
final class SilentLinks {
    private final Map<String, Set<String>> silentPeersByAddress = new HashMap<>();
    private final List<List<String>> timedOutLinks = new ArrayList<>();

    /** Ignores the links to any other worker than {@code responsiveWorkers}. */
    SilentLinks(Collection<Member> responsiveWorkers) {
        List<Member> ends = responsiveWorkers.stream()
                .filter(member -> !member.isWarmingWithoutRecords())
                .toList();
        ends.forEach(member -> silentPeersByAddress.put(member.getAddress(), new HashSet<>()));
        for (Member receiver : ends) {
            for (NodeMessage.SilentPeer sender : receiver.getHeartbeat().silentPeers()) {
                if (silentPeersByAddress.containsKey(sender.address())) {
                    getSilentPeers(receiver.getAddress()).add(sender.address());
                    getSilentPeers(sender.address()).add(receiver.getAddress());
                    if (sender.timedOut()) {
                        timedOutLinks.add(List.of(sender.address(), receiver.getAddress()));
                    }
                }
            }
        }
    }

    boolean hasTimeout() {
        return !timedOutLinks.isEmpty();
    }

    /** Returns true if a link between {@code owner} and another of {@code owners} has timed out, and that one has no more silent links. */
    boolean isAttributedTo(Generation.TaskSlot owner, List<Generation.TaskSlot> owners) {
        Set<String> ownerAddresses =
                owners.stream().map(Generation.TaskSlot::address).collect(Collectors.toSet());
        return timedOutLinks.stream()
                .filter(ends -> ends.contains(owner.address()) && ownerAddresses.containsAll(ends))
                .anyMatch(ends -> ends.stream()
                        .allMatch(end -> getSilentPeers(end).size()
                                <= getSilentPeers(owner.address()).size()));
    }

    private Set<String> getSilentPeers(String address) {
        return silentPeersByAddress.getOrDefault(address, Set.of());
    }
}

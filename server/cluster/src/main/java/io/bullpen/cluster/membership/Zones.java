package io.bullpen.cluster.membership;

import io.bullpen.catalog.Generation;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The failure domains that {@code members} have declared. */
record Zones(Map<String, Member> members) {
    /** Returns true if the workers with these IDs are known to be in one zone. */
    boolean sharesZone(String workerId, String otherId) {
        return !getZone(workerId).isEmpty() && getZone(workerId).equals(getZone(otherId));
    }

    /** Returns the IDs of the workers that would fail together with a worker of {@code copy}. */
    Set<String> listZoneWorkerIds(Generation copy) {
        Set<String> zones = copy.listWorkerIds().stream()
                .map(this::getZone)
                .filter(zone -> !zone.isEmpty())
                .collect(Collectors.toSet());
        return members.keySet().stream()
                .filter(id -> zones.contains(getZone(id)))
                .collect(Collectors.toSet());
    }

    private String getZone(String workerId) {
        Member member = members.get(workerId);
        return member == null ? "" : member.getIdentity().zone();
    }
}

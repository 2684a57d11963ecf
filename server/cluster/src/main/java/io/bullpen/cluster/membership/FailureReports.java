package io.bullpen.cluster.membership;

import io.bullpen.catalog.Generation;
import io.bullpen.cluster.protocol.NodeMessage;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The failures that workers report for one generation, and the worker to which they are attributed. */
final class FailureReports {
    private final SortedMap<String, Member> members;
    private final SortedMap<String, NodeMessage.GenerationFailure> failuresByWorker = new TreeMap<>();

    FailureReports(SortedMap<String, Member> members, int dataflowId, Generation generation) {
        this.members = members;
        members.forEach((id, member) -> member.getHeartbeat().failures().stream()
                .filter(failure -> failure.dataflowId() == dataflowId && isReportOf(generation, id, failure))
                .forEach(failure -> failuresByWorker.put(id, failure)));
    }

    /** An owner that a replica has replaced may have the number of the generation, and fails when it is fenced. */
    private static boolean isReportOf(Generation generation, String workerId, NodeMessage.GenerationFailure failure) {
        return generation.replication().ownerNumbers().isEmpty()
                ? failure.generation() == generation.number()
                : generation.listOwners().stream()
                        .anyMatch(owner -> owner.number() == failure.generation()
                                && owner.slot().workerId().equals(workerId));
    }

    static Stream<Member> streamUnreachable(Map<String, Member> members, NodeMessage.GenerationFailure failure) {
        return members.values().stream()
                .filter(member -> failure.unreachableAddresses().contains(member.getAddress()));
    }

    SortedMap<String, NodeMessage.GenerationFailure> getFailuresByWorker() {
        return failuresByWorker;
    }

    /** Returns the worker that most reports involve, as the reporter or as an unreachable peer. */
    String findMostInvolved() {
        SortedMap<String, Integer> counts = new TreeMap<>();
        failuresByWorker.forEach((reporter, failure) -> {
            counts.merge(reporter, Math.max(1, failure.unreachableAddresses().size()), Integer::sum);
            streamUnreachable(members, failure)
                    .forEach(peer -> counts.merge(peer.getIdentity().id(), 1, Integer::sum));
        });
        // The two ends of one link tie, so earlier broken links count too.
        members.values().stream()
                .flatMap(member -> member.unlinkedPeers.stream())
                .forEach(peer -> counts.computeIfPresent(peer.getIdentity().id(), (_, count) -> count + 2));
        return Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey();
    }

    /** Returns true if a worker that is reported as unreachable still sends heartbeats. */
    boolean hasBrokenLink() {
        return failuresByWorker.values().stream()
                .flatMap(failure -> streamUnreachable(members, failure))
                .anyMatch(Member::isAvailable);
    }

    /**
     * Excludes a worker at once and until its reported links work, because a generation on the same workers would wait for
     * the same link to time out.
     */
    void countLinkFailure(String workerId) {
        Member member = Objects.requireNonNull(members.get(workerId));
        member.countFailure(2);
        for (Member peer : members.values()) {
            if (peer.unlinkedPeers.remove(member)) {
                member.unlinkedPeers.add(peer);
            }
        }
        failuresByWorker.forEach((reporter, failure) -> {
            if (reporter.equals(workerId)) {
                streamUnreachable(members, failure).forEach(member.unlinkedPeers::add);
            } else if (failure.unreachableAddresses().contains(member.getAddress())) {
                member.unlinkedPeers.add(Objects.requireNonNull(members.get(reporter)));
            }
        });
    }
}

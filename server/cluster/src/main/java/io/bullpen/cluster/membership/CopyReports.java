package io.bullpen.cluster.membership;

import io.bullpen.catalog.Generation;
import io.bullpen.catalog.TaskCopy;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.dataflow.protocol.CopyStatus;
import io.bullpen.dataflow.protocol.TaskId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the last heartbeats of {@code members} say about the copies of tasks, and about the links between them. */
record CopyReports(Map<String, Member> members) {
    Optional<CopyStatus> findCopyStatus(int dataflowId, TaskCopy copy) {
        return streamHeartbeat(copy.slot())
                .flatMap(heartbeat -> heartbeat.copies().stream())
                .filter(status -> status.task().equals(TaskId.of(dataflowId, copy)))
                .findFirst();
    }

    /** Returns the failed links whose ends are both in {@code generation}. */
    List<NodeMessage.FailedLink> listFailedLinks(int dataflowId, Generation generation) {
        List<TaskCopy> copies = generation.listTaskCopies();
        Set<TaskId> ids =
                copies.stream().map(copy -> TaskId.of(dataflowId, copy)).collect(Collectors.toSet());
        return copies.stream()
                .flatMap(copy -> streamHeartbeat(copy.slot()))
                .flatMap(heartbeat -> heartbeat.failedLinks().stream())
                .filter(link -> ids.contains(link.sender()) && ids.contains(link.receiver()))
                .toList();
    }

    private Stream<NodeMessage.Heartbeat> streamHeartbeat(Generation.TaskSlot slot) {
        return Stream.ofNullable(members.get(slot.workerId())).map(Member::getHeartbeat);
    }

    /** Returns the longest round trip between two workers of {@code copy}, if it has a standby or is one. */
    long findMaxRoundTripMillis(Generation copy) {
        return copy.listWorkerIds().stream()
                .flatMap(id -> Stream.ofNullable(members.get(id)))
                .mapToLong(member -> member.getHeartbeat().peerRoundTripMillis())
                .max()
                .orElse(0);
    }
}

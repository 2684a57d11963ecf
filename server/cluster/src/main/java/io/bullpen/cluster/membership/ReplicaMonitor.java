package io.bullpen.cluster.membership;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Replication;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.environment.Scheduler;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Judges the replicas of one generation, and the links of all of its copies, by the reports of their workers. */
final class ReplicaMonitor {
    private final Scheduler clock;
    private final Membership membership;
    private final Map<Integer, RestartBackoff> backoffsByTask = new HashMap<>();
    private final Map<Integer, StandbyMonitor> monitors = new HashMap<>();
    private final Map<NodeMessage.FailedLink, Long> reportMillisByLink = new LinkedHashMap<>();

    ReplicaMonitor(Scheduler clock, Membership membership) {
        this.clock = clock;
        this.membership = membership;
    }

    /** Must precede the other calls of each poll. */
    void onStatus(DataflowEntry dataflow, Generation active, ClusterStatus status) {
        monitors.keySet()
                .removeIf(number -> active.replication().findReplica(number).isEmpty());
        for (Replication.Replica replica : active.replication().replicas()) {
            getMonitor(replica).onStatus(status.findStandbyStatus(dataflow, replica.toStandby()));
        }
        List<NodeMessage.FailedLink> links = membership.getCopyReports().listFailedLinks(dataflow.id(), active);
        reportMillisByLink.keySet().retainAll(links);
        links.forEach(link -> reportMillisByLink.putIfAbsent(link, clock.getElapsedMillis()));
    }

    StandbyMonitor getMonitor(Replication.Replica replica) {
        return monitors.computeIfAbsent(
                replica.number(), _ -> new StandbyMonitor(clock, membership, getBackoff(replica.task())));
    }

    /** Returns what delays the next replica of {@code task} after failures of earlier ones. */
    RestartBackoff getBackoff(int task) {
        return backoffsByTask.computeIfAbsent(task, _ -> new RestartBackoff());
    }

    Set<NodeMessage.FailedLink> listFailedLinks() {
        return reportMillisByLink.keySet();
    }

    /** Returns true if the receiver of {@code link} would be lost by now, had it exited. */
    boolean isConfirmed(NodeMessage.FailedLink link) {
        return clock.getElapsedMillis() - reportMillisByLink.getOrDefault(link, Long.MAX_VALUE)
                > membership.getConfirmationMillis();
    }

    /**
     * Returns the replicas of {@code task} that could be its owner. All owners have finished the steps that such a replica has skipped, and
     * it knows no step that the sequencer does not.
     */
    Stream<Replication.Replica> streamCandidates(
            Catalog catalog, DataflowEntry dataflow, Generation active, int task, ClusterStatus status) {
        return active.replication().listReplicas(task).stream()
                .filter(replica -> !replica.promoted()
                        && !membership.isUnresponsive(replica.slot(), catalog.countAssignedWorkers())
                        && !membership.hasFailed(dataflow.id(), replica.toStandby())
                        && hasCommittedStep(dataflow, replica, status)
                        && membership
                                .getCopyReports()
                                .findCopyStatus(dataflow.id(), replica.toCopy())
                                .filter(copy -> copy.sequencerNumber() == active.getTaskNumber(0))
                                .isPresent());
    }

    boolean isImpaired(Generation.TaskSlot slot) {
        return membership.isDegraded(slot) || membership.isSlow(slot);
    }

    private static boolean hasCommittedStep(DataflowEntry dataflow, Replication.Replica replica, ClusterStatus status) {
        Checkpoint start = replica.checkpoint();
        return start != null
                && status.listTasks(dataflow, replica.toStandby()).stream()
                        .anyMatch(
                                task -> task.committedNanos() > start.position().timeNanos());
    }
}

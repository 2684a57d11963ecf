package io.bullpen.cluster.membership;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Replication;
import io.bullpen.catalog.TaskCopy;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.dataflow.protocol.CopyStatus;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.environment.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Promotes the replicas of those tasks whose owners have failed, may have failed, or are slow. A promotion costs little if the owner was healthy. */
final class FailoverPolicy {
    private static final Logger LOGGER = LoggerFactory.getLogger(FailoverPolicy.class);

    /** The time for which the other owners may still report an unresponsive one as a silent peer. */
    private static final int SILENCE_MEMORY_MILLIS = 1000;

    /** An owner is replaced if its oldest step has waited this much longer than a replica's. It exceeds the age of their reports. */
    private static final int MAX_TRAILING_MILLIS = 600;

    private final Scheduler clock;
    private final Membership membership;
    private final ReplicaMonitor replicas;
    private final Map<Integer, LinkBackoff> backoffsByTask = new HashMap<>();
    private long explainedSilenceMillis = Long.MIN_VALUE;

    /** Why an owner should be replaced, and by which replicas. */
    private record Cause(String description, Predicate<Replication.Replica> isSuitable) {}

    FailoverPolicy(Scheduler clock, Membership membership, ReplicaMonitor replicas) {
        this.clock = clock;
        this.membership = membership;
        this.replicas = replicas;
    }

    /** Returns the promotion that is due, which may extend a pending one. */
    Optional<DataflowChange> pollPromotion(
            Catalog catalog, DataflowEntry dataflow, Generation active, ClusterStatus status) {
        if (active.replication().replicas().isEmpty()) {
            return Optional.empty();
        }
        Map<String, NodeMessage.GenerationFailure> failures =
                membership.findFailures(dataflow.id(), active.assumePromotion()).getFailuresByWorker();
        if (failures.values().stream().anyMatch(NodeMessage.GenerationFailure::isIndependentOfWorker)) {
            return Optional.empty();
        }
        int workerCount = catalog.countAssignedWorkers();
        List<TaskCopy> owners = active.listOwners();
        if (!active.replication().listPromoted().isEmpty()
                || owners.stream()
                        .anyMatch(owner -> membership.isUnresponsive(owner.slot(), workerCount)
                                || membership.isDegraded(owner.slot()))) {
            explainedSilenceMillis = clock.getElapsedMillis() + SILENCE_MEMORY_MILLIS;
        }
        SilentLinks silentLinks = membership.findSilentLinks(active, workerCount);
        List<Integer> numbers = new ArrayList<>();
        // Of the two ends of a link, the one that is not the sequencer is replaced.
        for (TaskCopy owner : owners.reversed()) {
            if (active.replication().findReplica(owner.number()).isPresent()) {
                continue;
            }
            findFailure(dataflow, active, owner, failures.get(owner.slot().workerId()))
                    .or(() -> findDelay(dataflow, owner, workerCount, status))
                    .or(() -> findSilence(active, owner, silentLinks))
                    .or(() -> findTrailing(catalog, dataflow, active, owner, status))
                    .ifPresent(cause -> replicas.streamCandidates(catalog, dataflow, active, owner.task(), status)
                            .filter(cause.isSuitable())
                            .min(Comparator.comparing(replica -> replicas.isImpaired(replica.slot())))
                            .ifPresent(replica -> {
                                LOGGER.info(
                                        "Promoting replica {} of task {} of dataflow {}, because {}",
                                        replica.number(),
                                        owner.task(),
                                        dataflow.id(),
                                        cause.description());
                                numbers.add(replica.number());
                                explainedSilenceMillis = clock.getElapsedMillis() + SILENCE_MEMORY_MILLIS;
                            }));
        }
        return numbers.isEmpty() ? Optional.empty() : Optional.of(new DataflowChange.ProposePromotion(numbers));
    }

    private Optional<Cause> findFailure(
            DataflowEntry dataflow,
            Generation active,
            TaskCopy owner,
            NodeMessage.@Nullable GenerationFailure failure) {
        if (failure != null) {
            return Optional.of(new Cause(failure.message(), _ -> true));
        }
        if (membership.isLost(owner.slot())) {
            return Optional.of(
                    new Cause("worker %s is lost".formatted(owner.slot().workerId()), _ -> true));
        }
        TaskId id = TaskId.of(dataflow.id(), owner);
        return replicas.listFailedLinks().stream()
                .filter(link -> isOwner(active, link.sender()) && isOwner(active, link.receiver()))
                .filter(link -> link.receiver().equals(id) || (link.sender().equals(id) && replicas.isConfirmed(link)))
                .findFirst()
                .map(link -> new Cause("the link to %s failed".formatted(link.address()), _ -> true));
    }

    private Optional<Cause> findDelay(DataflowEntry dataflow, TaskCopy owner, int workerCount, ClusterStatus status) {
        Generation.TaskSlot slot = owner.slot();
        if (membership.isUnresponsive(slot, workerCount)) {
            return Optional.of(new Cause("worker %s does not answer".formatted(slot.workerId()), this::isClose));
        }
        return membership.isDegraded(slot)
                ? Optional.of(new Cause(
                        "worker %s is slow".formatted(slot.workerId()),
                        replica -> !replicas.isImpaired(replica.slot())
                                && StandbyPolicy.isUpToDate(dataflow, replica.toStandby(), status)))
                : Optional.empty();
    }

    private Optional<Cause> findSilence(Generation active, TaskCopy owner, SilentLinks links) {
        return clock.getElapsedMillis() > explainedSilenceMillis && links.isAttributedTo(owner.slot(), active.tasks())
                ? Optional.of(new Cause(
                        "a link of worker %s is silent".formatted(owner.slot().workerId()), this::isClose))
                : Optional.empty();
    }

    private boolean isClose(Replication.Replica replica) {
        return replicas.getMonitor(replica).canReplaceSuspected();
    }

    /**
     * An owner can wait for a fetch that its replica has had, which no speed shows. Any other step that is late may be so because of its
     * rows or its senders.
     */
    private Optional<Cause> findTrailing(
            Catalog catalog, DataflowEntry dataflow, Generation active, TaskCopy owner, ClusterStatus status) {
        long ageMillis = findStepAgeMillis(dataflow, owner).orElse(0L);
        Predicate<Replication.Replica> isAhead = replica -> !replicas.isImpaired(replica.slot())
                && StandbyPolicy.isUpToDate(dataflow, replica.toStandby(), status)
                && findStepAgeMillis(dataflow, replica.toCopy()).orElse(ageMillis) + MAX_TRAILING_MILLIS < ageMillis;
        LinkBackoff backoff = backoffsByTask.computeIfAbsent(owner.task(), _ -> new LinkBackoff(clock));
        if (!backoff.pollSlowness(ageMillis > MAX_TRAILING_MILLIS
                && status.listTasks(dataflow).stream()
                        .anyMatch(task -> task.taskIndex() == owner.task()
                                && task.metrics().getOrDefault(TaskMetric.FETCH_WAIT_MILLIS, 0L) > MAX_TRAILING_MILLIS)
                && !StandbyPolicy.hasBacklog(dataflow, status)
                && replicas.streamCandidates(catalog, dataflow, active, owner.task(), status)
                        .anyMatch(isAhead))) {
            return Optional.empty();
        }
        backoff.onTakeover();
        return Optional.of(new Cause(
                "a step has waited %d ms for worker %s"
                        .formatted(ageMillis, owner.slot().workerId()),
                isAhead));
    }

    private Optional<Long> findStepAgeMillis(DataflowEntry dataflow, TaskCopy copy) {
        return membership.getCopyReports().findCopyStatus(dataflow.id(), copy).map(CopyStatus::stepAgeMillis);
    }

    private static boolean isOwner(Generation active, TaskId copy) {
        return active.listOwners().get(copy.index()).number() == copy.generation();
    }
}

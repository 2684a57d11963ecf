package io.bullpen.cluster.membership;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Replication;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.SampledValue;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.data.Position;
import io.bullpen.dataflow.protocol.CopyStatus;
import io.bullpen.environment.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds, starts and removes the replicas of one generation, and promotes those whose owners must give up their tasks. A generation has either
 * replicas or standbys. It has standbys if it has one task or a grid, if only a differently divided copy fits the free workers, and while
 * it changes its size.
 */
final class ReplicaPolicy {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaPolicy.class);

    /** A worker that drains waits for this, and then for part of a standby's handover. */
    private static final int HANDOVER_TIMEOUT_MILLIS = 12_000;

    private final Scheduler clock;
    private final Membership membership;
    private final ReplicaMonitor monitor;
    private final StartCheckpoint startCheckpoint;
    private final SampledValue placement = new SampledValue();

    /** The workers of the last replicas that fell behind. */
    private Set<String> laggingWorkerIds = Set.of();

    ReplicaPolicy(Scheduler clock, Membership membership, ReplicaMonitor monitor, StartCheckpoint startCheckpoint) {
        this.clock = clock;
        this.membership = membership;
        this.monitor = monitor;
        this.startCheckpoint = startCheckpoint;
    }

    /** Returns true if {@code active} has replicas or should have some. Its placement is then up to {@link #pollChange}. */
    boolean appliesTo(Catalog catalog, Generation active, SlotAllocator allocator) {
        if (!active.replication().replicas().isEmpty()) {
            return true;
        }
        if (active.tasks().size() < 2
                || !active.standbys().isEmpty()
                || !membership.isSingleRow(active)
                || !allocator.isWellPlaced(active)) {
            return false;
        }
        int matchedCount = matchTasks(
                        active, listFreeWorkers(catalog, active, allocator, /* includesImpaired= */ true), allocator)
                .size();
        return matchedCount == active.tasks().size()
                || (matchedCount > 0 && allocator.chooseReplicaSlots(Set.of()).isEmpty());
    }

    Optional<DataflowChange> pollChange(
            Catalog catalog, DataflowEntry dataflow, Generation active, ClusterStatus status, SlotAllocator allocator) {
        List<Replication.Replica> replicas = active.replication().replicas();
        if (replicas.stream().map(Replication.Replica::slot).anyMatch(membership::isAwaited)) {
            return Optional.empty();
        }
        List<Generation.TaskSlot> freeWorkers =
                listFreeWorkers(catalog, active, allocator, /* includesImpaired= */ false);
        Map<Integer, Generation.TaskSlot> additions = matchTasks(active, freeWorkers, allocator);
        boolean backlogged = StandbyPolicy.hasBacklog(dataflow, status);
        // A task whose owner and replica must both go gets another replica first, and the other tasks keep theirs.
        return removeReplicas(dataflow, listUnfitReplicas(dataflow, active, freeWorkers, status, allocator))
                .or(() -> canKeepTasks(active, additions, allocator)
                        ? Optional.empty()
                        : removeReplicas(dataflow, replicas))
                .or(() -> pollHandover(catalog, dataflow, active, status, allocator))
                .or(() -> pollStart(dataflow, replicas, status))
                .or(() -> additions.isEmpty()
                        ? removeReplicas(
                                dataflow,
                                findMisplacedReplica(active, freeWorkers).stream()
                                        .toList())
                        : pollAddition(dataflow, additions, !backlogged && status.isRunning(dataflow)));
    }

    /** Returns true if the generation is well placed, or will be once replicas have replaced the owners that must go. */
    private boolean canKeepTasks(
            Generation active, Map<Integer, Generation.TaskSlot> additions, SlotAllocator allocator) {
        List<Generation.TaskSlot> slots = active.listOwners().stream()
                .map(owner -> Stream.of(
                                Stream.of(owner.slot()),
                                active.replication().listReplicas(owner.task()).stream()
                                        .map(Replication.Replica::slot),
                                Stream.ofNullable(additions.get(owner.task())))
                        .flatMap(choices -> choices)
                        .filter(allocator::isUsable)
                        .findFirst()
                        .orElse(owner.slot()))
                .toList();
        boolean moving = !slots.equals(active.tasks());
        long waitedMillis = placement.measureAgeMillis(moving ? 1 : 0, clock.getElapsedMillis());
        return allocator.isWellPlaced(new Generation(active.number(), /* active= */ true, slots, active.recovery()))
                && (!moving || waitedMillis <= HANDOVER_TIMEOUT_MILLIS);
    }

    private Optional<DataflowChange> pollHandover(
            Catalog catalog, DataflowEntry dataflow, Generation active, ClusterStatus status, SlotAllocator allocator) {
        List<Integer> numbers = active.listOwners().stream()
                .filter(owner -> !allocator.isUsable(owner.slot()))
                .flatMap(owner -> monitor.streamCandidates(catalog, dataflow, active, owner.task(), status)
                        .filter(replica -> allocator.isUsable(replica.slot())
                                && monitor.getMonitor(replica).isReadyForHandover())
                        .limit(1))
                .map(Replication.Replica::number)
                .toList();
        if (numbers.isEmpty()) {
            return Optional.empty();
        }
        LOGGER.info(
                "Promoting replicas {} of dataflow {}, because their owners give up their tasks",
                numbers,
                dataflow.id());
        return Optional.of(new DataflowChange.ProposePromotion(numbers));
    }

    /** Counts the failures of those that it returns. */
    private List<Replication.Replica> listUnfitReplicas(
            DataflowEntry dataflow,
            Generation active,
            List<Generation.TaskSlot> freeWorkers,
            ClusterStatus status,
            SlotAllocator allocator) {
        boolean backlogged = StandbyPolicy.hasBacklog(dataflow, status);
        long copyMillis = StandbyPolicy.boundCopyMillis(dataflow, status);
        List<Generation.TaskSlot> usable = allocator.listReplicaWorkers();
        List<Replication.Replica> unfit = new ArrayList<>();
        for (Replication.Replica replica : active.replication().replicas()) {
            Generation.TaskSlot slot = replica.slot();
            StandbyMonitor progress = monitor.getMonitor(replica);
            boolean replaceable = freeWorkers.stream().anyMatch(worker -> worker.shardCount() >= slot.shardCount());
            boolean lagging = progress.hasFallenBehind() && !backlogged;
            // Nothing waits for a replica, so a slow one is better than none.
            boolean placed = (membership.isSlow(slot) && !membership.isDraining(slot))
                    ? (!replaceable && !lagging)
                    : usable.stream()
                            .anyMatch(worker -> worker.workerId().equals(slot.workerId())
                                    && worker.shardCount() >= slot.shardCount());
            if (progress.pollFailure(dataflow, replica.toStandby(), copyMillis)) {
                unfit.add(replica);
            } else if ((lagging && replaceable) || hasFailedLink(active, replica)) {
                laggingWorkerIds = Set.of(slot.workerId());
                monitor.getBackoff(replica.task()).onFailure("a replica fell behind or lost a link");
                unfit.add(replica);
            } else if (!placed
                    || active.replication().listReplicas(replica.task()).indexOf(replica) + 1
                            >= allocator.getMaxCopyCount()) {
                unfit.add(replica);
            }
        }
        return unfit;
    }

    /** Two owners fail when neither has a replica any more, if no promotion has separated them. */
    private boolean hasFailedLink(Generation active, Replication.Replica replica) {
        for (NodeMessage.FailedLink link : monitor.listFailedLinks()) {
            boolean fromOwner =
                    active.replication().findReplica(link.sender().generation()).isEmpty();
            boolean toOwner = active.replication()
                    .findReplica(link.receiver().generation())
                    .isEmpty();
            boolean involved = (fromOwner && toOwner)
                    ? List.of(link.sender().index(), link.receiver().index()).contains(replica.task())
                    : (toOwner ? link.sender() : link.receiver()).generation() == replica.number();
            if (involved && ((fromOwner && !toOwner) || monitor.isConfirmed(link))) {
                return true;
            }
        }
        return false;
    }

    /** Returns a replica that is in the zone of its owner, although a worker in another zone is free. */
    private Optional<Replication.Replica> findMisplacedReplica(
            Generation active, List<Generation.TaskSlot> freeWorkers) {
        return active.replication().replicas().stream()
                .filter(replica -> membership
                                .getZones()
                                .sharesZone(
                                        replica.slot().workerId(),
                                        active.tasks().get(replica.task()).workerId())
                        && freeWorkers.stream()
                                .anyMatch(worker ->
                                        worker.shardCount() >= replica.slot().shardCount()
                                                && !sharesZone(active, replica.task(), worker)))
                .findFirst();
    }

    /** Gives the last checkpoint to the replicas that have collected all input since then. */
    private Optional<DataflowChange> pollStart(
            DataflowEntry dataflow, List<Replication.Replica> replicas, ClusterStatus status) {
        Map<Integer, Position> startsByNumber = new TreeMap<>();
        replicas.stream()
                .filter(replica -> replica.checkpoint() == null)
                .forEach(replica -> membership
                        .getCopyReports()
                        .findCopyStatus(dataflow.id(), replica.toCopy())
                        .map(CopyStatus::inputStart)
                        .filter(start -> start.timeNanos()
                                <= status.findLatestCheckpoint(dataflow).timeNanos())
                        .ifPresent(start -> startsByNumber.put(replica.number(), start)));
        if (startsByNumber.isEmpty()) {
            startCheckpoint.reset();
            return Optional.empty();
        }
        return startCheckpoint.pollCheckpoint(dataflow, status).map(checkpoint -> {
            startsByNumber.values().removeIf(start -> start.isAbove(checkpoint.position()));
            return startsByNumber.isEmpty()
                    ? null
                    : new DataflowChange.StartReplicas(List.copyOf(startsByNumber.keySet()), checkpoint);
        });
    }

    private Optional<DataflowChange> pollAddition(
            DataflowEntry dataflow, Map<Integer, Generation.TaskSlot> additions, boolean current) {
        additions.keySet().removeIf(task -> !monitor.getBackoff(task).allowsStart(clock.getElapsedMillis()));
        if (!current || !membership.isSettled() || additions.isEmpty()) {
            return Optional.empty();
        }
        LOGGER.info("Adding replicas of tasks {} of dataflow {}", additions.keySet(), dataflow.id());
        additions.keySet().forEach(task -> monitor.getBackoff(task).onStart(clock.getElapsedMillis()));
        return Optional.of(new DataflowChange.AddReplicas(additions));
    }

    /** Chooses a worker for each task that lacks a replica, beginning with those that have fewest or whose owner must go. */
    private Map<Integer, Generation.TaskSlot> matchTasks(
            Generation active, List<Generation.TaskSlot> freeWorkers, SlotAllocator allocator) {
        ToIntFunction<Integer> replicaCounts =
                task -> active.replication().listReplicas(task).size();
        List<Integer> tasks = IntStream.range(0, active.tasks().size())
                .boxed()
                .filter(task -> replicaCounts.applyAsInt(task) + 1 < allocator.getMaxCopyCount())
                .sorted(Comparator.comparingInt(replicaCounts)
                        .thenComparing(task -> allocator.isUsable(active.tasks().get(task))))
                .toList();
        return ReplicaMatcher.matchTasks(
                active, tasks, freeWorkers, (task, worker) -> sharesZone(active, task, worker));
    }

    private boolean sharesZone(Generation active, int task, Generation.TaskSlot worker) {
        return active.listTaskCopies().stream()
                .anyMatch(copy -> copy.task() == task
                        && membership.getZones().sharesZone(copy.slot().workerId(), worker.workerId()));
    }

    /** An impaired worker soon either recovers, or is no longer offered. */
    private List<Generation.TaskSlot> listFreeWorkers(
            Catalog catalog, Generation active, SlotAllocator allocator, boolean includesImpaired) {
        Set<String> usedIds = active.listTaskCopies().stream()
                .map(copy -> copy.slot().workerId())
                .collect(Collectors.toSet());
        int workerCount = catalog.countAssignedWorkers();
        return allocator.listReplicaWorkers().stream()
                .filter(worker -> !usedIds.contains(worker.workerId())
                        && (includesImpaired
                                || !(membership.isDegraded(worker) || membership.isUnresponsive(worker, workerCount))))
                .sorted(Comparator.comparing(worker -> laggingWorkerIds.contains(worker.workerId())))
                .toList();
    }

    private static Optional<DataflowChange> removeReplicas(DataflowEntry dataflow, List<Replication.Replica> replicas) {
        if (replicas.isEmpty()) {
            return Optional.empty();
        }
        List<Integer> numbers =
                replicas.stream().map(Replication.Replica::number).toList();
        LOGGER.info("Removing replicas {} of dataflow {}", numbers, dataflow.id());
        return Optional.of(new DataflowChange.RemoveReplicas(numbers));
    }
}

package io.bullpen.cluster.membership;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.SlotChanges;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.SampledValue;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.cluster.protocol.RoundTrips;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.environment.Scope;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds and removes the standbys of one active generation, and decides when one takes over: at once if the active
 * generation may have failed or has a degraded worker, and when it is ready if the dataflow has to move to other threads.
 */
final class StandbyPolicy {
    private static final Logger LOGGER = LoggerFactory.getLogger(StandbyPolicy.class);
    /** A dataflow that has not moved by then is restarted. A worker that drains waits longer than this. */
    private static final int HANDOVER_TIMEOUT_MILLIS = 20_000;
    /** The timeout while no worker of the active generation is slow or about to exit. */
    private static final int RESCALE_TIMEOUT_MILLIS = 60_000;
    /** With more unread records, output is late anyway, and a second copy would compete with the first. */
    private static final long MAX_BACKLOG_RECORDS = 4_000_000;

    /** A shard copies its keys at a fifth of the measured rate or more. See journal/state-at-scale.md. */
    private static final long MIN_COPIED_BYTES_PER_MILLI = 10_000;

    private static final int PING_INTERVAL_MILLIS = 1000;

    private final Scope term;
    private final Membership membership;
    private final StartCheckpoint startCheckpoint;
    private final LinkBackoff linkBackoff;
    private final BiConsumer<String, NodeMessage> sender;
    private final RestartBackoff backoff = new RestartBackoff();
    private final Map<Integer, StandbyMonitor> monitors = new HashMap<>();
    private final SampledValue placement = new SampledValue();

    private long nextPingMillis = Long.MIN_VALUE;

    /** The workers of the last standby that fell behind. */
    private Set<String> laggingWorkerIds = Set.of();

    /** {@code sender} takes the address of a worker and a message. */
    StandbyPolicy(
            Scope term,
            Membership membership,
            GenerationPreparer preparer,
            LinkBackoff linkBackoff,
            BiConsumer<String, NodeMessage> sender) {
        this.term = term;
        this.membership = membership;
        startCheckpoint = new StartCheckpoint(term, preparer, sender);
        this.linkBackoff = linkBackoff;
        this.sender = sender;
    }

    /** Returns a takeover if {@code active} may have failed, or is delayed, in a way that does not affect one of its standbys. */
    Optional<DataflowChange> pollFailover(
            Catalog catalog, DataflowEntry dataflow, Generation active, ClusterStatus status) {
        if (active.standbys().isEmpty()) {
            return Optional.empty();
        }
        active.standbys().forEach(standby -> getMonitor(standby).onStatus(status.findStandbyStatus(dataflow, standby)));
        if (term.getElapsedMillis() >= nextPingMillis) {
            // Workers report the exit of a peer, but a generation may have only one worker.
            sender.accept(active.tasks().getFirst().address(), new NodeMessage.Ping());
            nextPingMillis = term.getElapsedMillis() + PING_INTERVAL_MILLIS;
        }
        int workerCount = catalog.countAssignedWorkers();
        Predicate<Generation> isSuspected =
                copy -> copy.tasks().stream().anyMatch(slot -> membership.isUnresponsive(slot, workerCount))
                        || membership.findSilentLinks(copy, workerCount).hasTimeout();
        var failures = membership.findFailures(dataflow.id(), active).getFailuresByWorker();
        boolean failed = membership.hasFailed(dataflow.id(), active);
        Stream<Generation> candidates = active.standbys().stream()
                .filter(standby -> !isSuspected.test(standby) && !membership.hasFailed(dataflow.id(), standby));
        // During a backlog the standby is no further, and its successor would replay the backlog on cold workers.
        if (!failed && active.tasks().size() > SpeedComparison.MAX_FEW_TASKS && hasBacklog(dataflow, status)) {
            return Optional.empty();
        }
        if (!failed && !isSuspected.test(active)) {
            return pollFasterStandby(
                    dataflow,
                    active,
                    candidates.filter(standby -> isUpToDate(dataflow, standby, status) && !isImpaired(standby)));
        }
        if (failures.values().stream().anyMatch(NodeMessage.GenerationFailure::isIndependentOfWorker)) {
            return Optional.empty();
        }
        return candidates
                .filter(standby -> failed
                        ? getMonitor(standby).canReplaceFailed()
                        : getMonitor(standby).canReplaceSuspected())
                .min(Comparator.comparing(this::isImpaired))
                .map(standby -> proposeTakeover(
                        dataflow,
                        standby,
                        failures.isEmpty()
                                ? "a worker does not answer"
                                : failures.firstEntry().getValue().message()));
    }

    /** Returns the next change that brings the copies of a healthy dataflow to the threads that {@code allocator} chooses. */
    Optional<DataflowChange> pollPlacement(
            Catalog catalog, DataflowEntry dataflow, Generation active, ClusterStatus status, SlotAllocator allocator) {
        boolean moving = !allocator.isWellPlaced(active);
        boolean evacuating = active.tasks().stream()
                .anyMatch(
                        slot -> membership.isDraining(slot) || (membership.isSlow(slot) && !allocator.isUsable(slot)));
        long waitedMillis =
                placement.measureAgeMillis((moving ? 1 : 0) + (evacuating ? 1 : 0), term.getElapsedMillis());
        long copyMillis = boundCopyMillis(dataflow, status);
        for (Generation standby : active.standbys()) {
            if (standby.tasks().stream().anyMatch(membership::isAwaited)) {
                return Optional.empty();
            }
            boolean needed = moving
                    ? allocator.isWellPlaced(standby) || (evacuating && allocator.canReplace(standby, active))
                    : (allocator.isReplica(standby) && !canLeaveZone(standby, active, allocator))
                            || isLastResort(standby, allocator);
            boolean lagging = !moving
                    && getMonitor(standby).hasFallenBehind()
                    && !hasBacklog(dataflow, status)
                    && allocator.hasAlternative(standby);
            if (lagging) {
                laggingWorkerIds = standby.listWorkerIds();
                backoff.onFailure("the standby fell behind");
            }
            if (lagging || getMonitor(standby).pollFailure(dataflow, standby, copyMillis) || !needed) {
                LOGGER.info("Removing standby {} of dataflow {}", standby.number(), dataflow.id());
                monitors.remove(standby.number());
                return Optional.of(new DataflowChange.RemoveStandby(standby.number()));
            }
            if (moving && getMonitor(standby).isReadyForHandover() && !membership.hasFailed(dataflow.id(), standby)) {
                return Optional.of(proposeTakeover(dataflow, standby, "its workers or its parallelism have changed"));
            }
        }
        if (moving
                && (allocator.getShardCount() == 0
                        || (!active.standbys().isEmpty() && hasBacklog(dataflow, status))
                        || dataflow.isSideOutputPass()
                        || waitedMillis
                                > (evacuating ? HANDOVER_TIMEOUT_MILLIS : RESCALE_TIMEOUT_MILLIS + copyMillis))) {
            return Optional.of(new DataflowChange.ProposeGeneration());
        }
        if (moving && !evacuating && isReplaying(dataflow, active, status) && !hasBacklog(dataflow, status)) {
            // A successor would take the threads that the late results need.
            return Optional.empty();
        }
        return pollAddition(catalog, dataflow, active, status, allocator);
    }

    /** Returns a missing successor or replica, or a restart if a dataflow with a backlog has to move. */
    private Optional<DataflowChange> pollAddition(
            Catalog catalog, DataflowEntry dataflow, Generation active, ClusterStatus status, SlotAllocator allocator) {
        Optional<List<Generation.TaskSlot>> slots = !allocator.isWellPlaced(active)
                ? Optional.of(allocator.chooseSuccessorSlots(active))
                        .filter(_ -> active.standbys().isEmpty())
                : allocator.chooseReplicaSlots(listAvoidedWorkerIds(active)).filter(_ -> !hasBacklog(dataflow, status));
        // A degraded worker soon either recovers, or is slow and no longer offered.
        if (slots.isEmpty()
                || slots.get().stream().anyMatch(slot -> membership.isDegraded(slot) && !membership.isSlow(slot))
                || !membership.isSettled()
                || !status.isRunning(dataflow)
                || !backoff.allowsStart(term.getElapsedMillis())) {
            startCheckpoint.reset();
            return Optional.empty();
        }
        // A degraded worker would delay the checkpoint by more than a replay from the last one takes.
        if (active.tasks().stream().noneMatch(membership::isDegraded)
                && startCheckpoint.isAwaited(dataflow, active, status)) {
            return Optional.empty();
        }
        if (hasBacklog(dataflow, status)) {
            return Optional.of(new DataflowChange.ProposeGeneration());
        }
        return startCheckpoint.pollCheckpoint(dataflow, status).map(checkpoint -> {
            LOGGER.info(
                    "Adding standby {} of dataflow {} with {} tasks",
                    active.lastNumber() + 1,
                    dataflow.id(),
                    slots.get().size());
            startCheckpoint.reset();
            backoff.onStart(term.getElapsedMillis());
            return new DataflowChange.AddStandby(
                    SlotChanges.computeChanges(catalog.listAssignedSlots(), slots.get()), checkpoint);
        });
    }

    /** A standby learns from the active sequencer that it is current, so it may not know if that one is slow. */
    static boolean isUpToDate(DataflowEntry dataflow, Generation standby, ClusterStatus status) {
        TaskStatus.StandbyStatus progress = status.findStandbyStatus(dataflow, standby);
        return progress.isCurrent()
                || (progress.lagMillis() < Long.MAX_VALUE
                        && status.isRunning(dataflow)
                        && progress.computed().timeNanos() >= status.findCommittedNanos(dataflow));
    }

    /** Returns a takeover by one of the healthy {@code standbys} if {@code active} has a slow worker or slower links. */
    private Optional<DataflowChange> pollFasterStandby(
            DataflowEntry dataflow, Generation active, Stream<Generation> standbys) {
        Optional<Generation> fastest =
                standbys.min(Comparator.comparingLong(membership.getCopyReports()::findMaxRoundTripMillis));
        Optional<Generation.TaskSlot> degraded =
                active.tasks().stream().filter(membership::isDegraded).findFirst();
        if (degraded.isPresent()) {
            String reason = "worker %s is slow".formatted(degraded.get().workerId());
            return fastest.map(standby -> proposeTakeover(dataflow, standby, reason));
        }
        long extraMillis = fastest.map(standby -> membership.getCopyReports().findMaxRoundTripMillis(active)
                        - membership.getCopyReports().findMaxRoundTripMillis(standby))
                .orElse(0L);
        if (!linkBackoff.pollSlowness(extraMillis > RoundTrips.MAX_EXTRA_MILLIS)) {
            return Optional.empty();
        }
        linkBackoff.onTakeover();
        return fastest.map(standby ->
                proposeTakeover(dataflow, standby, "a link between its workers adds %d ms".formatted(extraMillis)));
    }

    private Set<String> listAvoidedWorkerIds(Generation active) {
        Set<String> workerIds = new HashSet<>(laggingWorkerIds);
        workerIds.addAll(membership.getZones().listZoneWorkerIds(active));
        return workerIds;
    }

    /** Returns true if {@code standby} shares a zone with {@code active}, and its replacement would not. */
    private boolean canLeaveZone(Generation standby, Generation active, SlotAllocator allocator) {
        return !Collections.disjoint(
                        standby.listWorkerIds(), membership.getZones().listZoneWorkerIds(active))
                && allocator.canAvoid(standby, listAvoidedWorkerIds(active));
    }

    private boolean isImpaired(Generation copy) {
        return copy.tasks().stream().anyMatch(slot -> membership.isDegraded(slot) || membership.isSlow(slot));
    }

    /** Returns true if {@code standby} keeps up in spite of slow workers, and there would be none without it. */
    private boolean isLastResort(Generation standby, SlotAllocator allocator) {
        Map<Boolean, List<Generation.TaskSlot>> slotsBySlowness = standby.tasks().stream()
                .collect(Collectors.partitioningBy(slot -> membership.isSlow(slot) && !membership.isDraining(slot)));
        return !slotsBySlowness.getOrDefault(true, List.of()).isEmpty()
                && slotsBySlowness.getOrDefault(false, List.of()).stream().allMatch(allocator::isUsable)
                && allocator.hasRoomFor(standby)
                && !allocator.hasAlternative(standby)
                && !getMonitor(standby).hasFallenBehind();
    }

    private StandbyMonitor getMonitor(Generation standby) {
        return monitors.computeIfAbsent(standby.number(), _ -> new StandbyMonitor(term, membership, backoff));
    }

    private static DataflowChange proposeTakeover(DataflowEntry dataflow, Generation standby, String reason) {
        LOGGER.info("Standby {} takes over dataflow {}, because {}", standby.number(), dataflow.id(), reason);
        return new DataflowChange.ProposeTakeover(standby.number());
    }

    /** Returns the time by which the size of the state extends the timeouts of a new copy. */
    static long boundCopyMillis(DataflowEntry dataflow, ClusterStatus status) {
        return status.listTasks(dataflow).stream()
                        .map(TaskStatus::metrics)
                        .mapToLong(metrics -> metrics.getOrDefault(TaskMetric.STATE_BYTES, 0L)
                                / Math.max(1, metrics.getOrDefault(TaskMetric.SHARDS, 0L)))
                        .max()
                        .orElse(0)
                / MIN_COPIED_BYTES_PER_MILLI;
    }

    private static boolean isReplaying(DataflowEntry dataflow, Generation active, ClusterStatus status) {
        return status.findCommittedNanos(dataflow)
                < active.recovery().findReplayEnd().timeNanos();
    }

    static boolean hasBacklog(DataflowEntry dataflow, ClusterStatus status) {
        return status.listTasks(dataflow).stream()
                        .mapToLong(TaskStatus::countUnreadRecords)
                        .sum()
                > MAX_BACKLOG_RECORDS;
    }
}

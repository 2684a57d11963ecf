package io.bullpen.cluster.membership;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.MoveProgress;
import io.bullpen.cluster.control.SampledValue;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.data.SaturatingMath;
import io.bullpen.dataflow.protocol.ShardMove;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.environment.Scope;
import io.bullpen.planner.StateReuse;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves some shards of one dataflow while the others stay. Each gets a follower on its next worker, which restores the next checkpoint
 * and catches up. The generation that is then proposed resumes the followers instead of the previous owners.
 */
final class ShardMover {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardMover.class);

    private static final int REQUEST_INTERVAL_MILLIS = 200;
    /** The followers keep up for this long, so that the JIT compiler has optimized their plan. */
    private static final int MIN_CURRENT_MILLIS = 1000;
    /** After this time the shards move even if their followers are not ready. A worker that drains waits longer. */
    private static final int EVACUATION_TIMEOUT_MILLIS = 20_000;
    /** The timeout while no worker of the dataflow is about to exit. */
    private static final int TIMEOUT_MILLIS = 120_000;
    /** A plan that changes this soon after the committed time may change before the switch. */
    private static final long MIN_CUT_DISTANCE_NANOS = 2_000_000_000;

    /** For this long after its proposal, a planned generation counts as running. */
    private static final int SWITCH_MILLIS = 1500;

    private final Scope term;
    private final Membership membership;
    private final StartCheckpoint startCheckpoint;
    private final BiConsumer<String, NodeMessage> sender;
    private final SampledValue placement = new SampledValue();
    private final Map<Integer, ShardMove.FollowerStatus> statusesByShard = new HashMap<>();

    private @Nullable ShardMove move;
    private int lastNumber;
    private long switchNanos;
    private long switchEndMillis = Long.MIN_VALUE;
    private long nextRequestMillis = Long.MIN_VALUE;
    private long lastBehindMillis;

    /** {@code sender} takes the address of a worker and a message. */
    ShardMover(Scope term, Membership membership, GenerationPreparer preparer, BiConsumer<String, NodeMessage> sender) {
        this.term = term;
        this.membership = membership;
        this.sender = sender;
        startCheckpoint = new StartCheckpoint(term, preparer, sender);
        // A worker may still have the followers of the previous leader.
        lastNumber = ShardMove.MIN_NUMBER + Math.floorMod(term.getEpochMillis(), ShardMove.MIN_NUMBER / 2);
    }

    /** Returns true if {@code active} needs other workers, but the same shards. Otherwise the current move ends. */
    boolean appliesTo(Catalog catalog, DataflowEntry dataflow, Generation active, SlotAllocator allocator) {
        boolean applies = dataflow.primary()
                && active.standbys().isEmpty()
                && active.replication().replicas().isEmpty()
                && allocator.getShardCount() == active.countShards()
                && !allocator.isWellPlaced(active)
                && !hasSlices(catalog, dataflow);
        if (!applies) {
            endMove();
        }
        return applies;
    }

    /** No shard of such a plan can be resumed, so it moves as a whole. */
    private static boolean hasSlices(Catalog catalog, DataflowEntry dataflow) {
        return !catalog.getPlan(dataflow.id()).getLatest().choices().keySplits().isEmpty()
                || catalog.listQueries(dataflow.id()).stream().anyMatch(entry -> StateReuse.slicesState(entry.query()));
    }

    void onStatus(NodeMessage.MoveStatus status) {
        if (move != null && status.number() == move.number()) {
            status.followers().forEach(follower -> statusesByShard.put(follower.shard(), follower));
        }
    }

    /** Returns the move, whose followers need the catalog, the source and the files from its checkpoint on. */
    Optional<ShardMove> findMove() {
        return Optional.ofNullable(move);
    }

    MoveProgress describeMove() {
        return new MoveProgress(
                move == null ? null : move.checkpoint(),
                term.getElapsedMillis() < switchEndMillis ? Long.valueOf(switchNanos) : null);
    }

    /** Follows an activation, or precedes another kind of change. */
    void endMove() {
        move = null;
        placement.measureAgeMillis(0, term.getElapsedMillis());
    }

    /** Returns true if the next generation should be proposed now. */
    boolean pollSwitch(
            Catalog catalog, DataflowEntry dataflow, Generation active, ClusterStatus status, SlotAllocator allocator) {
        boolean due = advanceMove(catalog, dataflow, active, status, allocator);
        if (due && status.isRunning(dataflow)) {
            switchNanos = status.findCommittedNanos(dataflow);
            switchEndMillis = term.getElapsedMillis() + SWITCH_MILLIS;
        }
        return due;
    }

    private boolean advanceMove(
            Catalog catalog, DataflowEntry dataflow, Generation active, ClusterStatus status, SlotAllocator allocator) {
        if (active.tasks().stream().anyMatch(slot -> membership.isSlow(slot) && !allocator.isUsable(slot))) {
            // Its shards are restored as if it had failed. A follower would get its input no faster than the worker
            // runs.
            move = null;
            return true;
        }
        long nowMillis = term.getElapsedMillis();
        boolean evacuating = active.tasks().stream().anyMatch(membership::isDraining);
        if (placement.measureAgeMillis(evacuating ? 2 : 1, nowMillis)
                > (evacuating ? EVACUATION_TIMEOUT_MILLIS : TIMEOUT_MILLIS)) {
            return true;
        }
        if (nowMillis < nextRequestMillis || !membership.isSettled() || !status.isRunning(dataflow)) {
            return false;
        }
        nextRequestMillis = nowMillis + REQUEST_INTERVAL_MILLIS;
        ShardMove current =
                updateMove(dataflow, active, ShardAssigner.findDestinations(active, allocator.chooseRestartSlots()));
        if (current.checkpoint() == null) {
            current = pollCheckpoint(catalog, dataflow, status, current)
                    .map(current::withCheckpoint)
                    .orElse(current);
            move = current;
        }
        boolean caughtUp = statusesByShard.size() == current.destinations().size()
                && statusesByShard.values().stream().allMatch(ShardMove.FollowerStatus::current);
        lastBehindMillis = caughtUp ? lastBehindMillis : nowMillis;
        sendRequests(active, current.withImminence(caughtUp));
        long checkpointNanos = status.findLatestCheckpoint(dataflow).timeNanos();
        long horizonNanos = SaturatingMath.addSaturated(
                Math.max(checkpointNanos, status.findCommittedNanos(dataflow)), MIN_CUT_DISTANCE_NANOS);
        boolean idle = status.findCommittedNanos(dataflow) <= checkpointNanos && isIdle(dataflow, status);
        return idle
                || (nowMillis >= lastBehindMillis + MIN_CURRENT_MILLIS
                        && catalog.listCutTimes(dataflow.id())
                                .subSet(checkpointNanos, true, horizonNanos, true)
                                .isEmpty());
    }

    /** Without records there is no further checkpoint from which a follower could start, and no result that a restore would delay. */
    private static boolean isIdle(DataflowEntry dataflow, ClusterStatus status) {
        return status.listTasks(dataflow).stream()
                .flatMap(task -> task.partitions().stream())
                .anyMatch(partition -> partition.stalledMillis() > MIN_CURRENT_MILLIS
                        && partition.watermarkNanos() <= status.findCommittedNanos(dataflow));
    }

    private ShardMove updateMove(
            DataflowEntry dataflow, Generation active, Map<Integer, Generation.TaskSlot> destinations) {
        if (move == null
                || move.generation() != active.number()
                || !move.destinations().equals(destinations)
                || statusesByShard.values().stream().anyMatch(ShardMove.FollowerStatus::failed)) {
            LOGGER.info("Preparing to move shards {} of dataflow {}", destinations.keySet(), dataflow.id());
            move = new ShardMove(
                    dataflow.id(), active.number(), ++lastNumber, destinations, null, /* imminent= */ false);
            statusesByShard.clear();
            startCheckpoint.reset();
            lastBehindMillis = term.getElapsedMillis();
            sender.accept(
                    active.tasks().getFirst().address(),
                    new NodeMessage.CheckpointRequest(TaskId.ofOwner(dataflow.id(), active, 0)));
        }
        return move;
    }

    /** At a checkpoint where the plan changes, a follower would have to save or load the state of queries. */
    private Optional<Checkpoint> pollCheckpoint(
            Catalog catalog, DataflowEntry dataflow, ClusterStatus status, ShardMove current) {
        long latestNanos = status.findLatestCheckpoint(dataflow).timeNanos();
        boolean covered = statusesByShard.size() == current.destinations().size()
                && statusesByShard.values().stream()
                        .map(ShardMove.FollowerStatus::firstCheckpoint)
                        .allMatch(first -> first != null && first.timeNanos() <= latestNanos);
        return covered
                ? startCheckpoint
                        .pollCheckpoint(dataflow, status)
                        .filter(checkpoint -> catalog.listCutTimes(dataflow.id())
                                .subSet(
                                        checkpoint.position().timeNanos(),
                                        true,
                                        Math.max(
                                                checkpoint.position().timeNanos(), status.findCommittedNanos(dataflow)),
                                        true)
                                .isEmpty())
                : Optional.empty();
    }

    private void sendRequests(Generation active, ShardMove current) {
        Stream.concat(active.tasks().stream(), current.destinations().values().stream())
                .map(Generation.TaskSlot::address)
                .distinct()
                .forEach(address -> sender.accept(address, new NodeMessage.MoveRequest(current)));
    }
}

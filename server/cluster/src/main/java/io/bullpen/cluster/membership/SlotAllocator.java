package io.bullpen.cluster.membership;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.catalog.StreamTiming;
import io.bullpen.cluster.membership.ThreadLoads.WorkerThread;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the workers for the copies of one dataflow, each with one task and a shard for each thread that it gets. It prefers
 * threads without shards, and among those the fewest workers,
 * so that the other workers remain for standbys.
 */
final class SlotAllocator {
    private static final int AUTO_REPLICA_COUNT = 2;

    private final DataflowEntry dataflow;
    private final List<Generation.TaskSlot> workers;
    private final ThreadLoads threads;
    private final int usableThreadCount;
    private final int shardCount;
    private final @Nullable Integer replicaCount;

    /** {@code workers} has the largest slot of each usable worker. */
    SlotAllocator(Catalog catalog, DataflowEntry dataflow, List<Generation.TaskSlot> workers) {
        this.dataflow = dataflow;
        this.workers = workers;
        threads = new ThreadLoads(catalog, dataflow.id(), workers);
        usableThreadCount =
                workers.stream().mapToInt(Generation.TaskSlot::shardCount).sum();
        List<StreamTiming> options =
                catalog.listStreams(dataflow).stream().map(StreamEntry::timing).toList();
        replicaCount = options.stream()
                .flatMap(table -> Stream.ofNullable(table.replicaCount()))
                .max(Integer::compare)
                .orElse(null);
        int demand = dataflow.error() == null ? catalog.getTaskDemand(dataflow) : 0;
        shardCount = catalog.findParallelism(dataflow).isEmpty()
                ? fitToWorkers(demand, computeThreadShare(catalog))
                : Math.min(demand, usableThreadCount);
    }

    int getShardCount() {
        return shardCount;
    }

    /** Returns true if no other threads would serve the active copy better than those of {@code copy}. */
    boolean isWellPlaced(Generation copy) {
        ToIntFunction<WorkerThread> olderCount = thread -> thread.load().olderCount();
        return hasUsableSlots(copy)
                && threads.streamThreads(copy).mapToInt(olderCount).sum()
                        == threads.streamThreads()
                                .mapToInt(olderCount)
                                .sorted()
                                .limit(shardCount)
                                .sum();
    }

    boolean isUsable(Generation.TaskSlot slot) {
        return threads.streamThreads(slot).count() == slot.shardCount();
    }

    /** Returns true if {@code standby} can carry the load of {@code active}, even if it has to move again later. */
    boolean canReplace(Generation standby, Generation active) {
        return standby.countShards() >= active.countShards()
                && standby.tasks().stream().allMatch(this::isUsable);
    }

    /** Returns the slots for a restart. It prefers the previous workers, which have compiled the plan. */
    List<Generation.TaskSlot> chooseRestartSlots() {
        Set<String> workerIds = dataflow.proposeGeneration().listWorkerIds();
        return ThreadLoads.groupThreads(
                chooseThreads(_ -> true, thread -> workerIds.contains(thread.getWorkerId()) ? 0 : 1));
    }

    /** Returns the slots for a standby that is to replace {@code active}. It avoids delaying that generation's tasks. */
    List<Generation.TaskSlot> chooseSuccessorSlots(Generation active) {
        Set<String> workerIds = active.listWorkerIds();
        Set<WorkerThread> occupied = threads.streamThreads(active).collect(Collectors.toSet());
        return ThreadLoads.groupThreads(chooseThreads(
                _ -> true,
                thread -> (workerIds.contains(thread.getWorkerId()) ? 1 : 0) + (occupied.contains(thread) ? 1 : 0)));
    }

    /** Returns the slots for one more standby, or nothing if {@code 'replicas'} or the workers allow none. */
    Optional<List<Generation.TaskSlot>> chooseReplicaSlots(Set<String> avoidedWorkerIds) {
        return chooseReplicaSlots(dataflow.listCopies(), avoidedWorkerIds);
    }

    /** Returns true if a replica that replaced {@code standby} would have other workers. */
    boolean hasAlternative(Generation standby) {
        Set<String> workerIds = standby.listWorkerIds();
        List<Generation> others = dataflow.listCopies().stream()
                .filter(copy -> copy.number() != standby.number())
                .toList();
        return chooseReplicaSlots(others, workerIds).stream()
                .flatMap(List::stream)
                .anyMatch(slot -> !workerIds.contains(slot.workerId()));
    }

    /** Returns true if {@code standby} has the size of a replica, and {@code 'replicas'} allows it. */
    boolean hasRoomFor(Generation standby) {
        return standby.countShards() == shardCount && dataflow.listCopies().size() <= getMaxCopyCount();
    }

    /** Returns true if {@code standby} is on threads that {@link #chooseReplicaSlots} could return if it were missing. */
    boolean isReplica(Generation standby) {
        List<Generation> older = dataflow.listCopies().stream()
                .filter(copy -> copy.number() < standby.number())
                .toList();
        return hasUsableSlots(standby) && threads.streamThreads(standby).allMatch(selectReplicaThreads(older));
    }

    private Optional<List<Generation.TaskSlot>> chooseReplicaSlots(
            List<Generation> copies, Set<String> avoidedWorkerIds) {
        return Optional.of(chooseThreads(
                        selectReplicaThreads(copies),
                        thread -> avoidedWorkerIds.contains(thread.getWorkerId()) ? 1 : 0))
                .filter(chosen -> chosen.size() == shardCount)
                .map(ThreadLoads::groupThreads);
    }

    /** A replica shares no worker with {@code copies}. With {@code 'auto'}, it shares no thread with another primary dataflow. */
    private Predicate<WorkerThread> selectReplicaThreads(List<Generation> copies) {
        if (!dataflow.primary() || copies.size() >= getMaxCopyCount()) {
            return _ -> false;
        }
        Set<String> workerIds =
                copies.stream().flatMap(copy -> copy.listWorkerIds().stream()).collect(Collectors.toSet());
        return thread -> !workerIds.contains(thread.getWorkerId())
                && (replicaCount != null || thread.load().primaryCount() == 0);
    }

    private int getMaxCopyCount() {
        return Objects.requireNonNullElse(replicaCount, AUTO_REPLICA_COUNT);
    }

    /** Returns what the other groups on the same streams leave of the threads, and at least an equal part. */
    private int computeThreadShare(Catalog catalog) {
        IntSummaryStatistics others = catalog.dataflows().values().stream()
                .filter(other -> other.primary()
                        && other.listTables().equals(dataflow.listTables())
                        && other.groupNumber() != dataflow.groupNumber())
                .mapToInt(catalog::getTaskDemand)
                .summaryStatistics();
        long share = Math.max(usableThreadCount - others.getSum(), usableThreadCount / (others.getCount() + 1));
        return (int) Math.min(usableThreadCount, Math.max(share, QueryGroup.MIN_THREAD_COUNT));
    }

    /**
     * Rounds the {@code demand} of {@code 'parallelism' = 'auto'} up to whole workers. It includes headroom for bursts, so
     * half of it is enough if only that leaves room for a standby.
     */
    private int fitToWorkers(int demand, int threadShare) {
        int threadCount = 0;
        int replicableCount = 0;
        for (int workerThreadCount : workers.stream()
                .map(Generation.TaskSlot::shardCount)
                .sorted(Comparator.reverseOrder())
                .toList()) {
            // The share is rounded to the nearest worker, because one that two groups share limits both.
            if (threadCount >= demand || (threadCount > 0 && 2 * (threadShare - threadCount) < workerThreadCount)) {
                break;
            }
            threadCount += workerThreadCount;
            replicableCount = Math.max(replicableCount, Math.min(threadCount, threadShare - threadCount));
        }
        return getMaxCopyCount() > 1 && 2 * replicableCount >= demand ? replicableCount : threadCount;
    }

    private boolean hasUsableSlots(Generation copy) {
        return copy.countShards() == shardCount && copy.tasks().stream().allMatch(this::isUsable);
    }

    private List<WorkerThread> chooseThreads(Predicate<WorkerThread> filter, ToIntFunction<WorkerThread> penalty) {
        return threads.streamThreads()
                .filter(filter)
                .sorted(Comparator.comparing(WorkerThread::load, ThreadLoads.Load.ORDER)
                        .thenComparingInt(penalty)
                        .thenComparingInt(thread -> -thread.worker().shardCount()))
                .limit(shardCount)
                .toList();
    }
}

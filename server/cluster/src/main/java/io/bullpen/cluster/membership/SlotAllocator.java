package io.bullpen.cluster.membership;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.catalog.Replication;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.catalog.StreamTiming;
import io.bullpen.catalog.TaskDemand;
import io.bullpen.cluster.membership.ThreadLoads.WorkerThread;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the workers for the copies of one dataflow, each with one task and a shard for each thread that it gets. It prefers
 * threads without shards, and among those the fewest workers,
 * so that the other workers remain for standbys.
 */
final class SlotAllocator {
    private static final int AUTO_REPLICA_COUNT = 2;
    private static final int MAX_SHARDS_PER_THREAD = 2;
    /** The shards per thread of the busiest worker, divided by their mean. */
    private static final double MAX_IMBALANCE = 1.25;
    /** The growth of its threads for which a dataflow with many tasks moves, while there are too few for its demand. */
    private static final double MIN_GROWTH = 1.1;

    private final DataflowEntry dataflow;
    private final List<Generation.TaskSlot> workers;
    private final ThreadLoads threads;
    private final int usableThreadCount;
    private final int threadCount;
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
        boolean automatic = catalog.findParallelism(dataflow).isEmpty();
        int availableCount = automatic
                ? fitToWorkers(demand, findMinThreadCount(catalog, demand), computeThreadShare(catalog))
                : Math.min(demand, usableThreadCount);
        threadCount = availableCount < demand ? avoidSmallGrowth(availableCount) : availableCount;
        int previousCount = dataflow.proposeGeneration().countShards();
        boolean lacksThreads =
                threadCount == usableThreadCount && threadCount < demand && (automatic || previousCount <= demand);
        shardCount = lacksThreads && canKeepShards(previousCount) ? previousCount : threadCount;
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
                                .limit(threadCount)
                                .sum();
    }

    boolean isUsable(Generation.TaskSlot slot) {
        return threads.streamThreads(slot).findAny().isPresent();
    }

    /** Returns true if {@code standby} can carry the load of {@code active}, even if it has to move again later. */
    boolean canReplace(Generation standby, Generation active) {
        return standby.countShards() >= active.countShards()
                && standby.tasks().stream().allMatch(this::isUsable);
    }

    /** Returns the slots for a restart. It prefers the previous workers, which have compiled the plan. */
    List<Generation.TaskSlot> chooseRestartSlots() {
        return chooseSlots(dataflow.proposeGeneration().listWorkerIds());
    }

    /** Returns the slots for a restart that keeps nothing of its predecessor. Among many workers, those are the fastest. */
    List<Generation.TaskSlot> chooseFirstSlots() {
        return chooseSlots(Set.of());
    }

    private List<Generation.TaskSlot> chooseSlots(Set<String> workerIds) {
        return createSlots(chooseThreads(_ -> true, thread -> workerIds.contains(thread.getWorkerId()) ? 0 : 1));
    }

    /** Returns the slots for a standby that is to replace {@code active}. It avoids delaying that generation's tasks. */
    List<Generation.TaskSlot> chooseSuccessorSlots(Generation active) {
        Set<String> workerIds = active.listWorkerIds();
        Set<WorkerThread> occupied = threads.streamThreads(active).collect(Collectors.toSet());
        return createSlots(chooseThreads(
                _ -> true,
                thread -> (workerIds.contains(thread.getWorkerId()) ? 1 : 0) + (occupied.contains(thread) ? 1 : 0)));
    }

    /** Returns the slots for one more standby, or nothing if {@code 'replicas'} or the workers allow none. */
    Optional<List<Generation.TaskSlot>> chooseReplicaSlots(Set<String> avoidedWorkerIds) {
        return chooseReplicaSlots(dataflow.listCopies(), avoidedWorkerIds);
    }

    /** Returns the workers that could have a replica of a task, the least loaded first, with a shard for each thread that it may use. */
    List<Generation.TaskSlot> listReplicaWorkers() {
        return ThreadLoads.groupThreads(threads.streamThreads()
                .filter(selectReplicaThreads(List.of()))
                .sorted(Comparator.comparing(WorkerThread::load, ThreadLoads.Load.ORDER))
                .toList());
    }

    /** Returns true if a replica that replaced {@code standby} would have other workers. */
    boolean hasAlternative(Generation standby) {
        Set<String> workerIds = standby.listWorkerIds();
        return chooseReplacementSlots(standby, workerIds).stream()
                .flatMap(List::stream)
                .anyMatch(slot -> !workerIds.contains(slot.workerId()));
    }

    /** Returns true if a replica that replaced {@code standby} would have none of {@code workerIds}. */
    boolean canAvoid(Generation standby, Set<String> workerIds) {
        return chooseReplacementSlots(standby, workerIds)
                .filter(slots -> slots.stream().noneMatch(slot -> workerIds.contains(slot.workerId())))
                .isPresent();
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

    private Optional<List<Generation.TaskSlot>> chooseReplacementSlots(
            Generation standby, Set<String> avoidedWorkerIds) {
        List<Generation> others = dataflow.listCopies().stream()
                .filter(copy -> copy.number() != standby.number())
                .toList();
        return chooseReplicaSlots(others, avoidedWorkerIds);
    }

    private Optional<List<Generation.TaskSlot>> chooseReplicaSlots(
            List<Generation> copies, Set<String> avoidedWorkerIds) {
        return Optional.of(chooseThreads(
                        selectReplicaThreads(copies),
                        thread -> avoidedWorkerIds.contains(thread.getWorkerId()) ? 1 : 0))
                .filter(chosen -> chosen.size() == threadCount)
                .map(this::createSlots);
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

    int getMaxCopyCount() {
        return Objects.requireNonNullElse(replicaCount, AUTO_REPLICA_COUNT);
    }

    /** Among many workers, some come and go, and each change of the shard count moves all state. */
    private int avoidSmallGrowth(int availableCount) {
        Generation current = dataflow.generation();
        return current != null
                        && current.active()
                        && current.tasks().size() > SpeedComparison.MAX_FEW_TASKS
                        && current.tasks().stream().allMatch(this::isUsable)
                        && availableCount < MIN_GROWTH * current.countShards()
                ? Math.min(availableCount, current.countShards())
                : availableCount;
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

    /** {@code demand} includes headroom for bursts, so half of it is enough, unless a high load is expected and no standby required. */
    private int findMinThreadCount(Catalog catalog, int demand) {
        TaskDemand estimate = catalog.getPlan(dataflow.id()).demand();
        return Math.max(
                Math.ceilDiv(demand, 2), estimate == null || replicaCount != null ? 0 : estimate.minTaskCount());
    }

    /**
     * Rounds the {@code demand} of {@code 'parallelism' = 'auto'} up to whole workers, or reduces it to at least {@code minCount} if
     * only that leaves room for a standby.
     */
    private int fitToWorkers(int demand, int minCount, int threadShare) {
        int fittedCount = 0;
        int replicableCount = 0;
        for (int workerThreadCount : workers.stream()
                .map(Generation.TaskSlot::shardCount)
                .sorted(Comparator.reverseOrder())
                .toList()) {
            // The share is rounded to the nearest worker, because one that two groups share limits both.
            if (fittedCount >= demand || (fittedCount > 0 && 2 * (threadShare - fittedCount) < workerThreadCount)) {
                break;
            }
            fittedCount += workerThreadCount;
            replicableCount = Math.max(replicableCount, Math.min(fittedCount, threadShare - fittedCount));
        }
        if (getMaxCopyCount() > 1 && replicableCount >= minCount) {
            return replicableCount;
        }
        // Growing onto the remaining workers would end the replicas that are left, and divide all state again while one
        // worker is missing.
        Generation current = dataflow.generation();
        int replicatedCount =
                (current != null && current.active() && !current.replication().equals(Replication.NONE))
                        ? current.countShards()
                        : 0;
        return (getMaxCopyCount() > 1 && replicatedCount >= Math.max(1, minCount))
                ? Math.min(replicatedCount, fittedCount)
                : fittedCount;
    }

    /**
     * A shard that keeps its key groups takes its state files as they are, and any other copies every key. So the workers that remain
     * after a loss take more shards than they have threads, if those divide evenly enough.
     */
    private boolean canKeepShards(int count) {
        if (count <= threadCount || count > MAX_SHARDS_PER_THREAD * threadCount) {
            return false;
        }
        List<Generation.TaskSlot> slots = spreadShards(workers, count);
        return IntStream.range(0, slots.size())
                .allMatch(index -> slots.get(index).shardCount()
                        <= MAX_IMBALANCE * count * workers.get(index).shardCount() / threadCount);
    }

    private List<Generation.TaskSlot> createSlots(List<WorkerThread> chosen) {
        return spreadShards(ThreadLoads.groupThreads(chosen), shardCount);
    }

    /** Adds shards to {@code slots}, which have one for each thread, until there are {@code count}. */
    private static List<Generation.TaskSlot> spreadShards(List<Generation.TaskSlot> slots, int count) {
        int[] counts = slots.stream().mapToInt(Generation.TaskSlot::shardCount).toArray();
        Queue<Integer> indexes = new PriorityQueue<>(Comparator.<Integer>comparingDouble(
                        index -> (counts[index] + 1.0) / slots.get(index).shardCount())
                .thenComparing(Comparator.naturalOrder()));
        IntStream.range(0, counts.length).forEach(indexes::add);
        for (int remaining = count - IntStream.of(counts).sum(); remaining > 0; remaining--) {
            int index = indexes.remove();
            counts[index]++;
            indexes.add(index);
        }
        return IntStream.range(0, counts.length)
                .mapToObj(index -> slots.get(index).withShardCount(counts[index]))
                .toList();
    }

    private boolean hasUsableSlots(Generation copy) {
        return copy.countShards() == shardCount
                && threads.streamThreads(copy).count() == threadCount
                && copy.tasks().stream().allMatch(this::isUsable);
    }

    private List<WorkerThread> chooseThreads(Predicate<WorkerThread> filter, ToIntFunction<WorkerThread> penalty) {
        return threads.streamThreads()
                .filter(filter)
                .sorted(Comparator.comparing(WorkerThread::load, ThreadLoads.Load.ORDER)
                        .thenComparingInt(penalty)
                        .thenComparingInt(thread -> -thread.worker().shardCount()))
                .limit(threadCount)
                .toList();
    }
}

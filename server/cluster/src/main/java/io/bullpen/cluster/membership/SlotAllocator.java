package io.bullpen.cluster.membership;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.catalog.StreamTiming;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the threads for the copies of one dataflow. It prefers threads without tasks, and among those the fewest workers,
 * so that the other workers remain for standbys.
 */
final class SlotAllocator {
    private static final int AUTO_REPLICA_COUNT = 2;

    private final DataflowEntry dataflow;
    private final SequencedSet<Generation.TaskSlot> usable;
    private final int taskCount;
    private final @Nullable Integer replicaCount;
    private final Map<String, Integer> threadCounts;
    private final Map<Generation.TaskSlot, Load> loads = new HashMap<>();

    /**
     * The tasks that other dataflows have on one thread.
     *
     * @param olderCount those of the active copies of older primary dataflows. Only the newer of two dataflows that share
     *     threads moves away, or both would move to the same free threads.
     * @param activeCount those of the active copies of all primary dataflows
     */
    private record Load(int olderCount, int activeCount, int standbyCount, int catchUpCount) {
        static final Load NONE = new Load(0, 0, 0, 0);
        static final Load CATCH_UP = new Load(0, 0, 0, 1);
        static final Comparator<Load> ORDER = Comparator.comparingInt(Load::olderCount)
                .thenComparingInt(Load::activeCount)
                .thenComparingInt(load -> load.standbyCount + load.catchUpCount);

        Load add(Load other) {
            return new Load(
                    olderCount + other.olderCount,
                    activeCount + other.activeCount,
                    standbyCount + other.standbyCount,
                    catchUpCount + other.catchUpCount);
        }
    }

    SlotAllocator(Catalog catalog, DataflowEntry dataflow, List<Generation.TaskSlot> usable) {
        this.dataflow = dataflow;
        this.usable = new LinkedHashSet<>(usable);
        threadCounts = usable.stream().collect(Collectors.toMap(Generation.TaskSlot::workerId, _ -> 1, Integer::sum));
        List<StreamTiming> options =
                catalog.listStreams(dataflow).stream().map(StreamEntry::timing).toList();
        replicaCount = options.stream()
                .flatMap(table -> Stream.ofNullable(table.replicaCount()))
                .max(Integer::compare)
                .orElse(null);
        int demand = dataflow.error() == null ? catalog.getTaskDemand(dataflow) : 0;
        taskCount = catalog.findParallelism(dataflow).isEmpty()
                ? fitToWorkers(demand, computeThreadShare(catalog))
                : Math.min(demand, usable.size());
        for (DataflowEntry other : catalog.dataflows().values()) {
            Generation generation = other.generation();
            if (other.id() != dataflow.id() && generation != null) {
                addLoad(
                        generation,
                        other.primary() ? new Load(other.id() < dataflow.id() ? 1 : 0, 1, 0, 0) : Load.CATCH_UP);
                generation
                        .standbys()
                        .forEach(standby -> addLoad(standby, other.primary() ? new Load(0, 0, 1, 0) : Load.CATCH_UP));
            }
        }
    }

    int getTaskCount() {
        return taskCount;
    }

    /** Returns true if no other threads would serve the active copy better than those of {@code copy}. */
    boolean isWellPlaced(Generation copy) {
        return hasUsableSlots(copy)
                && copy.tasks().stream()
                                .mapToInt(slot -> getLoad(slot).olderCount())
                                .sum()
                        == usable.stream()
                                .mapToInt(slot -> getLoad(slot).olderCount())
                                .sorted()
                                .limit(taskCount)
                                .sum();
    }

    boolean isUsable(Generation.TaskSlot slot) {
        return usable.contains(slot);
    }

    /** Returns true if {@code standby} can carry the load of {@code active}, even if it has to move again later. */
    boolean canReplace(Generation standby, Generation active) {
        return standby.tasks().size() >= active.tasks().size() && usable.containsAll(standby.tasks());
    }

    /** Returns the threads for a restart. It prefers the previous workers, which have compiled the plan. */
    List<Generation.TaskSlot> chooseRestartSlots() {
        Set<String> workerIds = dataflow.proposeGeneration().listWorkerIds();
        return chooseSlots(_ -> true, slot -> workerIds.contains(slot.workerId()) ? 0 : 1);
    }

    /** Returns the threads for a standby that is to replace {@code active}. It avoids delaying that generation's tasks. */
    List<Generation.TaskSlot> chooseSuccessorSlots(Generation active) {
        Set<String> workerIds = active.listWorkerIds();
        Set<Generation.TaskSlot> slots = Set.copyOf(active.tasks());
        return chooseSlots(
                _ -> true, slot -> (workerIds.contains(slot.workerId()) ? 1 : 0) + (slots.contains(slot) ? 1 : 0));
    }

    /** Returns the threads for one more standby, or nothing if {@code 'replicas'} or the workers allow none. */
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
        return standby.tasks().size() == taskCount && dataflow.listCopies().size() <= getMaxCopyCount();
    }

    /** Returns true if {@code standby} is on threads that {@link #chooseReplicaSlots} could return if it were missing. */
    boolean isReplica(Generation standby) {
        List<Generation> older = dataflow.listCopies().stream()
                .filter(copy -> copy.number() < standby.number())
                .toList();
        return hasUsableSlots(standby) && standby.tasks().stream().allMatch(selectReplicaSlots(older));
    }

    private Optional<List<Generation.TaskSlot>> chooseReplicaSlots(
            List<Generation> copies, Set<String> avoidedWorkerIds) {
        return Optional.of(chooseSlots(
                        selectReplicaSlots(copies), slot -> avoidedWorkerIds.contains(slot.workerId()) ? 1 : 0))
                .filter(slots -> slots.size() == taskCount);
    }

    /** A replica shares no worker with {@code copies}. With {@code 'auto'}, it shares no thread with another primary dataflow. */
    private Predicate<Generation.TaskSlot> selectReplicaSlots(List<Generation> copies) {
        if (!dataflow.primary() || copies.size() >= getMaxCopyCount()) {
            return _ -> false;
        }
        Set<String> workerIds =
                copies.stream().flatMap(copy -> copy.listWorkerIds().stream()).collect(Collectors.toSet());
        return slot -> !workerIds.contains(slot.workerId())
                && (replicaCount != null
                        || getLoad(slot).activeCount() + getLoad(slot).standbyCount() == 0);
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
        long share = Math.max(usable.size() - others.getSum(), usable.size() / (others.getCount() + 1));
        return (int) Math.min(usable.size(), Math.max(share, QueryGroup.MIN_THREAD_COUNT));
    }

    /**
     * Rounds the {@code demand} of {@code 'parallelism' = 'auto'} up to whole workers. It includes headroom for bursts, so
     * half of it is enough if only that leaves room for a standby.
     */
    private int fitToWorkers(int demand, int threadShare) {
        int threadCount = 0;
        int replicableCount = 0;
        for (int workerThreadCount :
                threadCounts.values().stream().sorted(Comparator.reverseOrder()).toList()) {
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
        return copy.tasks().size() == taskCount && usable.containsAll(copy.tasks());
    }

    private List<Generation.TaskSlot> chooseSlots(
            Predicate<Generation.TaskSlot> filter, ToIntFunction<Generation.TaskSlot> penalty) {

        return usable.stream()
                .filter(filter)
                .sorted(Comparator.comparing(this::getLoad, Load.ORDER)
                        .thenComparingInt(penalty)
                        .thenComparingInt(slot -> -threadCounts.getOrDefault(slot.workerId(), 0)))
                .limit(taskCount)
                .toList();
    }

    private void addLoad(Generation copy, Load load) {
        copy.tasks().forEach(slot -> loads.merge(slot, load, Load::add));
    }

    private Load getLoad(Generation.TaskSlot slot) {
        return loads.getOrDefault(slot, Load.NONE);
    }
}

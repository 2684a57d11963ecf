package io.bullpen.cluster.membership;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The threads of the usable workers, as units of capacity for one dataflow. A worker's pool runs any shard on any thread, so the
 * shards of other dataflows count as spread evenly over its threads.
 */
final class ThreadLoads {
    /** The threads of each worker by its ID, the least loaded first. */
    private final SequencedMap<String, List<WorkerThread>> threadsByWorker = new LinkedHashMap<>();

    /** {@code worker} has a shard for each thread. */
    record WorkerThread(Generation.TaskSlot worker, int index, Load load) {
        String getWorkerId() {
            return worker.workerId();
        }
    }

    /**
     * The shards that other dataflows have on one thread.
     *
     * @param olderCount those of the active copies of older primary dataflows. Only the newer of two dataflows that share
     *     threads moves away, or both would move to the same free threads.
     * @param activeCount those of the active copies of all primary dataflows
     * @param primaryCount those of all copies of primary dataflows
     * @param totalCount those of catch-up dataflows too
     */
    record Load(int olderCount, int activeCount, int primaryCount, int totalCount) {
        static final Comparator<Load> ORDER = Comparator.comparingInt(Load::olderCount)
                .thenComparingInt(Load::activeCount)
                .thenComparingInt(Load::totalCount);

        private static final Load NONE = new Load(0, 0, 0, 0);

        private static Load ofTask(int dataflowId, DataflowEntry other, boolean standby, int shardCount) {
            int primaryCount = other.primary() ? shardCount : 0;
            int activeCount = standby ? 0 : primaryCount;
            return new Load(other.id() < dataflowId ? activeCount : 0, activeCount, primaryCount, shardCount);
        }

        private Load add(Load other) {
            return new Load(
                    olderCount + other.olderCount,
                    activeCount + other.activeCount,
                    primaryCount + other.primaryCount,
                    totalCount + other.totalCount);
        }

        /** Returns the part of a worker's load on thread {@code index} of {@code threadCount}. Later threads get the remainder. */
        private Load divide(int index, int threadCount) {
            return new Load(
                    (olderCount + index) / threadCount,
                    (activeCount + index) / threadCount,
                    (primaryCount + index) / threadCount,
                    (totalCount + index) / threadCount);
        }
    }

    /** Each of {@code workers} has a shard for each thread. */
    ThreadLoads(Catalog catalog, int dataflowId, List<Generation.TaskSlot> workers) {
        Map<Generation.TaskSlot, Load> loadsByProcess = new HashMap<>();
        for (DataflowEntry other : catalog.dataflows().values()) {
            Generation generation = other.generation();
            if (other.id() != dataflowId && generation != null) {
                BiConsumer<Generation, Boolean> addCopy = (copy, standby) -> copy.tasks()
                        .forEach(slot -> loadsByProcess.merge(
                                slot.withShardCount(0),
                                Load.ofTask(dataflowId, other, standby, slot.shardCount()),
                                Load::add));
                addCopy.accept(generation, false);
                generation.standbys().forEach(standby -> addCopy.accept(standby, true));
                generation.replication().replicas().forEach(replica -> addCopy.accept(replica.toStandby(), true));
            }
        }
        for (Generation.TaskSlot worker : workers) {
            Load load = loadsByProcess.getOrDefault(worker.withShardCount(0), Load.NONE);
            threadsByWorker.put(
                    worker.workerId(),
                    IntStream.range(0, worker.shardCount())
                            .mapToObj(index -> new WorkerThread(worker, index, load.divide(index, worker.shardCount())))
                            .toList());
        }
    }

    /** Returns one slot for each worker of {@code threads}, with a shard for each of them. */
    static List<Generation.TaskSlot> groupThreads(List<WorkerThread> threads) {
        Map<Generation.TaskSlot, Integer> countsByWorker = new LinkedHashMap<>();
        threads.forEach(thread -> countsByWorker.merge(thread.worker(), 1, Integer::sum));
        return countsByWorker.entrySet().stream()
                .map(entry -> entry.getKey().withShardCount(entry.getValue()))
                .toList();
    }

    Stream<WorkerThread> streamThreads() {
        return threadsByWorker.values().stream().flatMap(List::stream);
    }

    /** Returns the threads that {@code slot} occupies, or none if its process is not usable. */
    Stream<WorkerThread> streamThreads(Generation.TaskSlot slot) {
        return threadsByWorker.getOrDefault(slot.workerId(), List.of()).stream()
                .filter(thread ->
                        thread.worker().withShardCount(slot.shardCount()).equals(slot))
                .limit(slot.shardCount());
    }

    Stream<WorkerThread> streamThreads(Generation copy) {
        return copy.tasks().stream().flatMap(this::streamThreads);
    }
}

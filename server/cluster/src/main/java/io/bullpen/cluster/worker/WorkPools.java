package io.bullpen.cluster.worker;

import io.bullpen.dataflow.protocol.ShardMove;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.environment.Scheduler;
import io.bullpen.environment.WorkPool;
import io.bullpen.environment.WorkQueue;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives each task on this worker a queue of work items. Active tasks share a pool, in which catch-up dataflows have a
 * low weight. A standby takes the second pool, so that the operating system preempts it while it restores and catches up.
 */
final class WorkPools {
    private final List<WorkPool> pools;

    private final Map<TaskId, Assignment> assignments = new ConcurrentHashMap<>();

    private final Map<WorkPool, WorkQueue> scanQueues = new HashMap<>();

    private record Assignment(WorkPool pool, WorkQueue queue) {}

    /** {@code threadFactory} takes the name of a thread. */
    WorkPools(int threadCount, Function<String, Scheduler> threadFactory, Scheduler timer) {
        AtomicInteger nextNumber = new AtomicInteger(2 * threadCount);
        var extraThreads =
                new WorkPool.ExtraThreads(() -> threadFactory.apply("work-" + nextNumber.getAndIncrement()), timer);
        pools = Stream.of(0, threadCount)
                .map(first -> new WorkPool(
                        IntStream.range(first, first + threadCount)
                                .mapToObj(number -> threadFactory.apply("work-" + number))
                                .toList(),
                        extraThreads))
                .toList();
    }

    void assignQueue(TaskId task, boolean active, boolean primary) {
        WorkPool pool = active ? Collections.max(pools, compareLoads()) : Collections.min(pools, compareLoads());
        int weight = primary ? WorkPool.FOREGROUND_WEIGHT : WorkPool.BACKGROUND_WEIGHT;
        assignments.put(task, new Assignment(pool, pool.createQueue(weight)));
    }

    /** Any thread may call this method. A task that has been stopped can still ask, and gets a queue of low weight. */
    WorkQueue getQueue(TaskId task) {
        Assignment assignment = assignments.get(task);
        return assignment == null ? pools.getFirst().createQueue(WorkPool.BACKGROUND_WEIGHT) : assignment.queue();
    }

    /** Returns a queue of low weight in the pool of the active tasks. */
    WorkQueue getScanQueue() {
        return scanQueues.computeIfAbsent(
                Collections.max(pools, compareLoads()), pool -> pool.createQueue(WorkPool.BACKGROUND_WEIGHT));
    }

    /** Followers do not count, so all of them avoid the pool of the tasks. */
    private Comparator<WorkPool> compareLoads() {
        return Comparator.comparingLong(pool -> assignments.entrySet().stream()
                .filter(entry -> entry.getKey().generation() < ShardMove.MIN_NUMBER
                        && entry.getValue().pool().equals(pool))
                .count());
    }

    void releaseQueue(TaskId task) {
        assignments.remove(task);
    }
}

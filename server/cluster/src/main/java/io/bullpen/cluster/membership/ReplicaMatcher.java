package io.bullpen.cluster.membership;

import io.bullpen.catalog.Generation;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/** Gives as many tasks as possible a free worker each, and as many of those as possible a worker in another zone. */
final class ReplicaMatcher {
    private final List<Generation.TaskSlot> workers;
    private final Map<Generation.TaskSlot, Integer> tasksByWorker = new HashMap<>();

    private ReplicaMatcher(List<Generation.TaskSlot> workers) {
        this.workers = workers;
    }

    /**
     * Returns the slot of each of {@code tasks} that gets one. Earlier tasks and {@code workers} are preferred.
     *
     * @param workers has a shard for each thread that a replica may use
     * @param sharesZone tells whether a copy of a task is in the zone of a worker
     */
    static Map<Integer, Generation.TaskSlot> matchTasks(
            Generation active,
            List<Integer> tasks,
            List<Generation.TaskSlot> workers,
            BiPredicate<Integer, Generation.TaskSlot> sharesZone) {
        var matcher = new ReplicaMatcher(workers);
        BiPredicate<Integer, Generation.TaskSlot> fits = (task, worker) ->
                worker.shardCount() >= active.tasks().get(task).shardCount();
        for (BiPredicate<Integer, Generation.TaskSlot> allowed : List.of(fits.and(sharesZone.negate()), fits)) {
            for (int task : tasks) {
                if (!matcher.tasksByWorker.containsValue(task)) {
                    var _ = matcher.tryAssign(task, allowed, new HashSet<>());
                }
            }
        }
        Map<Integer, Generation.TaskSlot> slots = new TreeMap<>();
        matcher.tasksByWorker.forEach((worker, task) ->
                slots.put(task, worker.withShardCount(active.tasks().get(task).shardCount())));
        return slots;
    }

    /** Takes a free worker, or one whose task can take another. */
    private boolean tryAssign(
            int task, BiPredicate<Integer, Generation.TaskSlot> allowed, Set<Generation.TaskSlot> visited) {
        List<Generation.TaskSlot> candidates = workers.stream()
                .filter(worker -> allowed.test(task, worker))
                .sorted(Comparator.comparing(tasksByWorker::containsKey))
                .toList();
        for (Generation.TaskSlot worker : candidates) {
            Integer previous = tasksByWorker.get(worker);
            if (visited.add(worker) && (previous == null || tryAssign(previous, allowed, visited))) {
                tasksByWorker.put(worker, task);
                return true;
            }
        }
        return false;
    }
}

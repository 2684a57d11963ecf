package io.bullpen.cluster.membership;

import io.bullpen.catalog.Generation;
import io.bullpen.catalog.ShardMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Divides shards among workers so that few of them move. A worker is a slot without shards. */
final class ShardAssigner {
    private ShardAssigner() {}

    /** Returns the next worker of each shard of {@code active} that has to move, for each of {@code slots} to get its shard count. */
    static Map<Integer, Generation.TaskSlot> findDestinations(Generation active, List<Generation.TaskSlot> slots) {
        Map<Generation.TaskSlot, Integer> freeCounts = new HashMap<>();
        slots.forEach(slot -> freeCounts.put(slot.withShardCount(0), slot.shardCount()));
        ShardMap shards = active.createShardMap();
        Map<Integer, Generation.TaskSlot> staying = new TreeMap<>();
        for (int shard = 0; shard < shards.getShardCount(); shard++) {
            Generation.TaskSlot worker =
                    active.tasks().get(shards.getTask(shard)).withShardCount(0);
            if (freeCounts.merge(worker, -1, Integer::sum) >= 0) {
                staying.put(shard, worker);
            }
        }
        List<Generation.TaskSlot> workers = assignShards(shards.getShardCount(), staying, slots);
        Map<Integer, Generation.TaskSlot> destinations = new TreeMap<>();
        IntStream.range(0, workers.size())
                .filter(shard -> !staying.containsKey(shard))
                .forEach(shard -> destinations.put(shard, workers.get(shard)));
        return destinations;
    }

    /** Returns the worker of each shard: the {@code preferred} one if that has a slot, or else so that {@code slots} fill evenly. */
    static List<Generation.TaskSlot> assignShards(
            int shardCount, Map<Integer, Generation.TaskSlot> preferred, List<Generation.TaskSlot> slots) {
        Map<Generation.TaskSlot, Integer> indexesByWorker = new HashMap<>();
        slots.forEach(slot -> indexesByWorker.put(slot.withShardCount(0), indexesByWorker.size()));
        Map<Integer, Generation.TaskSlot> workersByShard = new TreeMap<>(preferred);
        workersByShard.values().retainAll(indexesByWorker.keySet());
        int[] counts = new int[slots.size()];
        workersByShard.values().forEach(worker -> counts[Objects.requireNonNull(indexesByWorker.get(worker))]++);
        Queue<Integer> indexes = new PriorityQueue<>(Comparator.<Integer>comparingDouble(
                        index -> (counts[index] + 1.0) / slots.get(index).shardCount())
                .thenComparing(Comparator.naturalOrder()));
        IntStream.range(0, slots.size()).forEach(indexes::add);
        for (int shard = 0; shard < shardCount; shard++) {
            if (!workersByShard.containsKey(shard)) {
                int index = indexes.remove();
                workersByShard.put(shard, slots.get(index).withShardCount(0));
                counts[index]++;
                indexes.add(index);
            }
        }
        return List.copyOf(workersByShard.values());
    }
}

package io.bullpen.catalog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which task computes each shard of a generation. A shard is one of {@link #getShardCount} equal ranges of key groups, with
 * the source partitions and the output partitions that belong to that range. The shards of a task need not be adjacent.
 */
public final class ShardMap {
    private final int[] tasksByShard;
    private final List<List<Integer>> shardsByTask = new ArrayList<>();

    ShardMap(List<Generation.TaskSlot> tasks, ShardPlacement placement) {

        tasksByShard = !placement.owners().isEmpty()
                ? placement.owners().stream().mapToInt(Integer::intValue).toArray()
                : IntStream.range(0, tasks.size())
                        .flatMap(task -> IntStream.generate(() -> task)
                                .limit(tasks.get(task).shardCount()))
                        .toArray();
        tasks.forEach(_ -> shardsByTask.add(new ArrayList<>()));
        for (int shard = 0; shard < tasksByShard.length; shard++) {
            shardsByTask.get(tasksByShard[shard]).add(shard);
        }
    }

    public int getShardCount() {
        return tasksByShard.length;
    }

    public int getTaskCount() {
        return shardsByTask.size();
    }

    /** Returns the owner of {@code shard}. */
    public int getTask(int shard) {
        return tasksByShard[shard];
    }

    /** Returns the shards that {@code task} owns, in ascending order. */
    public List<Integer> listShards(int task) {
        return Collections.unmodifiableList(shardsByTask.get(task));
    }
}

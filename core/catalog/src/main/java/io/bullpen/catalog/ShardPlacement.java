package io.bullpen.catalog;

import io.bullpen.data.Stored;
import java.util.List;
import java.util.Map;

/**
 * The stored part of a {@link ShardMap}. The owner of shard 0 is task 0.
 *
 * @param owners by shard, the task that writes its output and its state files. It is empty if each task owns the {@link
 *     Generation.TaskSlot#shardCount} shards that follow those of the preceding task.
 * @param replicas by shard, the other tasks that compute it
 */
public record ShardPlacement(
        @Stored("owners") List<Integer> owners,
        @Stored("replicas") Map<Integer, List<Integer>> replicas) {
    public static final ShardPlacement CONSECUTIVE = new ShardPlacement(List.of(), Map.of());

    static final String CONSECUTIVE_JSON = "{\"owners\":[],\"replicas\":{}}";
}

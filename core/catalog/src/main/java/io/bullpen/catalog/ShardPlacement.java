package io.bullpen.catalog;

import io.bullpen.data.Stored;
import java.util.List;

/**
 * The stored part of a {@link ShardMap}. The owner of shard 0 is task 0.
 *
 * @param owners by shard, the task that writes its output and its state files. It is empty if each task owns the {@link
 *     Generation.TaskSlot#shardCount} shards that follow those of the preceding task.
 */
public record ShardPlacement(@Stored("owners") List<Integer> owners) {
    public static final ShardPlacement CONSECUTIVE = new ShardPlacement(List.of());

    static final String CONSECUTIVE_JSON = "{\"owners\":[]}";
}

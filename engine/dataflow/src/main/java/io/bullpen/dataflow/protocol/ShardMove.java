package io.bullpen.dataflow.protocol;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.Generation;
import io.bullpen.data.Position;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Prepares other workers for some shards of a running generation. The catalog does not have it, because no output depends on it
 * before a {@link Resumption} is recorded.
 *
 * @param number exceeds that of every generation, so that it can be in the IDs of the followers
 * @param destinations by shard, the worker that follows it
 * @param checkpoint from which the followers start, or null while they only collect their input
 * @param imminent true once all followers are current. The tasks then commit every step, so that no result waits when they stop.
 */
public record ShardMove(
        int dataflowId,
        int generation,
        int number,
        Map<Integer, Generation.TaskSlot> destinations,
        @Nullable Checkpoint checkpoint,
        boolean imminent) {
    public static final int MIN_NUMBER = 1 << 30;

    /**
     * The progress of one follower.
     *
     * @param firstCheckpoint the position of the first checkpoint from which it has all input, or null
     * @param current true if it has run all steps but those that are still in progress
     */
    public record FollowerStatus(int shard, @Nullable Position firstCheckpoint, boolean current, boolean failed) {}

    /** Returns the address of the messages for the follower of {@code shard}. */
    public TaskId getFollowerId(int shard) {
        return new TaskId(dataflowId, number, shard);
    }

    public ShardMove withCheckpoint(Checkpoint start) {
        return new ShardMove(dataflowId, generation, number, destinations, start, imminent);
    }

    public ShardMove withImminence(boolean newImminent) {
        return new ShardMove(dataflowId, generation, number, destinations, checkpoint, newImminent);
    }
}
